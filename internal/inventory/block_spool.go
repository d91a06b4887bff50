package inventory

import (
	"errors"
	"fmt"
	"io"

	"github.com/tinylib/msgp/msgp"

	"shardwalk/internal/block"
	"shardwalk/internal/system/spool"
)

// A blockSpool above unmeasuredSpoolBytes lasts while TMPDIR has as much free space as the spool takes, because the output,
// the changes and other jobs may need that space, and need it more.
const unmeasuredSpoolBytes = 4 << 20

// hasSpoolSpace reports whether a blockSpool may have size bytes.
func hasSpoolSpace(size int64, getFreeBytes func() int64) bool {
	return size <= unmeasuredSpoolBytes || size <= getFreeBytes()
}

// blockSpool holds the blocks that a pass has delivered, in their compact form.
type blockSpool struct {
	file   spool.File
	buffer []byte
	// err is the first failure of a write. The spool is then empty, and the pass continues without it.
	err error
}

func (s *blockSpool) appendBlock(start, end string, compact []byte) {
	if s.err != nil {
		return
	}
	s.buffer = msgp.AppendBytes(msgp.AppendString(msgp.AppendString(s.buffer[:0], start), end), compact)
	if size := s.file.Size() + int64(len(s.buffer)); !hasSpoolSpace(size, spool.GetFreeBytes) {
		s.err = fmt.Errorf("its blocks took %d bytes, over half of the space that TMPDIR had for them", size)
	} else {
		_, s.err = s.file.Write(s.buffer)
	}
	if s.err != nil {
		s.file.Close()
	}
}

func (s *blockSpool) newReader() *blockReader {
	return &blockReader{input: msgp.NewReaderSize(s.file.NewReader(), spoolReadBytes)}
}

func (s *blockSpool) visitBlocks(visit func(*block.Block) error) error {
	for reader := s.newReader(); ; {
		if isAtEnd, err := reader.readBlock(); isAtEnd || err != nil {
			return err
		}
		objects, err := reader.decodeBlock()
		if err != nil {
			return err
		}
		if err := visit(objects); err != nil {
			return err
		}
	}
}

// blockReader reads the blocks of a blockSpool in order.
type blockReader struct {
	input *msgp.Reader
	// start, end and compact are those of the last block that was read.
	start, end string
	compact    []byte
	decoder    block.Decoder
}

func (r *blockReader) readBlock() (isAtEnd bool, err error) {
	if _, err := r.input.NextType(); errors.Is(err, io.EOF) {
		return true, nil
	}
	var errs [3]error
	r.start, errs[0] = r.input.ReadString()
	r.end, errs[1] = r.input.ReadString()
	r.compact, errs[2] = r.input.ReadBytes(r.compact)
	return false, errors.Join(errs[:]...)
}

// decodeBlock returns a block that is valid until the next call.
func (r *blockReader) decodeBlock() (*block.Block, error) {
	return r.decoder.Decode(r.start, r.end, r.compact)
}

// ListedCursor finds the entries that a scan has read, before its filter. It decodes only the blocks that have a requested key.
type ListedCursor struct {
	blocks *blockReader
	// objects is nil until the reader's block is decoded.
	objects  *block.Block
	iterator block.Iterator
	entry    Entry
}

// FindEntry returns nil if the scan lacked key. The keys of its calls must ascend. The entry is valid until the next call.
func (c *ListedCursor) FindEntry(key []byte) (_ *Entry, err error) {
	for c.blocks.end <= string(key) {
		c.objects = nil
		if isAtEnd, err := c.blocks.readBlock(); isAtEnd || err != nil {
			return nil, err
		}
	}
	if c.objects == nil {
		if c.objects, err = c.blocks.decodeBlock(); err != nil {
			return nil, err
		}
	}
	if name := string(key); !c.iterator.Seek(c.objects, name) || string(c.iterator.Name) != name {
		return nil, nil
	}
	c.entry.setFromBlock(&c.iterator)
	return &c.entry, nil
}
