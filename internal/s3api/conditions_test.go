package s3api

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"shardwalk/internal/record"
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

func TestETagComparisons(t *testing.T) {
	info := new(object.Info)
	etag := formatETag(&info.Summary)
	for list, expected := range map[string]struct{ isStrongMatch, isWeakMatch bool }{
		etag: {true, true}, strings.Trim(etag, `"`): {true, true}, "*": {true, true}, `"other", ` + etag: {true, true},
		"W/" + etag + "," + etag: {true, true}, "W/" + etag: {false, true}, `"other",W/` + etag: {false, true},
		"W/*": {}, `"*"`: {}, `"a,*,b"`: {}, `W/"other"`: {}, "": {},
	} {
		for name, expectsSuccess := range map[string]bool{"If-Match": expected.isStrongMatch, "If-None-Match": !expected.isWeakMatch} {
			if err := checkConditions(http.Header{name: {list}}, "", info); (err == nil) != expectsSuccess {
				t.Errorf("%s: %s: expected success=%t, actual error %v", name, list, expectsSuccess, err)
			}
			err := checkCopySourceConditions(http.Header{copySourceHeader + "-" + name: {list}}, info)
			if errors.Is(err, errPreconditionFailed) == expectsSuccess {
				t.Errorf("%s-%s: %s: expected success=%t, actual error %v", copySourceHeader, name, list, expectsSuccess, err)
			}
		}
	}
}
