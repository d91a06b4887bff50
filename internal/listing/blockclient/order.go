package blockclient

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// runInOrder calls run, about window at a time, for the tasks that produce emits. It passes the values that
// they emit to consume in the order of the tasks. The first value of a task never waits.
func runInOrder[Task, Value any](
	ctx context.Context, window int, produce func(ctx context.Context, emit func(Task) error) error,
	consume func(Value) error, run func(ctx context.Context, task Task, emit func(Value) error) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	queue := make(chan chan Value, window)
	group.Go(func() error {
		return closeOnSuccess(queue, produce(ctx, func(task Task) error {
			values := make(chan Value, 1)
			group.Go(func() error {
				return closeOnSuccess(values, run(ctx, task, func(value Value) error { return sendValue(ctx, values, value) }))
			})
			return sendValue(ctx, queue, values)
		}))
	})
	group.Go(func() error {
		return receiveAll(ctx, queue, func(values chan Value) error { return receiveAll(ctx, values, consume) })
	})
	return group.Wait()
}

// closeOnSuccess leaves values open after an error, so that its receiver never takes a part for the whole.
func closeOnSuccess[Value any](values chan Value, err error) error {
	if err == nil {
		close(values)
	}
	return err
}

func sendValue[Value any](ctx context.Context, values chan<- Value, value Value) error {
	select {
	case values <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// receiveAll calls consume for each value until values is closed.
func receiveAll[Value any](ctx context.Context, values <-chan Value, consume func(Value) error) error {
	for {
		select {
		case value, isOpen := <-values:
			if !isOpen {
				return nil
			}
			if err := consume(value); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
