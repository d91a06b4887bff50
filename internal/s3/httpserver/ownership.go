package httpserver

import (
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// ownership has what a connection has shown of its client. Handlers find its exported methods on the connection of their ConnContext.
type ownership struct {
	// owner names the access key whose signature the connection has last carried. It is empty until then,
	// so a client that only claims a key costs that key no connection.
	owner atomic.Value
	// isUnverified is set from the end of a request's header until SetOwner, or until the end of that request.
	isUnverified atomic.Bool

	mutex sync.Mutex // guards the fields below
	// anonymousStart is the end of the first of the unauthenticated requests since the last authenticated one, or zero.
	anonymousStart time.Time
	// stallTime sums the finished waits of an unverified request for its client. waitStart is zero outside such a wait.
	stallTime time.Duration
	waitStart time.Time
}

func getOwnership(connection net.Conn) *ownership {
	return connection.(interface{ getOwnership() *ownership }).getOwnership()
}

func (o *ownership) getOwnership() *ownership { return o }

// SetOwner is called by a handler once the signature of the current request has been verified.
func (o *ownership) SetOwner(accessKeyID string) {
	if o.isUnverified.Store(false); o.getOwner() != accessKeyID {
		o.owner.Store(strings.Clone(accessKeyID))
	}
}

// GetRequestOwner returns the argument of SetOwner for the current request, or "".
func (o *ownership) GetRequestOwner() string {
	if o.isUnverified.Load() {
		return ""
	}
	return o.getOwner()
}

// AllowStall lets an unverified request wait for its client for allowance, from now on, before it can be evicted.
func (o *ownership) AllowStall(allowance time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.stallTime = minEvictionAge - allowance
}

func (o *ownership) getOwner() string {
	owner, _ := o.owner.Load().(string)
	return owner
}

func (o *ownership) trackRequest(state http.ConnState) {
	wasUnverified := o.isUnverified.Swap(state == http.StateActive)
	if state != http.StateIdle {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.stallTime = 0; !wasUnverified {
		o.anonymousStart = time.Time{}
	} else if o.anonymousStart.IsZero() {
		o.anonymousStart = time.Now()
	}
}

// getAnonymousTime returns the time for which the connection has finished only unauthenticated requests.
func (o *ownership) getAnonymousTime() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.anonymousStart.IsZero() {
		return 0
	}
	return time.Since(o.anonymousStart)
}

// measureWait runs transfer, which is a read or a write that may block on the client.
func (o *ownership) measureWait(transfer func([]byte) (int, error), buffer []byte) (int, error) {
	if !o.isUnverified.Load() {
		return transfer(buffer)
	}
	start := time.Now()
	o.mutex.Lock()
	o.waitStart = start
	o.mutex.Unlock()
	size, err := transfer(buffer)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.waitStart, o.stallTime = time.Time{}, o.stallTime+time.Since(start)
	return size, err
}

// getStallTime returns the total wait of an unverified request for its client. It is zero while the server works on the request.
func (o *ownership) getStallTime() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.waitStart.IsZero() || !o.isUnverified.Load() {
		return 0
	}
	return o.stallTime + time.Since(o.waitStart)
}
