package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// The range that FindFreeBasePort searches. It ends below the ephemeral ports, because an outgoing
// connection could take one of those while its node is down.
const (
	firstSearchedPort = 20_000
	lastSearchedPort  = 32_767
	portSearchCount   = 100
)

// FindFreeBasePort returns a random base port at which nodeCount nodes could listen now.
func FindFreeBasePort(nodeCount int) (int, error) {
	if nodeCount < 1 || nodeCount > MaxNodeCount {
		return 0, fmt.Errorf("node count %d is outside 1 to %d", nodeCount, MaxNodeCount)
	}
	ports := make([]int, portsPerNode*nodeCount)
	for range portSearchCount {
		basePort := firstSearchedPort + rand.IntN(lastSearchedPort-firstSearchedPort-len(ports))
		for index := range ports {
			ports[index] = basePort + index
		}
		if checkPortsFree(ports...) == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("found no %d consecutive free ports between %d and %d", len(ports), firstSearchedPort, lastSearchedPort)
}

func checkPortsFree(ports ...int) error {
	for _, port := range ports {
		listener, err := net.Listen("tcp", net.JoinHostPort(loopbackHost, strconv.Itoa(port)))
		if err != nil {
			return err
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}
