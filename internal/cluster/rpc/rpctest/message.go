package rpctest

import (
	"fmt"
	"time"

	"shardwalk/internal/cluster/rpc"
)

// message is a request or a reply in transit.
type message struct {
	call             *pendingCall
	sender, receiver *Endpoint
	isReply          bool
	payload          []byte
	err              error
}

func (m *message) sendLocked() (callback func()) {
	network := m.sender.network
	if m.sender.isCrashed || m.sender.isPaused && m.sender.deferIfPausedLocked(m.sendLocked) {
		return nil
	}
	network.messageCount++
	if m.call.isInline {
		return m.arriveLocked()
	}
	var delay time.Duration
	if m.sender != m.receiver {
		_, isBlocked := network.blockedSince[link{m.sender.node, m.receiver.node}]
		if isBlocked || network.drawChanceLocked(network.conditions.LossProbability) {
			return nil
		}
		delay = network.drawDelayLocked()
	}
	network.events.scheduleLocked(delay, m.arriveLocked)
	return nil
}

func (m *message) arriveLocked() (callback func()) {
	network := m.sender.network
	if m.receiver.isCrashed || m.receiver.isPaused && m.receiver.deferIfPausedLocked(m.arriveLocked) {
		return nil
	}
	if network.filter != nil {
		switch network.filter(Envelope{m.sender.node, m.receiver.node, m.call.Method, m.isReply, m.payload, m.err}) {
		case Drop:
			return nil
		case Hold:
			network.held = append(network.held, m)
			return nil
		case Deliver:
		}
	}
	if !m.isReply {
		dispatcher := m.receiver.dispatcher
		return func() {
			dispatcher.Dispatch(m.receiver.ctx, m.call.Method, rpc.ResolveTimeout(m.call.Timeout), m.payload, m.sendReply)
		}
	}
	if !m.call.completeLocked() {
		return nil
	}
	return m.deliverReply
}

func (m *message) sendReply(body rpc.Message, err error) {
	reply := &message{call: m.call, sender: m.receiver, receiver: m.sender, isReply: true}
	if err == nil {
		reply.payload, err = body.MarshalMsg(nil)
	}
	if err != nil {
		reply.payload, reply.err = nil, rpc.ToWireError(err)
	}
	m.sender.network.runStep(reply.sendLocked)
}

func (m *message) deliverReply() {
	if m.err != nil {
		m.call.Done(m.err)
		return
	}
	if _, err := m.call.Reply.UnmarshalMsg(m.payload); err != nil {
		m.call.Done(fmt.Errorf("%w: decode reply: method=%d: %v", rpc.ErrBadRequest, m.call.Method, err))
		return
	}
	m.call.Done(nil)
}
