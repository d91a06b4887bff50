package faults

import (
	"net"
	"sync/atomic"
)

// relay passes TCP connections from a loopback port to one address.
type relay struct {
	listener net.Listener
	// reconnected is nil unless the relay is cut off. It is closed when that ends.
	reconnected atomic.Pointer[chan struct{}]
}

// startRelay returns a relay that accepts connections until its listener is closed.
func startRelay(address string) (*relay, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	r := &relay{listener: listener}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go r.serveConnection(client, address)
		}
	}()
	return r, nil
}

func (r *relay) serveConnection(client net.Conn, address string) {
	defer client.Close()
	if server, err := net.Dial("tcp", address); err == nil {
		go r.copyData(server, client)
		r.copyData(client, server)
	}
}

// copyData ends with the source. If data or a close arrives during a cut, the destination learns nothing until the cut ends.
func (r *relay) copyData(destination, source net.Conn) {
	defer destination.Close()
	buffer := make([]byte, 64<<10)
	for {
		size, readErr := source.Read(buffer)
		if reconnected := r.reconnected.Load(); reconnected != nil {
			<-*reconnected
			return
		}
		if _, err := destination.Write(buffer[:size]); err != nil || readErr != nil {
			return
		}
	}
}

func (r *relay) setCutOff(isCutOff bool) {
	if isCutOff {
		r.reconnected.CompareAndSwap(nil, new(make(chan struct{})))
	} else if reconnected := r.reconnected.Swap(nil); reconnected != nil {
		close(*reconnected)
	}
}
