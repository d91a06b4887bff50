package simulation

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/object"
	"shardwalk/internal/testkit/slowtest"
)

// rangedContents maps the keys that putRangedObjects has written to their bytes.
type rangedContents map[string][]byte

// putRangedObjects writes the largest inline object, the smallest one in shard files, and one of two parts.
func (s *moveScript) putRangedObjects() rangedContents {
	contents := rangedContents{}
	for index, key := range []string{"inline", "shard-files"} {
		contents[key] = s.newContentOfSize(object.MaxInlineSize + index)
		s.strict.putContent(key, contents[key])
	}
	parts := [][]byte{s.newContentOfSize(object.MinPartSize), s.newContentOfSize(1000)}
	started := &upload{value: describeParts(parts...), parts: make([]s3client.Part, len(parts))}
	contents["multipart"] = slices.Concat(parts...)
	s.strict.registerContent(contents["multipart"], started.value)
	_, err := s.strict.send(s.strict.drawGateway(), "CreateUpload", func(ctx context.Context, gateway *process) (err error) {
		started.Upload, err = gateway.s3.CreateMultipartUpload(ctx, mainBucket, "multipart")
		return err
	})
	s.requireNoError(err)
	for index, part := range parts {
		s.requireNoError(s.strict.uploadPart(started, index, part))
	}
	s.strict.completeUpload(started)
	return contents
}

// requireRanges reads ranges of every kind through one gateway, which therefore keeps its cached headers.
func (s *moveScript) requireRanges(contents rangedContents) {
	s.test.Helper()
	for key, content := range contents {
		size := len(content)
		for _, requested := range []struct {
			header   http.Header
			expected []byte
		}{
			{http.Header{"Range": {"bytes=0-0"}}, content[:1]},
			{http.Header{"Range": {"bytes=150000-215535"}}, content[150_000:215_536]},
			{http.Header{"Range": {"bytes=-2000"}}, content[size-2000:]},
			{http.Header{"Range": {fmt.Sprintf("bytes=%d-", size-5)}}, content[size-5:]},
			{http.Header{"Range": {fmt.Sprintf("bytes=%d-99999999999999999999", size-7)}}, content[size-7:]},
			{http.Header{"Range": {"bytes=5-9"}, "If-Range": {`"another version"`}}, content},
		} {
			var actual []byte
			_, err := s.strict.send(s.strict.drawGateway(), "ranged GET", func(ctx context.Context, gateway *process) (err error) {
				actual, err = gateway.s3.Fetch(ctx, s3client.Request{Method: http.MethodGet, Bucket: mainBucket, Key: key, Header: requested.header})
				return err
			})
			if err != nil || !bytes.Equal(actual, requested.expected) {
				s.test.Fatalf("key=%q, size=%d, header=%v: read %d bytes that differ from the %d expected, error=%v", key, size, requested.header, len(actual), len(requested.expected), err)
			}
		}
	}
}

func TestRangesAtEachStepOfAMove(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, step := range listMoveSteps() {
		t.Run(step.name, func(t *testing.T) {
			t.Parallel()
			runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
				contents := s.putRangedObjects()
				s.requireRanges(contents)
				s.startHeldMove(s.machines[5:], s.machines[:4])
				s.runUntilStep(step)
				// Some steps make requests wait for the handoff, which then ends during a read.
				time.AfterFunc(time.Second, func() { s.setRules() })
				s.requireRanges(contents)
				time.Sleep(2 * time.Second)
				s.waitUntilMoved()
				s.crashMachines(s.machines[:4]...)
				s.requireRanges(contents)
				s.crashMachines(s.machines[5])
				s.requireRanges(contents)
			})
		})
	}
}

func TestRangesAfterEveryDiskWasRebuilt(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		contents := s.putRangedObjects()
		for node := range 4 {
			s.requireRanges(contents)
			s.replaceDisk(node, nil)
			s.requireRanges(contents)
			s.waitUntilVoting(node)
			s.waitUntilReady(s.machines[node])
		}
		s.requireRanges(contents)
	})
}

// Two lost indexes exceed the parity, so every object needs a payload that a salvage has found.
func TestRangesAfterASalvage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
		contents := s.putRangedObjects()
		s.requireRanges(contents)
		s.destroyIndexes("", s.machines[0], s.machines[1])
		s.recoverWithoutLoss()
		s.requireRanges(contents)
	})
}
