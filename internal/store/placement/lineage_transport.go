package placement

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
	lineageIDBytes = 8
	// formattedLineageID is shared by the newly formatted nodes that have no incarnation yet.
	formattedLineageID = 1
)

// Both errors have the code of diskapi.ErrMoving, so that the caller fetches the newest table and tries again.
var (
	errOtherLineage = &rpc.Error{Code: diskapi.ErrMoving.Code, Message: "the node belongs to another incarnation or placement history of the cluster"}
	// ErrNoCluster is the state of a formatted node until it learns of an incarnation. Clients may see its message.
	ErrNoCluster = &rpc.Error{Code: diskapi.ErrMoving.Code, Message: `the nodes are newly formatted, and belong to no cluster yet; only if the cluster is new, ` +
		`run "shardwalk cluster create --cluster FILE" once; if it has had data, start its other nodes instead, and these join it`}
)

// LineageTransport keeps the nodes of different lineages apart (I17). As a transport, it appends the id of the node's lineage
// to every request, and the callee refuses any other than its own. Only the exchange of tables and the steps of a restore pass.
type LineageTransport struct {
	rpc.Transport
	// CheckOfferedTable, if set before the first call, can keep the node from adopting a table that a peer offers.
	CheckOfferedTable func(*layout.Table) error

	layout    *layout.Layout
	lineageID atomic.Uint64
	// ctx ends when the node learns that its lineage is superseded. No call passes afterwards, not even a local one.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// VotingAllowed is closed by allowVoting, once a later table would have reached the node since its start.
	VotingAllowed <-chan struct{}
	allowVoting   func()
}

// NewLineageTransport wraps transport, and guards the handlers of mux.
func NewLineageTransport(cluster *layout.Layout, transport rpc.Transport, mux *rpc.Mux) *LineageTransport {
	votingAllowed := make(chan struct{})
	t := &LineageTransport{Transport: transport, layout: cluster, VotingAllowed: votingAllowed, allowVoting: sync.OnceFunc(func() { close(votingAllowed) })}
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	mux.Admit = t.admitRequest
	return t
}

// Context ends when the node learns that its lineage is superseded. It must then stop changing its disks.
func (t *LineageTransport) Context() context.Context { return t.ctx }

// CheckOpen returns the reason why the node's lineage allows no client requests, or nil. It names no path.
func (t *LineageTransport) CheckOpen() error {
	if t.lineageID.Load() == formattedLineageID {
		return ErrNoCluster
	}
	return t.checkCurrent()
}

func (t *LineageTransport) checkCurrent() error {
	if t.ctx.Err() == nil { // Unlike Cause, Err takes no lock.
		return nil
	}
	return context.Cause(t.ctx)
}

// Start implements rpc.Transport.
func (t *LineageTransport) Start(call rpc.Call) { t.startCall(call, t.CheckOpen()) }

// GetMaintenanceTransport returns a transport that also works before the node has an incarnation, and so must serve no client.
func (t *LineageTransport) GetMaintenanceTransport() rpc.Transport { return maintenanceTransport{t} }

type maintenanceTransport struct{ *LineageTransport }

func (t maintenanceTransport) Start(call rpc.Call) { t.startCall(call, t.checkCurrent()) }

func requiresLineageID(method rpc.MethodID) bool {
	return method != exchangeMethod.ID && method != restoreMethod.ID
}

func (t *LineageTransport) startCall(call rpc.Call, refusal error) {
	if requiresLineageID(call.Method) {
		if refusal != nil {
			call.Done(refusal)
			return
		}
		call.Request = &lineageRequest{call.Request, t.lineageID.Load()}
	}
	t.Transport.Start(call)
}

func (t *LineageTransport) admitRequest(method rpc.MethodID, payload []byte) ([]byte, error) {
	if !requiresLineageID(method) {
		return payload, nil
	}
	if err := t.checkCurrent(); err != nil {
		return nil, err
	}
	size := len(payload) - lineageIDBytes
	if size < 0 || binary.LittleEndian.Uint64(payload[size:]) != t.lineageID.Load() {
		t.layout.RequestRefresh()
		return nil, errOtherLineage
	}
	return payload[:size], nil
}

// supersededAdvice is conditional, because the node cannot know which lineage the operator keeps, or whether the other one still exists.
const supersededAdvice = `its disks keep their data, which may be the only copy; ` +
	`only if the other side has the data to keep, and "shardwalk status" there shows a quorum in every set, stop this node, ` +
	`move the content of its disk directories and the files synced-* and placement-* of its state directory elsewhere, and start it without formatting; ` +
	`otherwise leave its disks as they are, and follow all steps of "Keep the superseded side" in docs/operator/recover.md, ` +
	`since the file placement-*-supersedes-* in its state directory keeps it out of service after a restart`

// markSuperseded makes every later call fail with the reason.
func (t *LineageTransport) markSuperseded(reason string) {
	t.cancel(&rpc.Error{Code: rpc.ErrUnreachable.Code, Message: fmt.Sprintf("the node is out of service, because %s; %s", reason, supersededAdvice)})
}

type lineageRequest struct {
	rpc.Message
	lineageID uint64
}

func (r *lineageRequest) MarshalMsg(buffer []byte) ([]byte, error) {
	buffer, err := r.Message.MarshalMsg(buffer)
	return binary.LittleEndian.AppendUint64(buffer, r.lineageID), err
}

// Msgsize lets the transport allocate the whole frame at once.
func (r *lineageRequest) Msgsize() int {
	if sizer, isSizer := r.Message.(interface{ Msgsize() int }); isSizer {
		return sizer.Msgsize() + lineageIDBytes
	}
	return lineageIDBytes
}
