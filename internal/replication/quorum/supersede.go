package quorum

// Supersede is Restart for an attempt that has prepared and will send no commit. discard drops its prepares, and may follow
// the commit of a later attempt. It does nothing if the request had sent a commit already, which may have had the same id.
func (w *Write) Supersede() (next *Write, discard func()) {
	if w.request.counter != 0 {
		return w.Restart(), func() {}
	}
	return w.Restart(), w.discardPrepares
}
