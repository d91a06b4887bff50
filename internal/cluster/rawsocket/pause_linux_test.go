package rawsocket

import (
	"net"
	"testing"
	"time"
)

// The server was waiting for a request when it was paused. All of the request is there when it resumes.
func TestPauseBeforeAReadCountsAsUnobservedTime(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	accepted, err := Listener{listener}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	server, idleStart := accepted.(*Connection), time.Now().Add(-2*time.Hour)
	server.probe.confirmedTime, server.silence.waitStart = idleStart, idleStart
	server.silence.pauses = &pauseDetector{lastCall: time.Now().Add(-time.Hour)}
	if _, err = client.Write(make([]byte, minRequestBytes)); err == nil {
		_, err = server.Read(make([]byte, minRequestBytes))
	}
	if err != nil {
		t.Fatal(err)
	}
	server.BeginRequest(0, true)
	before := server.Observe().Silence
	server.CountUnobservedTime()
	if after := server.Observe().Silence; before >= time.Hour || after < time.Hour || after >= 2*time.Hour {
		t.Errorf("after a pause of 1h, the silence is %v, and %v with the unobserved time", before, after)
	}
}
