package object

import (
	"testing"
	"time"
)

func TestSmallBufferedUploadIsNewerThanAnObjectThatTheDisksHaveForgotten(t *testing.T) {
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
