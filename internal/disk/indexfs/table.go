package indexfs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"shardwalk/internal/disk/keyspace"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// VerifyTable reads the footer and the properties of the table in file, and then runs verify unless that is
// nil. It closes file. It turns a panic into damage: the footer has no checksum, and Pebble panics if its
// version field names columnar blocks and the properties do not.
func (g *Guard) VerifyTable(ctx context.Context, file vfs.File, verify func(*sstable.Reader) error) (damage, err error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	defer func() {
		if cause := recover(); cause != nil {
			damage, err = fmt.Errorf("%v", cause), readable.Close()
		}
	}()
	options := NewPebbleOptions(g, slog.New(slog.DiscardHandler))
	options.EnsureDefaults()
	table, damage := sstable.NewReader(ctx, readable, options.MakeReaderOptions())
	if damage != nil {
		return damage, readable.Close()
	}
	if verify != nil {
		damage = verify(table)
	}
	return damage, table.Close()
}

// checkTableFooter keeps a damaged table from Pebble, whose panic would end the node again after every restart.
func (g *Guard) checkTableFooter(path string) error {
	file, err := g.openForRead(path)
	if err != nil {
		return err
	}
	// An I/O error has failed the guard by now, so it is not taken for corruption.
	damage, err := g.VerifyTable(context.Background(), file, nil)
	if damage != nil {
		err = fmt.Errorf("%w: %s: %v", keyspace.ErrCorrupt, path, damage)
	}
	return g.recordReadError(err)
}
