package directory

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"shardwalk/internal/mirror/storage"
)

const (
	stagingName     = "staging"
	stageCount      = 8
	copyBufferBytes = 256 << 10
)

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferBytes]byte) }}

// Prepare discards what an earlier sync has staged, and allows writes. own is from OpenOwn, and the caller holds its lock.
func (d *Directory) Prepare(own *os.Root) error {
	// Earlier releases created a readable directory. Its set-group-ID bit gives the files their group.
	if info, err := own.Stat("."); err != nil {
		return err
	} else if info.Mode().Perm()&^privateMode != 0 {
		if err := own.Chmod(".", info.Mode()&^(fs.ModePerm&^privateMode)); err != nil && !isRefusedAttribute(err) {
			return err
		}
	}
	if err := cmp.Or(own.RemoveAll(stagingName), own.Mkdir(stagingName, privateMode)); err != nil {
		return err
	}
	d.syncsEachFile, d.keepsMarkers = !d.system.IsLocal(d.top), d.accessSupportAttribute(true)
	for index := range stageCount {
		stage, err := d.makePath(OwnName + "/" + stagingName + "/" + strconv.Itoa(index) + "/")
		if err != nil {
			return err
		}
		d.stages = append(d.stages, stage)
	}
	if d.Peer != nil {
		if err := d.system.MakeDirectory(d.top, d.getOwnProbePath(), privateMode); err != nil {
			return d.wrapError("create", d.getOwnProbePath(), err)
		}
	}
	const probeName = "probe-\u00e9"
	if err := d.system.MakeDirectory(d.stages[0], probeName, 0o777); err != nil && !errors.Is(err, unix.EILSEQ) && !errors.Is(err, unix.EINVAL) {
		return d.wrapError("create", OwnName+"/"+stagingName, err)
	}
	for _, spelling := range []string{"PROBE-\u00e9", "probe-e\u0301"} {
		d.foldsNames = d.foldsNames || d.system.Stat(d.stages[0], spelling, new(unix.Stat_t)) == nil
	}
	return nil
}

// IsStagingName takes a name that is relative to OwnName.
func IsStagingName(name string) bool { return strings.HasPrefix(name, stagingName+"/") }

// RemoveStaging ends the writes.
func (d *Directory) RemoveStaging(own *os.Root) {
	_ = own.RemoveAll(stagingName) // The next Prepare repeats it.
}

func (d *Directory) locateStaged(id uint64) (stage int, base string) {
	return d.stages[id%stageCount], strconv.FormatUint(id, 10)
}

func (d *Directory) removeStaged(id uint64) {
	stage, base := d.locateStaged(id)
	_ = d.system.Unlink(stage, base, 0) // RemoveStaging repeats it.
}

// stagedFile implements storage.Upload.
type stagedFile struct {
	directory  *Directory
	source     storage.Object
	id         uint64
	descriptor int
	// writeMutex orders the writes, which the kernel also does, but there the waiting threads spin.
	writeMutex sync.Mutex
}

// BeginUpload implements storage.Destination.
func (d *Directory) BeginUpload(_ context.Context, source storage.Info) (_ storage.Upload, err error) {
	file := &stagedFile{directory: d, source: source.Object, id: d.stagedCount.Add(1)}
	stage, base := d.locateStaged(file.id)
	mode := source.Permissions
	if d.Peer == nil {
		mode = 0o666
	}
	if file.descriptor, err = d.system.Open(stage, base, unix.O_RDWR|unix.O_CREAT|unix.O_EXCL, uint32(mode)); err != nil {
		return nil, d.wrapError("create", source.Name, err)
	}
	return file, nil
}

// Put implements storage.Destination.
func (d *Directory) Put(ctx context.Context, source storage.Info, body storage.Body) (written storage.Written, err error) {
	if strings.HasSuffix(source.Name, "/") {
		return storage.Written{Object: storage.Object{Name: source.Name, ETag: source.ETag}}, nil
	}
	file, err := d.BeginUpload(ctx, source)
	if err != nil {
		return written, err
	}
	if _, err = file.WritePart(ctx, storage.Part{Size: body.Size}, body); err == nil {
		written, err = file.Complete(ctx)
	}
	if err != nil {
		file.Abort(ctx)
	}
	return written, err
}

func (f *stagedFile) WritePart(_ context.Context, part storage.Part, body storage.Body) (*storage.Digest, error) {
	if body.Reader == nil {
		_, err := f.WriteAt(body.Data, part.Offset)
		return nil, err
	}
	buffer := copyBuffers.Get().(*[copyBufferBytes]byte)
	defer copyBuffers.Put(buffer)
	byteCount, err := io.CopyBuffer(io.NewOffsetWriter(f, part.Offset), body.Reader, buffer[:])
	if err == nil && byteCount != part.Size {
		err = f.directory.wrapError("write", f.source.Name, io.ErrUnexpectedEOF)
	}
	return nil, err
}

func (f *stagedFile) WriteAt(data []byte, offset int64) (total int, err error) {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	for total < len(data) && err == nil {
		var byteCount int
		byteCount, err = f.directory.system.WriteAt(f.descriptor, data[total:], offset+int64(total))
		total += byteCount
	}
	return total, f.directory.wrapError("write", f.source.Name, err)
}

func (f *stagedFile) ReadAt(buffer []byte, offset int64) (total int, err error) {
	for total < len(buffer) && err == nil {
		var byteCount int
		if byteCount, err = f.directory.system.ReadAt(f.descriptor, buffer[total:], offset+int64(total)); byteCount == 0 {
			err = cmp.Or(err, io.ErrUnexpectedEOF)
		}
		total += byteCount
	}
	return total, f.directory.wrapError("read", f.source.Name, err)
}

func (f *stagedFile) closeDescriptor() error {
	descriptor := f.descriptor
	if f.descriptor = absent; descriptor == absent {
		return nil
	}
	return f.directory.system.Close(descriptor)
}

// Complete gives the file the time of its source.
func (f *stagedFile) Complete(context.Context) (storage.Written, error) {
	d := f.directory
	if d.syncsEachFile {
		if err := d.system.SyncFile(f.descriptor); err != nil {
			return storage.Written{}, d.wrapError("sync", f.source.Name, err)
		}
	}
	if err := f.closeDescriptor(); err != nil {
		return storage.Written{}, d.wrapError("write", f.source.Name, err)
	}
	modifiedTime := time.UnixMilli(f.source.ModifiedMillis)
	if modifiedTime.IsZero() { // The store has sent none.
		modifiedTime = time.Unix(0, 0)
	}
	modified, err := unix.TimeToTimespec(modifiedTime)
	if stage, base := d.locateStaged(f.id); err == nil {
		err = d.system.SetTime(stage, base, modified)
	}
	if err != nil && !isRefusedAttribute(err) {
		return storage.Written{}, d.wrapError("set the time of", f.source.Name, err)
	}
	return storage.Written{Object: storage.Object{Name: f.source.Name, Size: f.source.Size}, StagedID: f.id}, nil
}

// isRefusedAttribute reports whether the file system keeps no times or modes for this user, as some network mounts do.
func isRefusedAttribute(err error) bool {
	return errors.Is(err, unix.EPERM) || errors.Is(err, errors.ErrUnsupported)
}

func (f *stagedFile) Abort(context.Context) {
	_ = f.closeDescriptor() // The content is discarded.
	f.directory.removeStaged(f.id)
}
