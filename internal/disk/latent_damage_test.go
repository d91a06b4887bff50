package disk

import (
	"context"
	"strings"
	"testing"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/disk/drive"
	"shardwalk/internal/disk/identity"
	"shardwalk/internal/disk/indexfs"
	"shardwalk/internal/disk/keyspace"
	"shardwalk/internal/record"
	"shardwalk/internal/testkit/damagefs"
)

// Otherwise the damage shows only at the next start, which the set may be unable to afford.
func TestScrubFindsADamagedManifest(t *testing.T) {
	f, memory := startVotingFixture(t)
	verifyIndex := func() string {
		damage, err := f.host.VerifyIndex(t.Context(), layout.DiskID{}, func(context.Context, int) error { return nil })
		f.requireSuccess(err)
		return damage
	}
	f.countKeys(keyspace.Record)
	requireEqual(t, "damage of an intact index", verifyIndex(), "")
	names, err := memory.List("/disk/" + identity.IndexDirectory)
	f.requireSuccess(err)
	for _, name := range names {
		if strings.HasPrefix(name, indexfs.ManifestPrefix) {
			f.requireSuccess(damagefs.New(memory).Apply(damagefs.FlipBit, "/disk/"+identity.IndexDirectory+"/"+name, 10, 1))
		}
	}
	if damage := verifyIndex(); !strings.Contains(damage, indexfs.ManifestPrefix) {
		t.Fatalf("expected damage in the MANIFEST, actual %q", damage)
	}
}

// Version 2 kept no copy of the last sector, all of which a torn append can destroy.
func TestUpgradeDoesNotAppendToAPayloadFileOfVersion2(t *testing.T) {
	options, memory := loadReleaseDisk(t, "0.2.0", 2)
	f := &hostFixture{TB: t, options: options}
	f.options.FS = memory
	contents := map[string]string{}
	for _, path := range f.listIndexFiles(".dat") {
		contents[path] = string(f.readFile(path))
		requireEqual(t, path+" ends inside a sector", len(contents[path])%drive.SectorSize != 0, true)
	}
	requireEqual(t, "payload file count", len(contents), 1)
	f.openHost()
	defer f.closeHost()
	f.startVoting()
	f.requireStored(f.write("new", record.KindObject, 1<<62))
	f.countKeys(keyspace.Record)
	for path, expected := range contents {
		requireEqual(t, "size of "+path, len(f.readFile(path)), len(expected))
	}
}
