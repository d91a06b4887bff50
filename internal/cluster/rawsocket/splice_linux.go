package rawsocket

import (
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"shardwalk/internal/system/sendmemory"
)

const (
	// pipeBytes holds a page of typical keys.
	pipeBytes = 512 << 10
	// minSplicedBytes is the size below which a copy is cheaper.
	minSplicedBytes = 16 << 10
)

// pipe passes references to pages from vmsplice to splice.
type pipe struct {
	readDescriptor, writeDescriptor int
	// copies replaces writes to the pipe, for each of which the kernel would allocate and zero a page.
	copies sendmemory.CopyBuffer
}

// idlePipes are empty. A pipe is in use only during system calls that do not block.
var idlePipes = make(chan *pipe, min(runtime.NumCPU(), 32))

func canSplice(buffer []byte) bool {
	return len(buffer) >= minSplicedBytes && sendmemory.Contains(buffer)
}

func acquirePipe() (*pipe, error) {
	select {
	case idle := <-idlePipes:
		return idle, nil
	default:
	}
	var descriptors [2]int
	err := unix.Pipe2(descriptors[:], unix.O_CLOEXEC|unix.O_NONBLOCK)
	if err == nil {
		_, _ = unix.FcntlInt(uintptr(descriptors[1]), unix.F_SETPIPE_SZ, pipeBytes) // A smaller pipe leaves more to the ordinary write.
	}
	return &pipe{readDescriptor: descriptors[0], writeDescriptor: descriptors[1]}, err
}

// release closes a pipe that is not empty, so that its content cannot reach another connection.
func (p *pipe) release(isEmpty bool) {
	if isEmpty {
		select {
		case idlePipes <- p:
			return
		default:
		}
	}
	_, _ = unix.Close(p.readDescriptor), unix.Close(p.writeDescriptor) // Both descriptors are released even after an error.
	p.copies.Free()
}

// addBuffers adds a prefix of buffers, and returns its size. It copies the buffers that may change later.
func (p *pipe) addBuffers(buffers [][]byte) int {
	var vectors [maxVectorCount]unix.Iovec
	var isCopied [maxVectorCount]bool
	count, copiedSize := 0, 0
	for _, buffer := range buffers[:min(len(buffers), maxVectorCount)] {
		if isCopied[count] = !canSplice(buffer); isCopied[count] {
			if len(buffer) > minSplicedBytes || copiedSize+len(buffer) > sendmemory.CopyBufferBytes {
				break
			}
			copiedSize += len(buffer)
		}
		count++
	}
	if count == 0 || !p.copies.Reserve(copiedSize) {
		return 0
	}
	for index, buffer := range buffers[:count] {
		if isCopied[index] {
			buffer = p.copies.AppendCopy(buffer)
		}
		vectors[index].Base = &buffer[0]
		vectors[index].SetLen(len(buffer))
	}
	size, _, errno := syscall.RawSyscall6(unix.SYS_VMSPLICE, uintptr(p.writeDescriptor), uintptr(unsafe.Pointer(&vectors)), uintptr(count), unix.SPLICE_F_NONBLOCK, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(size)
}

// spliceBuffers is writeBuffers without a copy of the buffers from sendmemory.
func spliceBuffers(descriptor uintptr, buffers [][]byte) (size int) {
	acquired, err := acquirePipe()
	if err != nil {
		return 0
	}
	pipedSize := acquired.addBuffers(buffers)
	sentSize, _, errno := syscall.RawSyscall6(unix.SYS_SPLICE, uintptr(acquired.readDescriptor), 0, descriptor, 0, uintptr(pipedSize), unix.SPLICE_F_NONBLOCK)
	if errno == 0 {
		size = int(sentSize)
	}
	acquired.release(size == pipedSize)
	return size
}
