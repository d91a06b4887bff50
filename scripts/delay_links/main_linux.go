// Command delay_links makes a local cluster behave like one on busy virtual machines, without netem. It returns
// each packet of a TUN device after a delay, and holds those of a node while it pauses. scripts/measure_markers.sh sets up the routes.
package main

import (
	"encoding/binary"
	"flag"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

var (
	deviceName = flag.String("device", "delay0", "TUN device with several queues")
	queueCount = flag.Int("queues", 2, "threads that forward packets")
	delay      = flag.Duration("delay", 800*time.Microsecond, "least delay of a packet")
	jitter     = flag.Duration("jitter", 200*time.Microsecond, "mean of an exponentially distributed additional delay")
	pause      = flag.Duration("pause", 3*time.Millisecond, "least duration of a pause, during which the packets from and to a node wait; the arguments are the nodes' process ids")
	meanShare  = flag.Float64("pause-share", 0.17, "mean of the nodes' exponentially distributed shares of paused time")
	seed       = flag.Uint64("seed", 1, "seed of those shares")

	pauseShares []float64
	startTime   = time.Now()
	// nodeByPorts has the index of each socket's node, by the local port in the upper half and the remote port in the lower.
	nodeByPorts atomic.Pointer[map[uint32]int]
)

// maxPauseShare bounds the share of one node.
const maxPauseShare = 0.64

type packet struct {
	// dueTime counts from startTime.
	dueTime time.Duration
	data    []byte
}

func main() {
	flag.Parse()
	nodeByPorts.Store(new(map[uint32]int))
	random := rand.New(rand.NewPCG(*seed, 0))
	for range flag.Args() {
		pauseShares = append(pauseShares, min(maxPauseShare, *meanShare*random.ExpFloat64()))
	}
	for range *queueCount {
		go forwardPackets()
	}
	for ; ; time.Sleep(500 * time.Millisecond) {
		nodeByPorts.Store(new(readSockets(flag.Args())))
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func readSockets(processIDs []string) map[uint32]int {
	nodeBySocket, result := map[string]int{}, map[uint32]int{}
	for node, processID := range processIDs {
		paths, _ := filepath.Glob("/proc/" + processID + "/fd/*") // The pattern is valid.
		for _, path := range paths {
			if target, err := os.Readlink(path); err == nil {
				nodeBySocket[target] = node
			}
		}
	}
	table, err := os.ReadFile("/proc/net/tcp")
	exitOnError(err)
	for line := range strings.Lines(string(table)) {
		fields := strings.Fields(line)
		if node, exists := nodeBySocket["socket:["+fields[9]+"]"]; exists {
			ports, err := strconv.ParseUint(fields[1][9:]+fields[2][9:], 16, 32)
			exitOnError(err)
			result[uint32(ports)] = node
		}
	}
	return result
}

// skipPauses returns the first time from dueTime on at which the node of a socket is not paused. Each node's time
// is cut into slices, and a hash decides which of them are pauses.
func skipPauses(ports uint32, dueTime time.Duration) time.Duration {
	node, exists := (*nodeByPorts.Load())[ports]
	if !exists {
		return dueTime
	}
	offset := *pause * time.Duration(node) / time.Duration(len(pauseShares))
	for slice := int64((dueTime + offset) / *pause); rand.New(rand.NewPCG(uint64(node), uint64(slice))).Float64() < pauseShares[node]; slice++ {
		dueTime = time.Duration(slice+1)**pause - offset
	}
	return dueTime
}

// forwardPackets serves one queue of the device. It keeps the order of the packets between two ports.
func forwardPackets() {
	runtime.LockOSThread()
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0)
	exitOnError(err)
	request, err := unix.NewIfreq(*deviceName)
	exitOnError(err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
	exitOnError(unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	var queue []packet
	buffer, dueTimeByPorts := make([]byte, 1<<16), map[uint32]time.Duration{}
	for {
		for size, err := unix.Read(descriptor, buffer); err == nil; size, err = unix.Read(descriptor, buffer) {
			ports := binary.BigEndian.Uint32(buffer[4*(buffer[0]&15):])
			dueTime := skipPauses(ports, time.Since(startTime)) + *delay + time.Duration(rand.ExpFloat64()*float64(*jitter))
			dueTime = skipPauses(ports<<16|ports>>16, max(dueTime, dueTimeByPorts[ports]))
			dueTimeByPorts[ports] = dueTime
			index := sort.Search(len(queue), func(index int) bool { return queue[index].dueTime > dueTime })
			queue = slices.Insert(queue, index, packet{dueTime, slices.Clone(buffer[:size])})
		}
		for now := time.Since(startTime); len(queue) > 0 && queue[0].dueTime <= now; queue = queue[1:] {
			_, err := unix.Write(descriptor, queue[0].data)
			exitOnError(err)
		}
		// A sleep that no arrival ends saves a wake-up for each packet, and adds at most its duration.
		if len(queue) > 0 {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(50_000)), nil) // A signal only shortens it.
		} else {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, -1) // The next read shows the result.
		}
	}
}
