package s3api

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3api/admission"
	"shardwalk/internal/store/object"
)

func TestUploadDoesNotCountTowardTheLimitBeforeItsBodyArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newTestHandler(512, serveTransfer)
		server := startPipeServer(t, NewServer(handler))
		handler.smallWrites.SetLimit(1)
		server.sendHeader(http.MethodPut, "/bucket/key", 1)
		synctest.Wait()
		startTime := time.Now()
		if expectResponse(t, server.sendSmallUpload(), http.StatusOK, ""); time.Since(startTime) > 0 {
			t.Errorf("a complete upload waited %v for one without a body", time.Since(startTime))
		}
	})
}

// delayReader returns io.EOF after its duration.
type delayReader time.Duration

func (d delayReader) Read([]byte) (int, error) {
	time.Sleep(time.Duration(d))
	return 0, io.EOF
}

const uploadServiceTime, uploadLimit = 10 * time.Millisecond, 2

func newLimitedUploadHandler() *Handler {
	handler := newTestHandler(512, func(r *request) error {
		if _, err := io.Copy(io.Discard, &r.stream); err != nil {
			return err
		}
		time.Sleep(uploadServiceTime)
		return r.writeBody(http.StatusOK, nil)
	})
	handler.smallWrites.SetLimit(uploadLimit)
	handler.mediumWrites.SetLimit(uploadLimit)
	return handler
}

// startUploads runs 40 clients in a closed loop, and returns the counter of their successful requests.
func startUploads(t *testing.T, handler *Handler, accessKeyID string, bodySize int, bodyTime time.Duration) *atomic.Int64 {
	var clients sync.WaitGroup
	var servedCount atomic.Int64
	t.Cleanup(clients.Wait)
	content := make([]byte, bodySize)
	for range 40 {
		clients.Go(func() {
			for t.Context().Err() == nil {
				upload, recorder := httptest.NewRequest(http.MethodPut, "/bucket/key", io.MultiReader(delayReader(bodyTime), bytes.NewReader(content))), httptest.NewRecorder()
				upload.ContentLength = int64(bodySize)
				if handler.ServeHTTP(recorder, signRequest(t, upload, accessKeyID)); recorder.Code != http.StatusOK {
					t.Errorf("expected status 200, actual %d", recorder.Code)
					return
				}
				servedCount.Add(1)
			}
		})
	}
	return &servedCount
}

func expectUploadRate(t *testing.T, servedCount *atomic.Int64, minRate, maxRate int64) {
	t.Helper()
	time.Sleep(time.Second + time.Millisecond)
	servedCount.Store(0)
	if time.Sleep(time.Second); servedCount.Load() < minRate || servedCount.Load() > maxRate {
		t.Errorf("expected %d to %d uploads a second, actual %d", minRate, maxRate, servedCount.Load())
	}
}

// The limit allows 200 uploads a second, and the clients 400. Up to a third is lost while the next bodies arrive.
func TestLimitAppliesToSmallUploadsOnceTheirBodyHasArrived(t *testing.T) {
	for bodySize, maxRate := range map[int]int64{100: 200, object.MaxInlineSize: 200, object.MaxInlineSize + 1: 400} {
		synctest.Test(t, func(t *testing.T) {
			expectUploadRate(t, startUploads(t, newLimitedUploadHandler(), "writer", bodySize, 90*time.Millisecond), maxRate*2/3, maxRate)
		})
	}
}

func TestAccessKeysShareTheLimitWhateverTheDelayOfTheirBodies(t *testing.T) {
	for _, otherBodySize := range []int{0, 100} {
		synctest.Test(t, func(t *testing.T) {
			handler := newLimitedUploadHandler()
			delayedCount, otherCount := startUploads(t, handler, "writer", 100, 90*time.Millisecond), startUploads(t, handler, "admin", otherBodySize, 0)
			expectUploadRate(t, delayedCount, 66, 133)
			expectUploadRate(t, otherCount, 66, 133)
		})
	}
}

// The body arrives while another request holds the limit for longer than the queue's timeout allows.
func TestUploadThatIsRefusedAfterItsBodyGetsSlowDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newTestHandler(512, func(r *request) error {
			body, err := r.openContent(nil)
			if err == nil {
				_, err = io.Copy(io.Discard, body.Reader)
			}
			return cmp.Or(err, r.ctx.Err(), errors.New("the body was read to its end"))
		})
		pool := handler.smallWrites
		pool.ActiveTime = time.Hour
		pool.SetLimit(1)
		time.AfterFunc(time.Millisecond, func() { _, _ = pool.Acquire(t.Context(), admission.Flow{}, time.Time{}, 0, false) })
		upload, recorder := httptest.NewRequest(http.MethodPut, "/bucket/key", io.MultiReader(delayReader(time.Second), bytes.NewReader([]byte("body")))), httptest.NewRecorder()
		upload.ContentLength = 4
		handler.ServeHTTP(recorder, signRequest(t, upload, "writer"))
		var document errorDocument
		if err := xml.Unmarshal(recorder.Body.Bytes(), &document); err != nil || document.Code != "SlowDown" || document.Resource != "/bucket/key" || document.RequestID == "" {
			t.Errorf("status %d, body %s, error %v", recorder.Code, recorder.Body, err)
		}
	})
}

// Over TLS, boto3 and the AWS CLI send every upload with Transfer-Encoding: chunked, and its size in X-Amz-Decoded-Content-Length.
func TestUploadWithoutContentLengthIsAdmittedByItsDecodedSize(t *testing.T) {
	for decodedLength, expectedPool := range map[string]string{
		"0": "small_writes", strconv.Itoa(object.MaxSmallBodySize): "small_writes", strconv.Itoa(object.MaxInlineSize): "medium_writes",
		strconv.Itoa(object.MaxInlineSize + 1): "large_transfers", "": "large_transfers", "-5": "large_transfers",
	} {
		handler := newTestHandler(512, func(r *request) error {
			if pool := r.slots[0].GetPool(); pool.Name != expectedPool || (r.stream.limitedSlot != nil) != pool.RefusesEarly {
				t.Errorf("decodedLength=%q: expected pool %s, actual %s with limitedSlot %p", decodedLength, expectedPool, pool.Name, r.stream.limitedSlot)
			}
			return r.writeBody(http.StatusOK, nil)
		})
		upload, recorder := httptest.NewRequest(http.MethodPut, "/bucket/key", delayReader(0)), httptest.NewRecorder()
		upload.Header.Set(decodedLengthHeader, decodedLength)
		if handler.ServeHTTP(recorder, signRequest(t, upload, "writer")); recorder.Code != http.StatusOK {
			t.Errorf("decodedLength=%q: expected status 200, actual %d %s", decodedLength, recorder.Code, recorder.Body)
		}
	}
}

// The refusal ends the read of the trailer, after the last byte of the content.
func TestChunkedUploadThatIsRefusedAfterItsBodyGetsSlowDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newTestHandler(512, func(r *request) error {
			body, err := r.openContent(nil)
			if err == nil {
				_, err = io.Copy(io.Discard, body.Reader)
			}
			return cmp.Or(err, errors.New("the body was read to its end"))
		})
		pool := handler.smallWrites
		pool.ActiveTime = time.Hour
		pool.SetLimit(1)
		time.AfterFunc(time.Millisecond, func() { _, _ = pool.Acquire(t.Context(), admission.Flow{}, time.Time{}, 0, false) })
		framedBody := io.MultiReader(delayReader(time.Second), strings.NewReader("4\r\nbody\r\n0\r\n\r\n"))
		upload, recorder := httptest.NewRequest(http.MethodPut, "/bucket/key", framedBody), httptest.NewRecorder()
		upload.Header.Set(decodedLengthHeader, "4")
		if err := sigv4.NewSigner("writer", testSecret, "us-east-1").Sign(upload, "STREAMING-UNSIGNED-PAYLOAD-TRAILER", time.Now()); err != nil {
			t.Fatal(err)
		}
		if handler.ServeHTTP(recorder, upload); !strings.Contains(recorder.Body.String(), "<Code>SlowDown</Code>") {
			t.Errorf("expected SlowDown, actual status %d, body %s", recorder.Code, recorder.Body)
		}
	})
}
