package disk

import (
	"testing"

	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/disk/reservation"
)

func TestReservationInTheBatchThatStartsVoting(t *testing.T) {
	b := &batch{disk: &Disk{options: new(HostOptions)}, view: view{state: &protocolState{ReservationCeiling: 100}}}
	var prior reservation.PriorActivity
	b.applyMutation(&mutation{apply: func(b *batch) error { b.isVoting = true; return nil }})
	b.applyMutation(&mutation{apply: func(b *batch) error {
		prior = b.reservePrepared(&diskapi.PrepareRequest{Key: "key", Proposal: diskapi.Proposal{RequestID: 1}})
		return nil
	}})
	requireEqual(t, "highest counter", prior.Highest, 100)
}
