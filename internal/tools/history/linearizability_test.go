package history

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"shardwalk/internal/testkit/slowtest"
)

var historyCount = flag.Int("histories", 30_000, "number of random histories that TestVerdictsMatchExhaustiveSearch compares")

// generateOperations returns a history of one key. It is linearizable, apart from errorCount reads of another value
// and from failed writes whose client stopped waiting before they took effect, if hasLateWrites is set.
func generateOperations(random *rand.Rand, count int, maxLatency int64, errorCount int, hasLateWrites bool) []Operation {
	var writes, reads []Operation
	current, values := Value{}, []Value{{}}
	for index := range int64(count) {
		latency, instant := 1+random.Int64N(maxLatency), maxLatency+index
		operation := Operation{Key: "a", Kind: []Kind{Put, Put, Delete, Read, Read}[random.IntN(5)]}
		operation.Call, operation.Return = time.Duration(instant-random.Int64N(latency)), time.Duration(instant+random.Int64N(latency))
		if operation.Kind == Read {
			operation.Value = current
			reads = append(reads, operation)
			continue
		}
		if operation.Kind == Put {
			operation.Value = Value{Size: index + 1}
			values = append(values, operation.Value)
		}
		if random.IntN(3) == 0 {
			operation.Error = "failed"
			if hasLateWrites {
				operation.Return = operation.Call
			}
		}
		if operation.Succeeded() || random.IntN(2) == 0 {
			current = operation.Value
		}
		writes = append(writes, operation)
	}
	for range min(errorCount, len(reads)) {
		reads[random.IntN(len(reads))].Value = values[random.IntN(len(values))*random.IntN(2)]
	}
	return append(writes, reads...)
}

// searchLinearization is the reference: a plain register that refuses a write after one that began after its failure.
func searchLinearization(operations []Operation) bool {
	type state struct {
		value         Value
		lastWriteCall time.Duration
	}
	model := porcupine.Model{
		Init: func() any { return state{} },
		Step: func(previous, input, _ any) (bool, any) {
			current, operation := previous.(state), input.(Operation)
			switch {
			case operation.Kind == Read:
				return current.value == operation.Value, current
			case !operation.Succeeded() && operation.Return+operation.CloseDelay < current.lastWriteCall:
				return true, current
			default:
				return true, state{operation.Value, max(current.lastWriteCall, operation.Call)}
			}
		},
	}
	steps := make([]porcupine.Operation, len(operations))
	for index, operation := range operations {
		steps[index] = porcupine.Operation{Input: operation, Call: int64(operation.Call), Return: int64(operation.Return)}
		if !operation.Succeeded() {
			steps[index].Return = int64(never) // Ordering it last stands for its having had no effect.
		}
	}
	return porcupine.CheckOperations(model, steps)
}

// checkOperations returns the verdict of Check, with about half of the reads recorded as listings.
func checkOperations(t *testing.T, random *rand.Rand, operations []Operation) bool {
	var recorder Recorder
	for _, operation := range operations {
		if operation.Kind != Read || random.IntN(2) == 0 {
			recorder.AddOperation(operation)
			continue
		}
		page := Page{Request: operation.Request}
		if isPresent(operation.Value) {
			page.EntryIndexes = recorder.InternEntries([]Entry{{Name: operation.Key, Value: operation.Value}})
		}
		recorder.AddPass(Pass{Pages: []Page{page}, Complete: true})
	}
	report, err := Check(recorder.Snapshot())
	if err != nil {
		t.Fatal(err)
	}
	return report.Passed()
}

// The only permitted difference is a missed violation that consists in the order of a failed delete.
func TestVerdictsMatchExhaustiveSearch(t *testing.T) {
	slowtest.SkipIfShort(t)
	random := rand.New(rand.NewPCG(1, 2))
	illegalCount, missedCount := 0, 0
	for range *historyCount {
		operations := generateOperations(random, 2+random.IntN(14), 1+random.Int64N(9), random.IntN(3), random.IntN(2) == 0)
		expected, actual := searchLinearization(operations), checkOperations(t, random, operations)
		if !expected {
			illegalCount++
		}
		if actual == expected {
			continue
		}
		relaxed := slices.Clone(operations)
		var text strings.Builder
		for index := range relaxed {
			text.WriteString(describeOperation(&relaxed[index]))
			if relaxed[index].Kind == Delete {
				relaxed[index].CloseDelay = time.Hour
			}
		}
		if missedCount++; expected || !searchLinearization(relaxed) {
			t.Fatalf("expected linearizable=%t, actual %t:%s", expected, actual, &text)
		}
	}
	t.Logf("%d of %d histories are illegal, and the check missed %d", illegalCount, *historyCount, missedCount)
	if illegalCount < *historyCount/10 || missedCount > illegalCount/100 {
		t.Error("expected at least a tenth of the histories to be illegal, and at most a hundredth of those to be missed")
	}
}

// A search does not finish on these histories, in which hundreds of operations overlap.
func TestHighlyConcurrentHistoriesReachAVerdict(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, errorCount := range []int{0, 20} {
		if actual := checkOperations(t, random, generateOperations(random, 20_000, 2000, errorCount, false)); actual != (errorCount == 0) {
			t.Errorf("errorCount=%d: actual linearizable=%t", errorCount, actual)
		}
	}
}
