package object

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/liveness"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/testkit/slowtest"
)

// waitingClient is a client behind a load balancer, whose last byte arrived at the given time.
type waitingClient time.Time

func (c waitingClient) Observe() liveness.Status {
	return liveness.Status{ClientWaitTime: time.Since(time.Time(c)), Age: time.Since(time.Time(c))}
}

// newCopy returns a copy of sourceKey with one header, which calls beforePut once it has opened the source.
func newCopy(sourceKey, headerValue string, beforePut func()) CopyRequest {
	return CopyRequest{SourceBucket: testBucket, SourceKey: sourceKey, Transfer: func(source *Reader, put func(Metadata, Body) error) error {
		beforePut()
		return put(Metadata{{Name: "x-amz-meta-mtime", Value: headerValue}}, Body{Reader: source, Size: source.Range.Length})
	}}
}

func (f *fixture) expectHeaderValue(expected string) {
	f.Helper()
	info, err := f.store.Head(f.Context(), testBucket, "key")
	if f.check(err); len(info.Metadata) != 1 || info.Metadata[0].Value != expected {
		f.Fatalf("expected the header value %q, actual metadata %v", expected, info.Metadata)
	}
}

func TestLaterSelfCopyWinsDespiteClockSkew(t *testing.T) {
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		data := newData(MaxInlineSize + 44<<10)
		f.put("key", data)
		for index, skew := range []time.Duration{time.Hour, 0, -time.Hour, 0} {
			gateway := f.newGateway(Options{})
			gateway.client.Now = func() time.Time { return time.Now().Add(skew) }
			_, err := gateway.Copy(f.Context(), testBucket, "key", newCopy("key", fmt.Sprint(index), func() {}))
			f.check(err)
			f.expectHeaderValue(fmt.Sprint(index))
		}
		f.expectContent("key", data)
	})
}

func TestAbandonedCopyDoesNotReplaceALaterOne(t *testing.T) {
	t.Parallel()
	for _, sourceKey := range []string{"key", "other"} {
		runDefaultFixture(t, func(f *fixture) {
			f.put("key", newData(10))
			f.put("other", newData(11))
			abandoned := liveness.NewContext(f.Context(), waitingClient(time.Now()))
			time.Sleep(time.Second)
			_, err := f.store.Copy(f.Context(), testBucket, "key", newCopy("key", "later", func() {}))
			f.check(err)
			if _, err := f.store.Copy(abandoned, testBucket, "key", newCopy(sourceKey, "abandoned", func() {})); err == nil {
				t.Errorf("sourceKey=%q: the abandoned copy was acknowledged", sourceKey)
			}
			f.expectHeaderValue("later")
		})
	}
}

func TestLongWriteSucceedsWhetherOrNotItIsOvertaken(t *testing.T) {
	t.Parallel()
	for _, isOvertaken := range []bool{false, true} {
		runDefaultFixture(t, func(f *fixture) {
			f.put("key", newData(10))
			expected := newData(1 << 20)
			_, err := f.store.Put(liveness.NewContext(f.Context(), waitingClient(time.Now())), testBucket, "key", nil, newHookedBody(expected, func() error {
				if time.Sleep(20 * time.Second); isOvertaken {
					expected = newData(11)
					f.put("key", expected)
				}
				return nil
			}))
			f.check(err)
			f.expectContent("key", expected)
		})
	}
}

// copyOwnParts starts an upload of "key" whose parts are the given ranges of that key.
func (f *fixture) copyOwnParts(ranges ...Range) (string, Completion) {
	uploadID, completion := f.createUpload("key"), Completion{}
	for index, span := range ranges {
		source, err := f.store.Get(f.Context(), testBucket, "key", func(*Info) (Range, error) { return span, nil })
		f.check(err)
		part, err := f.store.PutPart(f.Context(), testBucket, "key", uploadID, index+1, Body{Reader: source, Size: span.Length, CopyOf: source})
		source.Close()
		f.check(err)
		completion.Parts = append(completion.Parts, CompletedPart{Number: part.Number, ETag: part.ETag})
	}
	return uploadID, completion
}

func TestMultipartSelfCopy(t *testing.T) {
	t.Parallel()
	original, newer := newData(MinPartSize+100), newData(10)
	whole := []Range{{0, MinPartSize}, {MinPartSize, 100}}
	overwrite := func(f *fixture) { f.put("key", newer) }
	for name, test := range map[string]struct {
		ranges      []Range
		interfere   func(*fixture)
		expectedErr error
		expected    []byte
	}{
		"unchanged":   {whole, func(*fixture) {}, nil, original},
		"overwritten": {whole, overwrite, ErrCopyConflict, newer},
		"deleted":     {whole, func(f *fixture) { f.check(f.store.Delete(f.Context(), testBucket, "key")) }, ErrCopyConflict, nil},
		"truncation":  {whole[:1], overwrite, nil, original[:MinPartSize]},
	} {
		t.Run(name, func(t *testing.T) {
			runDefaultFixture(t, func(f *fixture) {
				f.put("key", original)
				uploadID, completion := f.copyOwnParts(test.ranges...)
				test.interfere(f)
				_, err := f.store.CompleteUpload(f.Context(), testBucket, "key", uploadID, completion)
				if f.expectError(err, test.expectedErr); test.expected == nil {
					f.expectAbsent("key")
				} else {
					f.expectContent("key", test.expected)
				}
			})
		})
	}
}

func TestReadsOfAContendedKeySucceed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runDefaultFixture(t, func(f *fixture) {
		f.Network.SetConditions(rpctest.Conditions{MinDelay: 100 * time.Microsecond, MaxDelay: 5 * time.Millisecond})
		f.put("key", make([]byte, 1024))
		var clients sync.WaitGroup
		deadline := time.Now().Add(500 * time.Millisecond)
		for index := range 36 {
			gateway := f.newGateway(Options{SmallObjectBytes: 16 << 10})
			gateway.client.Node = layout.NodeIndex(index)
			clients.Go(func() {
				for time.Now().Before(deadline) && !t.Failed() {
					var err error
					content := bytes.Repeat([]byte{byte(index)}, 1024)
					if index < 32 {
						_, err = gateway.Put(f.Context(), testBucket, "key", nil, newBody(content))
					} else {
						content, err = f.readRange("key", nil)
					}
					if err != nil || bytes.Count(content, content[:1]) != 1024 {
						t.Errorf("client %d: size=%d, error=%v", index, len(content), err)
					}
				}
			})
		}
		clients.Wait()
	})
}
