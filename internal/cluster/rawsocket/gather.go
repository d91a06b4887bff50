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
// The slices in stable, which must not change meanwhile, and their suffixes are not copied first.
func (c *Connection) Gather(stable [][]byte, write func() error) error {
	state := &c.gather
	state.stable = stable
	err := write()
	if buffers := net.Buffers(state.pending); err == nil {
		_, err = buffers.WriteTo(c.TCPConn)
	}
	clear(state.pending)
	*state = gatherState{pending: state.pending[:0], copies: state.copies[:0]}
	return err
}

func (s *gatherState) add(data []byte) {
	hasSameEnd := func(piece []byte) bool { return len(piece) > 0 && &piece[len(piece)-1] == &data[len(data)-1] }
	if len(data) > 0 && !slices.ContainsFunc(s.stable, hasSameEnd) {
		s.copies = append(s.copies, data...)
		data = s.copies[len(s.copies)-len(data):]
	}
	s.pending = append(s.pending, data)
}
