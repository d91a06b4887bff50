package object

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"shardwalk/internal/record"
	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/store/bucket"
)

func (f *fixture) enableVersioning() {
	f.Helper()
	f.check(f.store.EnableVersioning(f.Context(), testBucket))
}

func (f *fixture) putVersion(data []byte) record.VersionID {
	f.Helper()
	info, err := f.store.Put(f.Context(), testBucket, "key", Metadata{{"content-type", "text/plain"}}, newBody(data))
	f.check(err)
	return info.VersionID
}

func (f *fixture) addMarker() record.VersionID {
	f.Helper()
	marker, err := f.store.DeleteObject(f.Context(), testBucket, "key", nil)
	f.check(err)
	return marker
}

func (f *fixture) removeVersion(id record.VersionID) {
	f.Helper()
	f.check(f.store.RemoveVersion(f.Context(), testBucket, "key", id, Removal{}))
}

func (f *fixture) expectVersion(id record.VersionID, data []byte) {
	f.Helper()
	reader, err := f.store.GetVersion(f.Context(), testBucket, "key", &id, nil)
	f.check(err)
	defer reader.Close()
	if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, data) || reader.Info.VersionID != id {
		f.Fatalf("version %v: read %d bytes of version %v, expected the %d written, error=%v", id, len(actual), reader.Info.VersionID, len(data), err)
	}
}

func (f *fixture) expectNoVersion(id record.VersionID) {
	f.Helper()
	_, err := f.store.HeadVersion(f.Context(), testBucket, "key", &id)
	f.expectError(err, ErrNoSuchVersion)
}

func (f *fixture) countRecords(space record.Space) int {
	f.Helper()
	result, err := f.store.options.Walker.ScanAllSets(f.Context(), record.Key(space), record.Key(space+1), 1000)
	f.check(err)
	return len(result.Entries)
}

func TestVersionsFormAStack(t *testing.T) {
	runDefaultFixture(t, func(f *fixture) {
		contents := [][]byte{newData(100), nil, newData(100 << 10), newData(1 << 20), newData(3000), newData(7)}
		f.put("key", contents[0])
		f.enableVersioning()
		ids := []record.VersionID{{}, f.putVersion(contents[1]), f.putVersion(contents[2]), f.putVersion(contents[3])}
		uploadID := f.createUpload("key")
		completed, err := f.store.CompleteUpload(f.Context(), testBucket, "key", uploadID, f.putParts("key", uploadID, contents[4]))
		f.check(err)
		ids = append(ids, completed.VersionID, f.putVersion(contents[5]))
		markers := []record.VersionID{f.addMarker(), f.addMarker()}
		if all := slices.Concat(ids, markers); !slices.IsSortedFunc(all, record.VersionID.Compare) {
			f.Fatalf("expected rising ids, actual %v", all)
		}
		for index, id := range ids {
			f.expectVersion(id, contents[index])
		}
		f.expectError(f.store.options.Buckets.Delete(f.Context(), testBucket), bucket.ErrNotEmpty)
		for _, marker := range slices.Backward(markers) {
			_, err := f.store.Head(f.Context(), testBucket, "key")
			if notFound, _ := errors.AsType[*NotFoundError](err); notFound == nil || notFound.Marker != marker {
				f.Fatalf("expected the key to be hidden by %v, actual %#v", marker, err)
			}
			if _, err = f.store.HeadVersion(f.Context(), testBucket, "key", &marker); !errors.As(err, new(*MarkerError)) {
				f.Fatalf("expected a MarkerError, actual %v", err)
			}
			f.removeVersion(marker)
			f.expectNoVersion(marker)
		}
		for index, id := range slices.Backward(ids) {
			f.expectContent("key", contents[index])
			f.expectVersion(id, contents[index])
			f.removeVersion(id)
			f.expectNoVersion(id)
			f.removeVersion(id)
		}
		f.expectAbsent("key")
		if count := f.countRecords(record.SpaceCompletion); count != 0 {
			f.Errorf("expected no completion marker, actual %d", count)
		}
		f.check(f.store.options.Buckets.Delete(f.Context(), testBucket))
	})
}

func TestStaleGatewayKeepsHistory(t *testing.T) {
	runDefaultFixture(t, func(f *fixture) {
		f.put("key", newData(1))
		other := f.newGateway(Options{})
		// The upload begins in the unversioned generation.
		large := newData(1 << 20)
		info, err := f.store.Put(f.Context(), testBucket, "key", nil, newHookedBody(large, func() error { return other.EnableVersioning(f.Context(), testBucket) }))
		f.check(err)
		f.expectVersion(record.VersionID{}, newData(1))
		f.expectVersion(info.VersionID, large)
	})
}

func TestCopyOntoItsOwnKeyAddsAVersion(t *testing.T) {
	runDefaultFixture(t, func(f *fixture) {
		f.enableVersioning()
		first, second := f.putVersion(newData(1)), f.putVersion(newData(2))
		for index, source := range []*record.VersionID{nil, &first} {
			info, err := f.store.Copy(f.Context(), testBucket, "key", CopyRequest{
				SourceBucket: testBucket, SourceKey: "key", SourceVersion: source,
				Transfer: func(source *Reader, put func(Metadata, Body) error) error {
					return put(nil, Body{Reader: source, Size: source.Info.Size})
				},
			})
			f.check(err)
			if info.VersionID.Compare(second) <= 0 {
				f.Errorf("expected an id above %v, actual %v", second, info.VersionID)
			}
			f.expectContent("key", newData(2-index))
		}
		f.expectVersion(first, newData(1))
		f.expectVersion(second, newData(2))
	})
}

func TestRemovalKeepsTheCurrentVersionOnRequest(t *testing.T) {
	runDefaultFixture(t, func(f *fixture) {
		f.enableVersioning()
		expire := func(id record.VersionID) error {
			return f.store.RemoveVersion(f.Context(), testBucket, "key", id, Removal{KeepsCurrent: true})
		}
		first, second := f.putVersion(newData(1)), f.putVersion(newData(2))
		f.expectError(expire(second), ErrVersionIsCurrent)
		f.check(expire(first))
		marker := f.addMarker()
		f.expectError(expire(marker), ErrVersionIsCurrent)
		f.expectVersion(second, newData(2))
		f.check(expire(second))
		f.check(expire(marker))
		f.check(f.store.options.Buckets.Delete(f.Context(), testBucket))
	})
}

func TestRemovalNeedsItsAuthorizationAndCondition(t *testing.T) {
	runDefaultFixture(t, func(f *fixture) {
		refusal := errors.New("refused")
		unauthorized := Removal{Authorize: func() error { return refusal }}
		f.put("key", newData(1))
		f.check(f.store.RemoveVersion(f.Context(), testBucket, "key", record.VersionID{}, unauthorized))
		f.expectAbsent("key")
		f.put("key", newData(1))
		f.check(f.newGateway(Options{}).EnableVersioning(f.Context(), testBucket))
		f.expectError(f.store.RemoveVersion(f.Context(), testBucket, "key", record.VersionID{}, unauthorized), refusal)
		f.putVersion(newData(2))
		var refuseSize quorum.Condition = func(version *record.Record) error { return map[int64]error{1: refusal}[version.Size] }
		f.expectError(f.store.RemoveVersion(f.Context(), testBucket, "key", record.VersionID{}, Removal{Condition: refuseSize}), refusal)
		f.expectVersion(record.VersionID{}, newData(1))
	})
}

func TestRemovalOfAnInventedIDRaisesNoTime(t *testing.T) {
	runDefaultFixture(t, func(f *fixture) {
		f.enableVersioning()
		invented := record.VersionID{Millis: time.Now().Add(time.Hour).UnixMilli()}
		for range 3 {
			f.removeVersion(invented)
			if id := f.putVersion(newData(1)); id.Millis >= invented.Millis {
				f.Fatalf("expected a time below %d, actual %d", invented.Millis, id.Millis)
			}
		}
	})
}

func TestVersionTimesFollowTheClockAndMarkSharedSeconds(t *testing.T) {
	for _, test := range []struct {
		startMillis, newestMillis, nowMillis int64
		keyIdleTime                          time.Duration
		expected                             int64
	}{
		{5001, 0, 5001, time.Hour, 5002},
		{5100, 5002, 5100, 0, 5101},
		{5998, 5999, 5998, 0, 6000},
		{1000, 5002, 9000, 0, 6000},
		{5000, 9_000_001, 5000, 0, 9_000_003},
		{5000, 9_000_001, 5000, time.Second, 9_001_000},
	} {
		if actual := chooseVersionMillis(test.startMillis, 0, test.newestMillis, test.nowMillis, test.keyIdleTime); actual != test.expected {
			t.Errorf("%+v: actual %d", test, actual)
		}
	}
}
