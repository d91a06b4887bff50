package mirror

import (
	"context"
	"errors"
	"time"

	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/mirror/transfer"
)

const (
	// A batch shares one sync of the file system. It ends at maxBatchSize copies or after maxBatchDelay.
	maxBatchSize  = 8192
	maxBatchDelay = 500 * time.Millisecond
)

type pendingCopy struct {
	task
	transfer.Result
}

// publisher gives complete copies their names, in batches, and records them.
type publisher struct {
	*run
	copies chan *pendingCopy
	isDone chan struct{}
}

func (r *run) startPublisher() *publisher {
	p := &publisher{run: r, copies: make(chan *pendingCopy, maxBatchSize), isDone: make(chan struct{})}
	go func() {
		defer close(p.isDone)
		for first := range p.copies {
			p.publishBatch(p.collectBatch(first))
		}
	}()
	return p
}

func (p *publisher) add(source task, result transfer.Result) {
	p.copies <- &pendingCopy{source, result}
}

// finish publishes the remaining copies, even if the run was interrupted.
func (p *publisher) finish() {
	close(p.copies)
	<-p.isDone
}

// collectBatch sleeps rather than waits on the channel, because a wake-up for each copy would cost more than its rename.
func (p *publisher) collectBatch(first *pendingCopy) []*pendingCopy {
	const pollInterval = 10 * time.Millisecond
	batch := []*pendingCopy{first}
	for deadline := time.Now().Add(maxBatchDelay); len(batch) < maxBatchSize; {
		select {
		case next, isOpen := <-p.copies:
			if !isOpen {
				return batch
			}
			batch = append(batch, next)
		default:
			if time.Now().After(deadline) {
				return batch
			}
			time.Sleep(pollInterval)
		}
	}
	return batch
}

func (p *publisher) publishBatch(batch []*pendingCopy) {
	copies := make([]*storage.Written, len(batch))
	for index, pending := range batch {
		copies[index] = &pending.Written
	}
	if err := p.destination.Publish(copies); err != nil {
		p.abort(err)
		return
	}
	contents := make([]storage.Object, len(batch))
	for index, pending := range batch {
		if pending.Err != nil {
			contents[index] = p.describeContent(context.Background(), pending.object) // It reads at most a small file.
		}
	}
	p.update(func() error {
		for index, pending := range batch {
			blocker, isBlocked := errors.AsType[*storage.BlockedError](pending.Err)
			switch {
			case pending.Err == nil:
				p.recordLocked(pending.object, pending.Object, pending.TimeSpread, pending.IsSettled)
				p.reportLocked(pending.toEvent())
				if p.replacements.noteCopied(pending.object); p.needsConfirmation() {
					p.unconfirmedCount++
					if err := p.unconfirmed.Put([]byte(pending.Name), appendTask(nil, pending.action, toEntry(pending.object), toEntry(pending.Object))); err != nil {
						return err
					}
				}
			case isBlocked && p.options.Deletes && p.blocked.hasRoom():
				if p.replacements.blocked != nil {
					p.replacements.blocked.add(contents[index], p.source)
				}
				if err := p.blocked.add(pending, blocker); err != nil {
					return err
				}
			default:
				if isBlocked {
					p.destination.Discard(pending.Written)
				}
				p.replacements.uncopied.add(contents[index], p.source)
				p.reportLocked(Event{Kind: Failed, Name: pending.Name, Err: pending.Err})
			}
		}
		return nil
	})
}
