package disk

import (
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/diskapi"
)

// ReadPayload is diskapi.ReadPayload for one of the node's disks.
func (h *Host) ReadPayload(request *diskapi.ReadPayloadRequest) (*diskapi.Payload, error) {
	return readLocalDisk(h, request.Disk, request, (*Disk).readPayload)
}

// ReadSegment is diskapi.ReadSegment for one of the node's disks. It does not delay the deletion of moved files.
func (h *Host) ReadSegment(request *diskapi.ReadSegmentRequest) (*diskapi.ReadSegmentReply, error) {
	return readLocalDisk(h, request.Disk, request, (*Disk).readSegment)
}

func readLocalDisk[Request, Reply any](h *Host, id layout.DiskID, request *Request, read func(*Disk, *Request) (*Reply, error)) (*Reply, error) {
	d, err := h.GetDisk(id)
	if err == nil {
		err = d.acquire()
	}
	if err != nil {
		return nil, err
	}
	defer d.release()
	return read(d, request)
}
