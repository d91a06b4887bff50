package history

import (
	"math/rand/v2"
	"net/http"
	"testing"
	"time"
)

// newStep returns a request for one key. Value 0 is an absent key, and source -1 is no condition.
func newStep(kind Kind, call, end time.Duration, value, source int64, status int) Operation {
	operation := Operation{Request: Request{Call: call, Return: end}, Kind: kind, Key: "a", Value: Value{Size: value}}
	if source >= 0 {
		operation.Source = &Value{Size: source}
	}
	if status == http.StatusServiceUnavailable {
		operation.Error = "failed"
	} else if status != http.StatusOK {
		operation.Rejection = status
	}
	return operation
}

func checkDecidedHistory(t *testing.T, operations []Operation) *Report {
	t.Helper()
	report, err := Check(&History{Operations: operations})
	if err != nil || report.ConditionalWrites.UndecidedKeyCount != 0 {
		t.Fatalf("expected a verdict, actual %+v, error=%v", report, err)
	}
	return report
}

func TestConditionalHistories(t *testing.T) {
	first := newStep(Put, 1, 2, 1, -1, 200)
	for name, test := range map[string]struct {
		isLegal    bool
		operations []Operation
	}{
		"one creator":                          {true, []Operation{newStep(Put, 1, 9, 1, 0, 200), newStep(Put, 1, 9, 2, 0, 412)}},
		"two creators":                         {false, []Operation{newStep(Put, 1, 9, 1, 0, 200), newStep(Put, 1, 9, 2, 0, 200)}},
		"two creators and a delete":            {true, []Operation{newStep(Put, 1, 9, 1, 0, 200), newStep(Put, 1, 9, 2, 0, 200), newStep(Delete, 1, 9, 0, -1, 200)}},
		"two creators and a failed delete":     {true, []Operation{newStep(Put, 3, 9, 1, 0, 200), newStep(Put, 3, 9, 2, 0, 200), newStep(Delete, 2, 4, 0, -1, 503)}},
		"two successors":                       {false, []Operation{first, newStep(Put, 3, 9, 2, 1, 200), newStep(Put, 3, 9, 3, 1, 200)}},
		"a successor and a delete":             {false, []Operation{first, newStep(Put, 3, 9, 2, 1, 200), newStep(Delete, 3, 9, 0, 1, 200)}},
		"a failed successor that is read":      {false, []Operation{first, newStep(Put, 3, 9, 2, 1, 200), newStep(Put, 3, 9, 3, 1, 503), newStep(Read, 10, 11, 3, -1, 200)}},
		"a write between source and successor": {false, []Operation{first, newStep(Put, 3, 9, 2, 1, 200), newStep(Put, 4, 5, 3, -1, 200), newStep(Read, 10, 11, 2, -1, 200)}},
		"If-Match creates":                     {false, []Operation{first, newStep(Delete, 3, 4, 0, -1, 200), newStep(Put, 5, 6, 2, 1, 200)}},
		"a write with 409 is read":             {false, []Operation{first, newStep(Put, 3, 4, 2, 1, 409), newStep(Read, 5, 6, 2, -1, 200)}},
		"412 for the current value":            {false, []Operation{first, newStep(Put, 3, 4, 2, 1, 412)}},
		"412 after a failed put":               {true, []Operation{first, newStep(Put, 3, 4, 3, -1, 503), newStep(Put, 5, 6, 2, 1, 412)}},
		"412 for an absent key":                {false, []Operation{newStep(Put, 3, 4, 2, 0, 412)}},
		"404 for an object":                    {false, []Operation{first, newStep(Put, 3, 4, 2, 1, 404)}},
		"a delete of another value":            {false, []Operation{first, newStep(Put, 3, 4, 2, -1, 200), newStep(Delete, 5, 6, 0, 1, 200)}},
		"a delete that keeps its source":       {false, []Operation{first, newStep(Delete, 3, 4, 0, 1, 200), newStep(Read, 5, 6, 1, -1, 200)}},
		"a delete of an absent key":            {true, []Operation{newStep(Put, 1, 2, 2, -1, 503), newStep(Delete, 3, 4, 0, 1, 200), newStep(Read, 5, 6, 2, -1, 200)}},
	} {
		if report := checkDecidedHistory(t, test.operations); report.Passed() != test.isLegal {
			t.Errorf("%s: expected isLegal=%t, actual violations %v", name, test.isLegal, report.Violations)
		}
	}
}

// Each history comes from a correct register, on which a third of the writes fail, with or without an effect.
func TestLegalConditionalHistoriesPass(t *testing.T) {
	const maxLatency = 6
	for seed := range uint64(2000) {
		random, values := rand.New(rand.NewPCG(seed, 0)), []int64{0}
		var operations []Operation
		for index := range int64(30) {
			current, instant := values[len(values)-1], time.Duration(maxLatency+index)
			kind, value, source, status := Put, index+1, values[max(len(values)-1-random.IntN(3), 0)], http.StatusOK
			switch draw := random.IntN(10); {
			case draw < 2:
				kind, value, source = Read, current, -1
			case draw < 4 && source != 0:
				kind, value = Delete, 0
			case draw == 4:
				kind, value, source = Delete, 0, -1
			case draw == 5:
				source = -1
			}
			if source >= 0 && source != current && current != 0 {
				status = http.StatusPreconditionFailed
			} else if source > 0 && current == 0 && kind == Put {
				status = http.StatusNotFound
			}
			hasFailed := random.IntN(3) == 0
			if kind != Read && status == http.StatusOK && (!hasFailed || random.IntN(2) == 0) {
				values = append(values, value)
			}
			if hasFailed {
				status = http.StatusServiceUnavailable
			}
			call, end := instant-time.Duration(random.IntN(maxLatency)), instant+time.Duration(random.IntN(maxLatency))
			operations = append(operations, newStep(kind, call, end, value, source, status))
		}
		if report := checkDecidedHistory(t, operations); !report.Passed() {
			t.Fatalf("seed %d: expected no violation, actual %v", seed, report.Violations)
		}
	}
}
