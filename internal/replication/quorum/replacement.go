package quorum

import (
	"context"
	"sync/atomic"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

type replacementKey struct{}

// WithReplacementFlag makes a write of an object's key under ctx set mayReplace before its commit, unless the key has no object
// below its version. That costs an unconditional write one read.
func WithReplacementFlag(ctx context.Context, mayReplace *atomic.Bool) context.Context {
	return context.WithValue(ctx, replacementKey{}, mayReplace)
}

// noteReplacement follows the choice of counter.
//
// A write that begins after the first phase exceeds its counter. An earlier one was pending in that phase, or the read finds
// it. Only a later reservation can pass a write that neither shows.
func (w *Write) noteReplacement(ctx context.Context, counter uint64) {
	mayReplace, isSet := ctx.Value(replacementKey{}).(*atomic.Bool)
	if !isSet || !w.target.isGuarded() || w.target.Key.Space() != record.SpaceObject || w.target.IsReproposal() {
		return
	}
	isAbsent := false
	if w.target.IsConditional() {
		isAbsent = w.request.source == record.Version{} // A read would have to resolve the write's own promise.
	} else if w.target.Rewrite == nil && counter == w.reserved.counter && !w.HasPendingPredecessor() {
		current, err := w.client.Read(ctx, w.target.Set, w.target.Key, diskapi.DetailRecord)
		isAbsent = err == nil && current.Record.Kind != record.KindObject
	}
	if !isAbsent {
		mayReplace.Store(true)
	}
}
