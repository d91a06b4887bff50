package object

import (
	"io"
	"testing"
	"time"
)

func TestSmallBufferedUploadIsNewerThanAnObjectThatTheDisksHaveForgotten(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		f.put("key", newData(1))
		replacedSeconds, body := f.readModifiedSeconds("key"), newBody(newData(2))
		f.restartNodes()
		time.Sleep(3 * time.Second)
		body.Age = time.Minute
		_, err := f.store.Put(f.Context(), testBucket, "key", nil, body)
		if f.check(err); f.readModifiedSeconds("key") <= replacedSeconds {
			f.Errorf("expected a time after %d, actual %d", replacedSeconds, f.readModifiedSeconds("key"))
		}
	})
}

// callbackReader calls itself, and is empty.
type callbackReader func()

func (c callbackReader) Read([]byte) (int, error) {
	c()
	return 0, io.EOF
}

func TestSmallSlowUploadIsNewerThanAnObjectThatTheDisksHaveForgotten(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		var replacedSeconds int64
		body := newBody(newData(2))
		body.Reader = io.MultiReader(callbackReader(func() {
			time.Sleep(3 * time.Second)
			f.put("key", newData(1))
			replacedSeconds = f.readModifiedSeconds("key")
			f.restartNodes()
			time.Sleep(3 * time.Second)
		}), body.Reader)
		_, err := f.store.Put(f.Context(), testBucket, "key", nil, body)
		if f.check(err); f.readModifiedSeconds("key") <= replacedSeconds {
			f.Errorf("expected a time after %d, actual %d", replacedSeconds, f.readModifiedSeconds("key"))
		}
	})
}
