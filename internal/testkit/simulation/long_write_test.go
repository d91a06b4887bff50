package simulation

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/slowtest"
)

var _ = registerMutations([]mutation{
	{"a long write has only the idle time of the disks", "TestLongWriteOutlastsRestartsAndMoves", []sourceEdit{
		{"replication/quorum/idle_history.go", "idleTime = max(idleTime, time.Since(idleStart))", "_ = idleStart"},
	}},
	{"a new lookup forgets the age of a bucket", "TestLongWriteOutlastsRestartsAndMoves", []sourceEdit{
		{"store/bucket/store.go", "current.readTime = previous.readTime", ""},
	}},
	{"an idle history ignores other writes", "TestLongWriteStaysBelowAWriteBeforeRestarts", []sourceEdit{
		{"replication/quorum/idle_history.go", "begin.After(idleStart)", "false && begin.IsZero()"},
	}},
	{"an idle history outlasts a gap", "TestLongWriteStaysBelowAWriteBeforeRestarts", []sourceEdit{
		{"replication/quorum/idle_history.go", "seen.getIdleTime(parity) >= now.Sub(h.pollTime)", "true"},
	}},
})

// startLongPut begins a streamed PUT of key, and returns the function that ends it. A simulated connection counts the whole time as client wait time.
func (s *script) startLongPut(gateway *machine, bucketName, key string) (finish func() error) {
	const partSize = shardFileObjectSize
	rest, restWriter := io.Pipe()
	result := make(chan error, 1)
	go func() {
		body := io.MultiReader(bytes.NewReader(make([]byte, partSize)), rest)
		_, err := gateway.process.Load().s3.PutObjectStream(context.Background(), bucketName, key, body, partSize+1)
		result <- err
	}()
	time.Sleep(2 * time.Second)
	return func() error {
		go func() {
			_, err := restWriter.Write([]byte{0})
			restWriter.CloseWithError(err)
		}()
		defer rest.Close()
		return <-result
	}
}

func (s *script) restartInTurn(interval time.Duration) {
	for node := range 4 {
		s.restartTogether(node)
		time.Sleep(interval)
	}
}

func TestLongWriteOutlastsRestartsAndMoves(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	disturbances := map[string]func(*moveScript){
		"quick restarts": func(s *moveScript) { s.restartInTurn(300 * time.Millisecond) },
		"slow restarts":  func(s *moveScript) { s.restartInTurn(10 * time.Second) },
		"move": func(s *moveScript) {
			time.Sleep(20 * time.Second)
			s.startFullMove()
			s.runUntilSwitch()
			s.setRules()
			s.waitUntilChildrenVote()
		},
	}
	for name, disturb := range disturbances {
		for _, isOverwrite := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",isOverwrite=", isOverwrite), func(t *testing.T) {
				runMoveScript(t, newQuietScenario(topology3Plus1), func(s *moveScript) {
					ctx, gateway := context.Background(), s.machines[4]
					client := gateway.process.Load().s3
					if s.requireNoError(client.CreateBucket(ctx, "long")); isOverwrite {
						_, err := client.PutObject(ctx, "long", scriptKey, nil)
						s.requireNoError(err)
					}
					finish := s.startLongPut(gateway, "long", scriptKey)
					disturb(s)
					_, err := client.PutObject(ctx, "long", "other", nil) // It looks the bucket up again.
					s.requireNoError(err)
					if err := finish(); err != nil {
						t.Errorf("the long PUT failed: %v", err)
					}
				})
			})
		}
	}
}

// The client of the long PUT may have given up, behind a load balancer that hides its close.
// A later write that its own gateway has delayed seems older to the disks than the previous poll.
func TestLongWriteStaysBelowAWriteBeforeRestarts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isPaused, isLaterWriteDelayed bool }{"polling": {}, "paused": {true, false}, "delayed": {false, true}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newQuietScenario(topology3Plus1), func(s *script) {
				ctx, gateway := context.Background(), s.machines[4]
				s.requireNoError(s.getProcess(0).s3.CreateBucket(ctx, "long"))
				finish := s.startLongPut(gateway, "long", scriptKey)
				if test.isPaused {
					s.pause(gateway)
				} else if test.isLaterWriteDelayed {
					s.pause(s.machines[0])
					time.AfterFunc(3*time.Second, func() { s.resume(s.machines[0]) })
				}
				expected, err := s.getProcess(0).s3.PutObject(ctx, "long", scriptKey, []byte("later"))
				s.requireNoError(err)
				time.Sleep(2 * time.Second)
				if s.restartInTurn(time.Second); test.isPaused {
					s.resume(gateway)
					time.Sleep(time.Second)
				}
				if err := finish(); err != nil && s3client.GetErrorCode(err) != "SlowDown" {
					t.Errorf("expected success or SlowDown, actual %v", err)
				}
				actual, err := s.getProcess(0).s3.HeadObject(ctx, "long", scriptKey)
				if s.requireNoError(err); actual.ETag != expected {
					t.Errorf("the long PUT has replaced a later one: ETag %s, expected %s", actual.ETag, expected)
				}
			})
		})
	}
}
