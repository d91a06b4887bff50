package directory

import (
	"bytes"
	"cmp"
	"context"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"shardwalk/internal/inventory"
	"shardwalk/internal/mirror/sorted"
	"shardwalk/internal/mirror/storage"
)

const (
	statBatchSize = 256
	// statWindow batches may be ahead of the visitor. It also bounds the open directories, beyond those of one path.
	statWindow = 128
	// minStatWorkers keep a drive busy when the inodes are not cached.
	minStatWorkers = 8
)

// statBatch is consecutive entries of one directory.
type statBatch struct {
	// parent is open until a later batch closes it.
	parent     int
	parentName string
	// parentDevice is zero if it is unknown.
	parentDevice uint64
	bases        []string
	// entries are set once isDone is closed. Their keys and ETags are in one allocation.
	entries []inventory.Entry
	isDone  chan struct{}
	// finishedParent is closed after this batch.
	finishedParent *os.File
}

// walk lists a tree in the byte order of its names. One goroutine reads directories, and several stat their files.
type walk struct {
	*listing
	// ordered receives every batch, and unstatted those with bases.
	ordered, unstatted chan *statBatch
	// localDevices caches IsLocal for the goroutine that reads directories.
	localDevices map[uint64]bool
	// reportsPlainDirectories is set if a directory that is no marker can become one.
	reportsPlainDirectories bool
}

// listing is exact if no directory changed between its start and the end of that directory's walk. It then has the names at its start.
type listing struct {
	*Directory
	startTime time.Time
	isExact   atomic.Bool
	// tracksChanges makes the visitor's goroutine sum the change times of the directories in timeHash.
	tracksChanges bool
	timeHash      uint64
}

// NewListing implements storage.Side.
func (d *Directory) NewListing(tracksChanges bool) storage.Listing {
	created := &listing{Directory: d, startTime: time.Now(), tracksChanges: tracksChanges}
	created.isExact.Store(tracksChanges)
	return created
}

func (*listing) GetPrefix() string { return "" }

func (l *listing) GetEnd() storage.ListingEnd {
	return storage.ListingEnd{IsExact: l.isExact.Load(), DirectoryTimeHash: l.timeHash, Changes: func(func(*inventory.KeyChange, error) bool) {}, Close: func() {}}
}

// checkUnchanged takes a directory whose entries have been read, and whose files and subdirectories have been looked up.
func (l *listing) checkUnchanged(directory *os.File) {
	if directory == nil || !l.tracksChanges {
		return
	}
	var stat unix.Stat_t
	descriptor := int(directory.Fd())
	if l.system.StatOpen(descriptor, &stat) != nil || l.startTime.Sub(time.Unix(stat.Ctim.Unix())) <= clockTolerance || l.isExact.Load() && !l.system.IsLocal(descriptor) {
		l.isExact.Store(false)
	}
	l.timeHash += xxh3.HashStringSeed(directory.Name(), uint64(stat.Ctim.Nano()))
}

func (l *listing) VisitEntries(ctx context.Context, visit func(*inventory.Entry) error) error {
	if !l.Exists() {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w := walk{l, make(chan *statBatch, statWindow), make(chan *statBatch, statWindow), map[uint64]bool{}, l.keepsMarkers || !l.isWritable() && l.accessSupportAttribute(false)}
	var workers sync.WaitGroup
	defer workers.Wait()
	for range max(minStatWorkers, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for batch := range w.unstatted {
				w.statEntries(batch)
			}
		})
	}
	var walkErr, visitErr error
	workers.Go(func() {
		walkErr = w.walkDirectory(ctx, w.top, ".", "")
		close(w.unstatted)
		close(w.ordered)
	})
	for batch := range w.ordered {
		if batch.isDone != nil {
			<-batch.isDone
		}
		for index := 0; index < len(batch.entries) && visitErr == nil; index++ {
			if visitErr = visit(&batch.entries[index]); visitErr != nil {
				cancel()
			}
		}
		l.checkUnchanged(batch.finishedParent)
		_ = batch.finishedParent.Close() // Close accepts nil.
	}
	return cmp.Or(visitErr, walkErr)
}

func (w *walk) emitEntry(name string, size int64, etag string) {
	w.ordered <- &statBatch{entries: []inventory.Entry{{Key: []byte(name), Size: size, ETag: []byte(etag)}}}
}

// walkDirectory lists the directory base in parent, and then its entries. name is empty for the top.
func (w *walk) walkDirectory(ctx context.Context, parent int, base, name string) error {
	// With a slash after each directory, the byte order of the entries is that of the whole names.
	var children sorted.Table
	defer children.Close()
	var key []byte
	var tableErr error
	size, hasOwnName := int64(0), false
	file, err := w.visitEntries(parent, base, name, func(entry os.DirEntry) bool {
		if key, size = append(key[:0], entry.Name()...), storage.SizeOfParent; entry.IsDir() {
			key = append(key, '/')
		}
		isOwnName := entry.Name() == OwnName
		if hasOwnName = hasOwnName || isOwnName; (name != "" || !isOwnName) && !strings.HasPrefix(entry.Name(), w.probeName) {
			tableErr = children.Put(key, nil)
		}
		return tableErr == nil && ctx.Err() == nil
	})
	switch {
	case err != nil && name == "":
		return w.wrapError("list", name, err)
	case isMissing(err): // It was moved or deleted.
		return nil
	case err != nil:
		w.emitEntry(name, storage.SizeOfUnreadable, w.wrapError("list", name, err).Error())
		return nil
	case name != "":
		etag := w.getDirectoryETag(int(file.Fd()))
		if etag == storage.ETagOfMarker {
			size = 0
		} else if !w.reportsPlainDirectories {
			etag = ""
		}
		w.emitEntry(name, size, etag)
	}
	defer func() { w.ordered <- &statBatch{finishedParent: file} }()
	if err := cmp.Or(tableErr, context.Cause(ctx), w.checkNotPeer(int(file.Fd()), name, hasOwnName)); err != nil {
		return err
	}
	return w.walkChildren(ctx, int(file.Fd()), name, children.Iterate())
}

func (w *walk) walkChildren(ctx context.Context, descriptor int, name string, children sorted.Iterator) error {
	var bases []string
	device := w.recordDirectoryTrust(descriptor, name)
	emitFiles := func() {
		if len(bases) > 0 {
			batch := &statBatch{parent: descriptor, parentName: name, parentDevice: device, bases: bases, isDone: make(chan struct{})}
			w.unstatted <- batch
			w.ordered <- batch
			bases = nil
		}
	}
	defer emitFiles()
	return sorted.Visit(children, func(key, _ []byte) error {
		base, isDirectory := bytes.CutSuffix(key, []byte("/"))
		if !isDirectory {
			if bases = append(bases, string(base)); len(bases) < statBatchSize {
				return nil
			}
		}
		if emitFiles(); !isDirectory || w.SkipsTree != nil && w.SkipsTree(append([]byte(name), key...)) {
			return context.Cause(ctx)
		}
		return w.walkDirectory(ctx, descriptor, string(base), name+string(key))
	})
}

func (w *walk) statEntries(batch *statBatch) {
	const typicalETagBytes = 48
	defer close(batch.isDone)
	batch.entries = make([]inventory.Entry, 0, len(batch.bases))
	text := make([]byte, 0, len(batch.bases)*(len(batch.parentName)+len(batch.bases[0])+typicalETagBytes))
	var stat unix.Stat_t
	for _, base := range batch.bases {
		keyStart := len(text)
		text = append(append(text, batch.parentName...), base...)
		keyEnd, entry := len(text), inventory.Entry{Size: storage.SizeOfSpecialFile}
		switch err := w.system.Stat(batch.parent, base, &stat); {
		case isMissing(err) || err == nil && hasType(&stat, unix.S_IFDIR): // It was moved, deleted or replaced.
			continue
		case err != nil:
			entry.Size, text = storage.SizeOfUnreadable, append(text, w.wrapError("stat", batch.parentName+base, err).Error()...)
		case hasType(&stat, unix.S_IFREG):
			entry.Size, entry.ModifiedMillis, text = stat.Size, getModifiedMillis(&stat), appendETag(text, &stat)
			if device := getDevice(&stat); device != batch.parentDevice {
				w.recordFileTrust(batch, base, device)
			}
		case hasType(&stat, unix.S_IFLNK):
			// A final slash follows the link. A target that cannot be examined may be a directory.
			if err := w.system.Stat(batch.parent, base+"/", &stat); !isMissing(err) {
				entry.Size = storage.SizeOfDirectoryLink
			}
		}
		entry.Key, entry.ETag = text[keyStart:keyEnd], text[keyEnd:]
		batch.entries = append(batch.entries, entry)
	}
}
