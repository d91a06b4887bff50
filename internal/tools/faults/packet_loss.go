package faults

import (
	"net/url"
	"strconv"
)

// PacketLoss selects the TCP segments that SetPacketLoss drops: those that have one of its flags.
type PacketLoss uint8

// The kinds of PacketLoss.
const (
	DropNothing PacketLoss = 0x00
	// DropCloses delivers requests and resets, but no FIN.
	DropCloses     PacketLoss = 0x01
	DropEverything PacketLoss = 0xff
)

// DropClientPackets applies SetPacketLoss to the S3 port of nodes, which must be running.
func (i *Injector) DropClientPackets(nodes []int, loss PacketLoss) {
	i.applyToNodes("drop the packets of the clients of", nodes, func(node int) error {
		endpoint, err := url.Parse(i.Info.Nodes[node].Endpoint)
		if err != nil {
			return err
		}
		port, err := strconv.Atoi(endpoint.Port())
		if err != nil {
			return err
		}
		return SetPacketLoss(i.processes[node].Pid, port, loss)
	})
}
