package faults

// PacketLoss selects the TCP segments that SetPacketLoss drops: those that have one of its flags.
type PacketLoss uint8

// The kinds of PacketLoss.
const (
	DropNothing PacketLoss = 0x00
	// DropCloses delivers requests and resets, but no FIN.
	DropCloses     PacketLoss = 0x01
	DropEverything PacketLoss = 0xff
)
