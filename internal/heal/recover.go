package heal

import (
	"shardwalk/internal/diskapi"
)

func (k *keeper) receiveRecovery(request *diskapi.RecoverRequest) (*diskapi.EmptyReply, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.recoveryBootID, k.survivors = request.BootID, request.Survivors&k.client.layout.AllDisks()
	return &diskapi.EmptyReply{}, nil
}
