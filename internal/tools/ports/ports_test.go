package ports

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
)

const contestedPortVariable = "SHARDWALK_TEST_CONTESTED_PORT"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func reservePorts(t *testing.T, portCount int) *Reservation {
	t.Helper()
	reservation, err := Reserve(portCount)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, reservation.Close()) })
	return reservation
}

func listenOn(t *testing.T, port int) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	requireNoError(t, err)
	return listener
}

func TestReservationExcludesOtherProcessWithoutListener(t *testing.T) {
	if port, err := strconv.Atoi(os.Getenv(contestedPortVariable)); err == nil {
		if _, err := reserveBetween(port, port, 1); !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatalf("port %d: expected EADDRINUSE, actual %v", port, err)
		}
		return
	}
	lastPort := reservePorts(t, 3).FirstPort + 2
	requireNoError(t, listenOn(t, lastPort).Close())
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), fmt.Sprint(contestedPortVariable, "=", lastPort))
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestReservedPortRefusesConnectionsAndReportsListener(t *testing.T) {
	port := reservePorts(t, 1).FirstPort
	if _, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port)); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("port %d without a listener: expected ECONNREFUSED, actual %v", port, err)
	}
	requireNoError(t, CheckFree(port))
	listener := listenOn(t, port)
	defer listener.Close()
	if err := CheckFree(port); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("port %d with a listener: expected EADDRINUSE, actual %v", port, err)
	}
}

func TestCheckFreeLeavesPortFreeDuringForks(t *testing.T) {
	port := reservePorts(t, 1).FirstPort
	var group sync.WaitGroup
	defer group.Wait()
	var hasFinished atomic.Bool
	group.Go(func() {
		defer hasFinished.Store(true)
		for range 30 {
			if err := exec.Command(os.Args[0], "-test.run=^$").Run(); err != nil {
				t.Error(err)
			}
		}
	})
	for !hasFinished.Load() {
		requireNoError(t, CheckFree(port))
	}
}

func TestReserveRefusesInvalidCount(t *testing.T) {
	for _, portCount := range []int{0, lastSearchedPort - firstSearchedPort + 2} {
		if _, err := Reserve(portCount); err == nil {
			t.Errorf("port count %d: expected an error", portCount)
		}
	}
}
