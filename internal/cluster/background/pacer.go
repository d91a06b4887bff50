package background

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

// minStepTime is how long a Pacer runs before it asks the scheduler again, so that a call of Yield for each key is cheap.
const minStepTime = 2 * time.Millisecond

// Pacer paces one sequential loop. The time between two calls of Yield is charged, so the loop calls Finish before
// it waits for anything else, and when it ends. A nil Pacer delays nothing. It is not safe for concurrent use.
type Pacer struct {
	// Work may change between the calls.
	Work Work
	// Limit, if not nil, applies to the byteCount of YieldBytes.
	Limit *ByteLimit

	scheduler *Scheduler
	step      Step
}

// NewPacer returns a Pacer for work of class.
func (s *Scheduler) NewPacer(class Class) *Pacer {
	return &Pacer{Work: Work{Class: class}, scheduler: s}
}

// Yield waits until the loop may take its next step, or ctx ends. The caller must hold no lock.
func (p *Pacer) Yield(ctx context.Context) (err error) {
	if p == nil || p.step.scheduler != nil && time.Since(p.step.startTime) < minStepTime {
		return ctx.Err()
	}
	p.Finish()
	p.step, err = p.scheduler.StartStep(ctx, p.Work)
	return err
}

// YieldUntil is Yield for a step that must start at deadline, whatever the load.
func (p *Pacer) YieldUntil(ctx context.Context, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	_ = p.Yield(ctx) // The caller's next operation reports the end of its own context.
}

// YieldBytes is Yield for a step of byteCount bytes.
func (p *Pacer) YieldBytes(ctx context.Context, byteCount int) error {
	if p != nil && p.Limit != nil {
		p.Finish()
		if err := p.Limit.Wait(ctx, byteCount); err != nil {
			return err
		}
	}
	return p.Yield(ctx)
}

// Finish ends the current step, if there is one. Yield may follow.
func (p *Pacer) Finish() {
	if p != nil {
		p.step.Finish()
		p.step = Step{}
	}
}

// ByteLimit is an operator's limit on a rate of bytes. It is safe for concurrent use. A nil ByteLimit delays nothing.
type ByteLimit struct{ limiter *rate.Limiter }

// NewByteLimit returns a limit that admits bursts of a tenth of a second, or nil if bytesPerSecond is zero.
func NewByteLimit(bytesPerSecond int64) *ByteLimit {
	if bytesPerSecond == 0 {
		return nil
	}
	return &ByteLimit{rate.NewLimiter(rate.Limit(bytesPerSecond), int(max(bytesPerSecond/10, 1)))}
}

// Wait returns once byteCount more bytes may be transferred, or ctx ends.
func (l *ByteLimit) Wait(ctx context.Context, byteCount int) error {
	for ; l != nil && byteCount > 0; byteCount -= l.limiter.Burst() {
		if err := l.limiter.WaitN(ctx, min(byteCount, l.limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}
