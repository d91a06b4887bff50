package rawsocket

import (
	"net"
	"slices"
)

// gatherState collects the writes of one Gather call.
type gatherState struct {
	// stable is nil outside such a call.
	stable  [][]byte
	pending [][]byte
	copies  []byte
}

// Gather sends everything that write passes to the connection with one system call, if the socket has room.
// The slices in stable, which must not change meanwhile, and their suffixes are not copied first. The kernel does
// not copy them either if they are from sendmemory.
func (c *Connection) Gather(stable [][]byte, write func() error) error {
	state := &c.gather
	state.stable = stable
	err := write()
	if err == nil {
		err = c.sendBuffers(state.pending)
	}
	clear(state.pending)
	*state = gatherState{pending: state.pending[:0], copies: state.copies[:0]}
	return err
}

func (c *Connection) sendBuffers(buffers [][]byte) error {
	size := 0
	_ = c.raw.Write(func(descriptor uintptr) bool { // The write of the remainder reports any error.
		size = c.writeBuffers(descriptor, buffers)
		return true
	})
	for len(buffers) > 0 && size >= len(buffers[0]) {
		size, buffers = size-len(buffers[0]), buffers[1:]
	}
	if len(buffers) == 0 {
		return nil
	}
	buffers[0] = buffers[0][size:]
	remainder := net.Buffers(buffers)
	for {
		if _, err := remainder.WriteTo(c.TCPConn); !c.extendDeadline(err) {
			return err
		}
	}
}

func (s *gatherState) add(data []byte) {
	if len(data) == 0 {
		return
	}
	hasSameEnd := func(piece []byte) bool { return len(piece) > 0 && &piece[len(piece)-1] == &data[len(data)-1] }
	if !slices.ContainsFunc(s.stable, hasSameEnd) {
		s.copies = append(s.copies, data...)
		data = s.copies[len(s.copies)-len(data):]
	}
	s.pending = append(s.pending, data)
}
