package admin

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/store/accesskey"
)

// DiskOperation is the last segment of a request's path.
type DiskOperation string

// The disk operations.
const (
	ScrubDisk   DiskOperation = "scrub"
	ReplaceDisk DiskOperation = "replace"
	RetireDisk  DiskOperation = "retire"
)

// DiskResult is the outcome of an operation on one disk.
type DiskResult struct {
	Node  string `json:"node"`
	Path  string `json:"path"`
	Error string `json:"error,omitempty"`

	id layout.DiskID
}

func (h *Handler) addKey(ctx context.Context, query url.Values) (any, error) {
	key, err := h.options.Keys.AddKey(ctx, accesskey.Grant{
		Description: query.Get("description"), IsAdmin: query.Get("admin") == "true",
		ReadOnlyScopes: query["read-only"], ReadWriteScopes: query["read-write"], DeniesDelete: query.Get("no-delete") == "true",
		ManagesVersions: query.Get("manage-versions") == "true",
	})
	if err == nil {
		h.options.Logger.Info("access key added", "id", key.ID, "grant", key.Grant)
	}
	return key, err
}

func (h *Handler) rotateKey(ctx context.Context, query url.Values) (any, error) {
	key, err := h.options.Keys.RotateKey(ctx, query.Get("id"))
	if err == nil {
		h.options.Logger.Info("access key rotated", "id", key.ID)
		callAllNodes(ctx, h, readKeysMethod, struct{}{})
	}
	return key, err
}

func (h *Handler) revokeKey(ctx context.Context, query url.Values) (any, error) {
	err := h.options.Keys.RevokeKey(ctx, query.Get("id"))
	if err == nil {
		h.options.Logger.Info("access key revoked", "id", query.Get("id"))
		callAllNodes(ctx, h, readKeysMethod, struct{}{})
	}
	return struct{}{}, err
}

// selectDisks returns the disk that "node" and "disk" name, all disks of "node", or all disks of the cluster.
func (h *Handler) selectDisks(query url.Values) ([]DiskResult, error) {
	var nodeName, path string
	if query.Has("node") || query.Has("disk") {
		index, err := h.options.Cluster.FindNode(query.Get("node"))
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errInvalid, err)
		}
		member := h.options.Cluster.GetNode(index)
		if nodeName = member.Name; query.Has("disk") {
			if path = filepath.Clean(query.Get("disk")); !slices.Contains(member.Disks, path) {
				return nil, fmt.Errorf("%w: node %s has no disk %q; its disks are %q", errInvalid, nodeName, path, member.Disks)
			}
		}
	}
	// The status, unlike the cluster file, knows which disk a directory holds after a swap.
	var disks []DiskResult
	for _, set := range h.gatherStatus().Sets {
		for _, disk := range set.Disks {
			if (nodeName == "" || disk.Node == nodeName) && (path == "" || disk.Path == path) {
				disks = append(disks, DiskResult{Node: disk.Node, Path: disk.Path, id: layout.DiskID{Set: disk.Set, Index: disk.Index}})
			}
		}
	}
	if len(disks) == 0 {
		return nil, fmt.Errorf("%w: the selection matches %d disks of node %s", errInvalid, len(disks), nodeName)
	}
	return disks, nil
}

// runOnDisks applies run to each selected disk, and reports each outcome.
func (h *Handler) runOnDisks(query url.Values, run func(layout.DiskID) error) (any, error) {
	disks, err := h.selectDisks(query)
	if err != nil {
		return nil, err
	}
	runInTurnBySet(disks, run)
	return disks, nil
}

// runInTurnBySet stores each error of run in disks. Two concurrent retirements in one set would void each other.
func runInTurnBySet(disks []DiskResult, run func(layout.DiskID) error) {
	bySet := map[layout.SetIndex][]*DiskResult{}
	for index, disk := range disks {
		bySet[disk.id.Set] = append(bySet[disk.id.Set], &disks[index])
	}
	sets := slices.Collect(maps.Values(bySet))
	callEach(len(sets), func(index int) error {
		for _, disk := range sets[index] {
			if err := run(disk.id); err != nil {
				disk.Error = err.Error()
			}
		}
		return nil
	})
}

func (h *Handler) callDiskOwner(ctx context.Context, method rpc.Method[diskMessage, emptyMessage], disk layout.DiskID) error {
	_, err := method.Call(ctx, h.options.Transport, h.options.Cluster.Layout.GetNode(disk), &diskMessage{Value: disk})
	return err
}

func (h *Handler) startScrub(ctx context.Context, query url.Values) (any, error) {
	return h.runOnDisks(query, func(disk layout.DiskID) error { return h.callDiskOwner(ctx, scrubMethod, disk) })
}

func (h *Handler) replaceDisk(ctx context.Context, query url.Values) (any, error) {
	if !query.Has("disk") {
		return nil, fmt.Errorf("%w: name one node and one of its disks", errInvalid)
	}
	return h.runOnDisks(query, func(disk layout.DiskID) error { return h.callDiskOwner(ctx, replaceMethod, disk) })
}

func (h *Handler) retireDisk(ctx context.Context, query url.Values) (any, error) {
	if !query.Has("node") {
		return nil, fmt.Errorf("%w: name a node", errInvalid)
	}
	return h.runOnDisks(query, func(disk layout.DiskID) error { return h.options.Heal.RetireDisk(ctx, disk) })
}

func parseIndex(parameterName, text string, count int) (int, error) {
	index, err := strconv.Atoi(text)
	if err != nil || index < 0 || index >= count {
		return 0, fmt.Errorf("%s is %q, expected an index from 0 to %d", parameterName, text, count-1)
	}
	return index, nil
}
