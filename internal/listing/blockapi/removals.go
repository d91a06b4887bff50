package blockapi

//go:generate go tool msgp -io=false -tests=false

//msgp:limit arrays:65536 maps:64
//msgp:tuple Removal

// RemovalsRequest asks for the keys under the call's prefix whose newest version has been removed.
type RemovalsRequest struct {
	Bucket uint64 `msg:"bucket"`
}

// Removal is the latest removal of a key's newest version. An older version, with its own time, is then current again.
type Removal struct {
	Name       string
	TimeMillis int64
}

// RemovalsReply has one Removal for each key, in ascending order.
type RemovalsReply struct {
	Removals []Removal `msg:"removals"`
	// IsPartial means that later keys are left out.
	IsPartial bool `msg:"partial,omitempty"`
}
