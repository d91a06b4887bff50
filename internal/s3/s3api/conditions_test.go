package s3api

import (
	"testing"

	"shardwalk/internal/disk/record"
	"shardwalk/internal/store/object"
)

func TestDatesOfAnUploadThatSpannedAPurge(t *testing.T) {
	info := &object.Info{Summary: record.Summary{ModifiedMillis: 10_500}, EndMillis: 20_500}
	for since, expected := range map[int64]bool{9: true, 10: false, 11: true, 19: true, 20: false} {
		if actual := isModifiedSince(info, since); actual != expected {
			t.Errorf("since=%d: expected isModified=%t, actual %t", since, expected, actual)
		}
	}
	if !info.HasUniqueDate() {
		t.Error("expected the object's own date to satisfy If-Range")
	}
}
