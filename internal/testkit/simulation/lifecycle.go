package simulation

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
)

// This file has the requests to a bucket that is created and deleted all the time, and their sequential model.

const (
	volatileBucket = "volatile"
	volatileKey    = "key"
	// maxIndeterminateCount bounds the search for a linearization, which is exponential in it.
	maxIndeterminateCount = 10
)

type lifecycleAction string

const (
	createBucket lifecycleAction = "CreateBucket"
	deleteBucket lifecycleAction = "DeleteBucket"
	putKey       lifecycleAction = "PUT"
	deleteKey    lifecycleAction = "DELETE"
	getKey       lifecycleAction = "GET"
	listKey      lifecycleAction = "LIST"
)

type lifecycleOutcome string

const (
	outcomeSuccess       lifecycleOutcome = "success"
	outcomeNoBucket      lifecycleOutcome = "no such bucket"
	outcomeNotEmpty      lifecycleOutcome = "bucket not empty"
	outcomeIndeterminate lifecycleOutcome = "indeterminate"
)

type lifecycleStep struct {
	action  lifecycleAction
	outcome lifecycleOutcome
	value   history.Value
}

type lifecycleState struct {
	exists bool
	value  history.Value
	// isProtected is set from an acknowledged PUT, or a GET of the object, to the next DELETE. A failed PUT need not
	// prevent the bucket's deletion.
	isProtected bool
}

// applyLifecycleStep reports whether step can have had its outcome in state. An indeterminate step never
// returns, so ordering it last stands for its having had no effect.
func applyLifecycleStep(state lifecycleState, step lifecycleStep) (bool, lifecycleState) {
	isIndeterminate := step.outcome == outcomeIndeterminate
	switch {
	case step.outcome == outcomeNoBucket:
		return !state.exists, state
	case step.outcome == outcomeNotEmpty:
		return !state.value.IsAbsent(), state
	case step.action == createBucket:
		state.exists = true
	case !state.exists || step.action == deleteBucket && state.isProtected:
		return isIndeterminate, state
	case step.action == deleteBucket:
		state = lifecycleState{}
	case step.action == putKey:
		state.value, state.isProtected = step.value, state.isProtected || !isIndeterminate
	case step.action == deleteKey:
		state = lifecycleState{exists: true}
	default:
		state.isProtected = state.isProtected || step.action == getKey && !step.value.IsAbsent()
		return step.value == state.value, state
	}
	return true, state
}

type lifecycleRecorder struct {
	mutex              sync.Mutex // guards the fields below
	operations         []porcupine.Operation
	indeterminateCount int
}

func (r *lifecycleRecorder) isFull() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.indeterminateCount >= maxIndeterminateCount
}

func (r *lifecycleRecorder) addStep(step lifecycleStep, request history.Request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if step.outcome == outcomeIndeterminate {
		request.Return = math.MaxInt64
		r.indeterminateCount++
	}
	r.operations = append(r.operations, porcupine.Operation{Input: step, Call: int64(request.Call), Return: int64(request.Return)})
}

func (r *lifecycleRecorder) check() error {
	model := porcupine.Model{
		Init: func() any { return lifecycleState{} },
		Step: func(state, input, _ any) (bool, any) {
			return applyLifecycleStep(state.(lifecycleState), input.(lifecycleStep))
		},
	}
	if porcupine.CheckOperations(model, r.operations) {
		return nil
	}
	var text strings.Builder
	for _, operation := range r.operations {
		fmt.Fprintf(&text, "\n    [%v, %v] %v", time.Duration(operation.Call), time.Duration(operation.Return), operation.Input)
	}
	return fmt.Errorf("G1: the requests to bucket %q are not linearizable:%s", volatileBucket, &text)
}

func (c *client) sendLifecycleRequest() {
	for range 2 {
		if !c.lifecycle.isFull() {
			c.sendLifecycleAction(pick(c.random, createBucket, createBucket, deleteBucket, deleteBucket, putKey, deleteKey, deleteKey, getKey))
			c.pinToBusyGateway().sendLifecycleAction(listKey)
		}
	}
}

func (c *client) sendLifecycleAction(action lifecycleAction) {
	step := lifecycleStep{action: action, outcome: outcomeSuccess}
	request, err := c.send(c.drawGateway(), fmt.Sprintf("%s in %s", action, volatileBucket), func(ctx context.Context, gateway *process) error {
		switch err := c.executeLifecycleStep(ctx, gateway, &step); {
		case s3client.GetErrorCode(err) == "NoSuchBucket":
			step.outcome = outcomeNoBucket
		case s3client.GetErrorCode(err) == "BucketNotEmpty":
			step.outcome = outcomeNotEmpty
		default:
			return err
		}
		return nil
	})
	if err != nil {
		step.outcome = outcomeIndeterminate
	}
	if err == nil || action != getKey && action != listKey && !errors.Is(err, errGatewayDown) {
		c.lifecycle.addStep(step, request)
	}
}

func (c *client) executeLifecycleStep(ctx context.Context, gateway *process, step *lifecycleStep) (err error) {
	switch step.action {
	case createBucket:
		err = gateway.s3.CreateBucket(ctx, volatileBucket)
	case deleteBucket:
		err = gateway.s3.DeleteBucket(ctx, volatileBucket)
	case putKey:
		content := c.newContent()
		step.value = describeContent(content, false)
		_, err = gateway.s3.PutObject(ctx, volatileBucket, volatileKey, content)
	case deleteKey:
		err = gateway.s3.DeleteObject(ctx, volatileBucket, volatileKey)
	case getKey:
		step.value, err = c.readValue(ctx, gateway, volatileBucket, volatileKey)
	case listKey:
		err = gateway.s3.VisitPages(ctx, s3client.ListRequest{Bucket: volatileBucket}, func(page *s3client.ListPage) error {
			for _, entry := range c.collectEntries(page) {
				step.value = entry.Value
			}
			return nil
		})
	}
	return err
}
