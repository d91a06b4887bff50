package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"shardwalk/internal/mirror/storage"
)

const (
	// clockTolerance covers the coarsest timestamps.
	clockTolerance = 2 * time.Second
	// A write call sets the times when it starts. It transfers at most maxWriteBytes, usually above minWriteBytesPerSecond.
	maxWriteBytes          = 2 << 30
	minWriteBytesPerSecond = 4 << 20
)

func hasType(stat *unix.Stat_t, fileType int) bool { return int(stat.Mode)&unix.S_IFMT == fileType }

func getDevice(stat *unix.Stat_t) uint64 {
	return uint64(stat.Dev) //nolint:unconvert // Its type depends on the platform.
}

func getPermissions(stat *unix.Stat_t) fs.FileMode { return fs.FileMode(stat.Mode).Perm() }

func getModifiedMillis(stat *unix.Stat_t) int64 { return time.Unix(stat.Mtim.Unix()).UnixMilli() }

// appendETag describes a version of a file. No program can restore the change time. The modification time reveals
// a write in the very clock tick of Publish, because a copy has the time of its source.
func appendETag(etag []byte, stat *unix.Stat_t) []byte {
	const base = 16
	etag = strconv.AppendUint(etag, stat.Ino, base)
	etag = strconv.AppendInt(append(etag, '.'), stat.Ctim.Nano(), base)
	return strconv.AppendInt(append(etag, '.'), stat.Mtim.Nano(), base)
}

// GetChangeTime takes a regular file of a listing.
func GetChangeTime(file storage.Object) time.Time {
	var inode uint64
	var changeNanos int64
	_, _ = fmt.Sscanf(file.ETag, "%x.%x", &inode, &changeNanos) // appendETag has written it.
	return time.Unix(0, changeNanos)
}

// IsWrittenInPlace reports whether two versions of a name are one file, which has not been truncated in between.
func IsWrittenInPlace(earlier, later storage.Object) bool {
	inode, _, _ := strings.Cut(earlier.ETag, ".")
	return strings.HasPrefix(later.ETag, inode+".") && later.Size >= earlier.Size
}

func describeFile(name string, stat *unix.Stat_t) storage.Info {
	if !hasType(stat, unix.S_IFREG) {
		return storage.Info{Object: storage.Object{Name: name, Size: storage.SizeOfSpecialFile}}
	}
	return storage.Info{
		Object:      storage.Object{Name: name, Size: stat.Size, ETag: string(appendETag(nil, stat)), ModifiedMillis: getModifiedMillis(stat)},
		Permissions: getPermissions(stat),
	}
}

// Stat implements storage.Side. A name that ends in a slash finds only a directory, and any other no directory.
func (d *Directory) Stat(_ context.Context, name string) (info storage.Info, err error) {
	err = d.withParent("stat", name, func(parent int, base string) error {
		var stat unix.Stat_t
		if err := d.system.Stat(parent, base, &stat); err != nil {
			return err
		}
		isExact, err := d.isSpelledExactly(parent, name)
		isDirectory := hasType(&stat, unix.S_IFDIR)
		switch {
		case err != nil:
			return err
		case !isExact || isDirectory != strings.HasSuffix(name, "/"):
			return unix.ENOENT
		case !isDirectory:
			info = describeFile(name, &stat)
			return nil
		}
		info = storage.Info{Object: storage.Object{Name: name}, IsSettled: true}
		hasEntries, err := d.hasEntry(parent, base, name, func(string) bool { return true })
		if hasEntries {
			info.Size = storage.SizeOfParent
		}
		return err
	})
	if errors.Is(err, storage.ErrNotFound) {
		err = cmp.Or(d.checkTop(), err)
	}
	return info, err
}

// FindListed implements storage.Side.
func (d *Directory) FindListed(ctx context.Context, name string) (storage.Object, error) {
	info, err := d.Stat(ctx, name)
	return info.Object, err
}

// GetPartSize implements storage.Side.
func (d *Directory) GetPartSize(context.Context, storage.Object, int) (int64, error) {
	return 0, storage.ErrUnsupported
}

// Open implements storage.Side.
func (d *Directory) Open(ctx context.Context, object storage.Object, offset, length int64) (io.ReadCloser, storage.Info, error) {
	if strings.HasSuffix(object.Name, "/") {
		return io.NopCloser(strings.NewReader("")), storage.Info{Object: object, IsSettled: true}, nil
	}
	reader := &fileReader{ctx: ctx, directory: d, object: object, offset: offset, end: offset + length}
	err := d.withParent("open", object.Name, func(parent int, base string) (err error) {
		// The name may be a FIFO by now.
		reader.descriptor, err = d.system.Open(parent, base, unix.O_RDONLY|unix.O_NONBLOCK, 0)
		return err
	})
	if err != nil {
		return nil, storage.Info{}, err
	}
	var stat unix.Stat_t
	err = reader.checkVersion(&stat)
	if err == nil && d.syncsEachFile { // A comparison may accept this file in place of a copy.
		err = d.wrapError("sync", object.Name, d.system.SyncFile(reader.descriptor))
	}
	if err != nil {
		_ = reader.Close() // It is read-only.
		return nil, storage.Info{}, err
	}
	info := describeFile(object.Name, &stat)
	info.IsSettled = d.settleFile(reader.descriptor, &stat)
	return reader, info, nil
}

// ReadStart fills buffer from the start of a file, whatever its version.
func (d *Directory) ReadStart(name string, buffer []byte) error {
	return d.withParent("read", name, func(parent int, base string) error {
		descriptor, err := d.system.Open(parent, base, unix.O_RDONLY|unix.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		byteCount, err := d.system.ReadAt(descriptor, buffer, 0)
		if err == nil && byteCount < len(buffer) {
			err = io.ErrUnexpectedEOF
		}
		return cmp.Or(err, d.system.Close(descriptor))
	})
}

// settleFile reports whether every write that a read from now on may miss gives the file another ETag. A recent change
// may be a write in progress, for which FlushWrites would wait, or which it cannot detect, as with direct I/O.
func (d *Directory) settleFile(descriptor int, stat *unix.Stat_t) bool {
	writeDuration := time.Duration(min(stat.Size, maxWriteBytes)) * time.Second / minWriteBytesPerSecond
	if time.Since(time.Unix(stat.Ctim.Unix())) <= clockTolerance+writeDuration {
		return false
	} else if !d.isTrusted(descriptor) {
		return d.IsDestination
	}
	return d.system.FlushWrites(descriptor)
}

type fileReader struct {
	ctx       context.Context
	directory *Directory
	object    storage.Object

	// mutex guards the fields below. An HTTP transport may read after Close, when the descriptor names another file.
	mutex       sync.Mutex
	descriptor  int
	offset, end int64
}

func (r *fileReader) checkVersion(stat *unix.Stat_t) error {
	if err := r.directory.system.StatOpen(r.descriptor, stat); err != nil {
		return r.directory.wrapError("stat", r.object.Name, err)
	} else if describeFile(r.object.Name, stat).Object != r.object {
		return storage.ErrChanged
	}
	return nil
}

func (r *fileReader) Read(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.offset == r.end:
		return 0, io.EOF
	case r.descriptor == absent:
		return 0, fs.ErrClosed
	case r.ctx.Err() != nil || len(buffer) == 0:
		return 0, context.Cause(r.ctx)
	}
	byteCount, err := r.directory.system.ReadAt(r.descriptor, buffer[:min(int64(len(buffer)), r.end-r.offset)], r.offset)
	if err != nil {
		return 0, r.directory.wrapError("read", r.object.Name, err)
	}
	if byteCount == 0 || r.offset+int64(byteCount) == r.end {
		if err := r.checkVersion(new(unix.Stat_t)); err != nil {
			return 0, err
		} else if byteCount == 0 {
			return 0, r.directory.wrapError("read", r.object.Name, io.ErrUnexpectedEOF)
		}
	}
	r.offset += int64(byteCount)
	return byteCount, nil
}

func (r *fileReader) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	descriptor := r.descriptor
	r.descriptor = absent
	return r.directory.system.Close(descriptor)
}
