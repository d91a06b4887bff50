package simulation

import (
	"slices"
	"time"
)

const (
	day = 24 * time.Hour
	// maxSkew bounds the error that any number of clocks may have at once.
	maxSkew = 3 * time.Hour
)

func (c *cluster) getSkippedTime() time.Duration { return time.Duration(c.skippedTime.Load()) }

// readClock returns the wall clock of m.
func (c *cluster) readClock(m *machine) time.Time {
	return time.Now().Add(c.getSkippedTime() + time.Duration(m.clockOffset.Load()))
}

func (i *injector) setClockOffset(m *machine, offset time.Duration) {
	i.trace.addEvent("offset the clock of node %d by %v", m.index, offset)
	m.clockOffset.Store(int64(offset))
	i.hasSkewedClocks = i.hasSkewedClocks || offset.Abs() > 10*time.Second
}

func (i *injector) skewClock(m *machine) {
	offset := time.Duration(i.random.NormFloat64() * float64(pick(i.random, time.Second, time.Hour)))
	i.setClockOffset(m, min(max(offset, -maxSkew), maxSkew))
}

// jumpClock sets one clock far ahead or back for a while. No lasting decision may follow from it (I13). A schedule does
// that to no more nodes than the sets can lose, because a delayed reply carries a clock beyond the end of its jump.
func (i *injector) jumpClock(m *machine) {
	if len(i.jumpingMachines) == i.scenario.getNodeTolerance() {
		m = pick(i.random, i.jumpingMachines...)
	} else if !slices.Contains(i.jumpingMachines, m) {
		i.jumpingMachines = append(i.jumpingMachines, m)
	}
	distance := pick(i.random, 2*day, 8*day, 365*day)
	i.setClockOffset(m, pick(i.random, distance, distance, -distance))
	i.scheduleRepair(func() { i.setClockOffset(m, 0) })
}

// skipTime advances all clocks for good, so that the marks of orphaned writes expire, and sometimes uploads. No sum of
// the steps is within the skew of an upload's lifetime.
func (i *injector) skipTime(*machine) {
	step := pick(i.random, 2*day, 2*day, 8*day)
	i.trace.addEvent("advance all clocks by %v", step)
	i.skippedTime.Add(int64(step))
	i.hasSkewedClocks = true
}
