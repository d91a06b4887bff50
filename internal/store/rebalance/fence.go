package rebalance

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/disk/diskapi"
)

const (
	historyIDBytes = 8
	// formattedHistoryID is shared by the newly formatted nodes that have no incarnation yet.
	formattedHistoryID = 1
)

// Both errors have the code of diskapi.ErrMoving, so that the caller fetches the newest table and tries again.
var (
	errOtherHistory = &rpc.Error{Code: diskapi.ErrMoving.Code, Message: "the node belongs to another incarnation or placement history of the cluster"}
	// ErrNoCluster is the state of a formatted node until it learns of an incarnation. Clients may see its message.
	ErrNoCluster = &rpc.Error{Code: diskapi.ErrMoving.Code, Message: `the nodes are newly formatted, and belong to no cluster yet; only if the cluster is new, ` +
		`run "shardwalk cluster create --cluster FILE" once; if it has had data, start its other nodes instead, and these join it`}
)

// Fence keeps the nodes of different histories apart (I17). As a transport, it appends the id of the node's history
// to every request, and the callee refuses any other than its own. Only the exchange of tables and the steps of a restore pass.
type Fence struct {
	rpc.Transport
	// CheckOfferedTable, if set before the first call, can keep the node from adopting a table that a peer offers.
	CheckOfferedTable func(*layout.Table) error

	layout    *layout.Layout
	historyID atomic.Uint64
	// ctx ends when the node learns that its history is superseded. No call passes afterwards, not even a local one.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// VotingAllowed is closed by allowVoting, once a later table would have reached the node since its start.
	VotingAllowed <-chan struct{}
	allowVoting   func()
}

// NewFence wraps transport, and guards the handlers of mux.
func NewFence(cluster *layout.Layout, transport rpc.Transport, mux *rpc.Mux) *Fence {
	votingAllowed := make(chan struct{})
	f := &Fence{Transport: transport, layout: cluster, VotingAllowed: votingAllowed, allowVoting: sync.OnceFunc(func() { close(votingAllowed) })}
	f.ctx, f.cancel = context.WithCancelCause(context.Background())
	mux.Admit = f.admitRequest
	return f
}

// Context ends when the node learns that its history is superseded. It must then stop changing its disks.
func (f *Fence) Context() context.Context { return f.ctx }

// CheckOpen returns the reason why the node's history allows no client requests, or nil. It names no path.
func (f *Fence) CheckOpen() error {
	if f.historyID.Load() == formattedHistoryID {
		return ErrNoCluster
	}
	return f.checkCurrent()
}

func (f *Fence) checkCurrent() error {
	if f.ctx.Err() == nil { // Unlike Cause, Err takes no lock.
		return nil
	}
	return context.Cause(f.ctx)
}

// Start implements rpc.Transport.
func (f *Fence) Start(call rpc.Call) { f.startCall(call, f.CheckOpen()) }

// GetMaintenanceTransport returns a transport that also works before the node has an incarnation, and so must serve no client.
func (f *Fence) GetMaintenanceTransport() rpc.Transport { return maintenanceTransport{f} }

type maintenanceTransport struct{ *Fence }

func (t maintenanceTransport) Start(call rpc.Call) { t.startCall(call, t.checkCurrent()) }

func isFenced(method rpc.MethodID) bool {
	return method != exchangeMethod.ID && method != restoreMethod.ID
}

func (f *Fence) startCall(call rpc.Call, refusal error) {
	if isFenced(call.Method) {
		if refusal != nil {
			call.Done(refusal)
			return
		}
		call.Request = &fencedRequest{call.Request, f.historyID.Load()}
	}
	f.Transport.Start(call)
}

func (f *Fence) admitRequest(method rpc.MethodID, payload []byte) ([]byte, error) {
	if !isFenced(method) {
		return payload, nil
	}
	if err := f.checkCurrent(); err != nil {
		return nil, err
	}
	size := len(payload) - historyIDBytes
	if size < 0 || binary.LittleEndian.Uint64(payload[size:]) != f.historyID.Load() {
		f.layout.RequestRefresh()
		return nil, errOtherHistory
	}
	return payload[:size], nil
}

// supersededAdvice is conditional, because the node cannot know which history the operator keeps, or whether the other one still exists.
const supersededAdvice = `its disks keep their data, which may be the only copy; ` +
	`only if the other side has the data to keep, and "shardwalk status" there shows a quorum in every set, stop this node, ` +
	`move the content of its disk directories and the files synced-* and placement-* of its state directory elsewhere, and start it without formatting; ` +
	`otherwise leave its disks as they are, and follow all steps of "Keep the superseded side" in the operations manual, ` +
	`since the file placement-*-supersedes-* in its state directory keeps it out of service after a restart`

// markSuperseded makes every later call fail with the reason.
func (f *Fence) markSuperseded(reason string) {
	f.cancel(&rpc.Error{Code: rpc.ErrUnreachable.Code, Message: fmt.Sprintf("the node is out of service, because %s; %s", reason, supersededAdvice)})
}

type fencedRequest struct {
	rpc.Message
	historyID uint64
}

func (r *fencedRequest) MarshalMsg(buffer []byte) ([]byte, error) {
	buffer, err := r.Message.MarshalMsg(buffer)
	return binary.LittleEndian.AppendUint64(buffer, r.historyID), err
}

// Msgsize lets the transport allocate the whole frame at once.
func (r *fencedRequest) Msgsize() int {
	if sizer, isSizer := r.Message.(interface{ Msgsize() int }); isSizer {
		return sizer.Msgsize() + historyIDBytes
	}
	return historyIDBytes
}
