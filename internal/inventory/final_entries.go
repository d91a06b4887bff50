package inventory

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"

	"shardwalk/internal/record"
	"shardwalk/internal/system/spool"
)

// finalRunEntries is the length of the runs in which entries are delivered after their pass.
const finalRunEntries = 1000

// scanFinalEntries is scanRuns with the changes of an exact pass applied. Any entry can change until the pass ends, so
// all are spooled until then, unless the pass cannot become exact.
func scanFinalEntries[Value any](ctx context.Context, source *Source, startAfter string, convertRun runConverter[Value], consume func(convertedRun[Value]) error) error {
	var entries entrySpool
	defer entries.file.Close()
	deliverBatch := func(batch *entryBatch) error {
		defer batch.release()
		if batch.entryCount == 0 {
			return nil
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		return consume(convertRun(batch.visitEntries))
	}
	source.TracksChanges = true
	err := scanRuns(ctx, source, startAfter, newRunConverter(&source.Filter, copyEntries), func(run convertedRun[*entryBatch]) error {
		if !source.isWatched {
			return deliverBatch(run.value)
		}
		defer run.value.release()
		return entries.appendBatch(run.value)
	})
	if err != nil {
		return err
	}
	pending := new(entryBatch)
	err = entries.visitWithChanges(source.end, func(entry *Entry) error {
		if pending.appendEntry(entry); pending.entryCount < finalRunEntries {
			return nil
		}
		batch := pending
		pending = new(entryBatch)
		return deliverBatch(batch)
	})
	if err != nil {
		return err
	}
	return deliverBatch(pending)
}

// entrySpool holds ascending entries, as batches that follow their length. A key is stored without
// the prefix that it shares with the previous one.
type entrySpool struct {
	file                spool.File
	previousKey, buffer []byte
}

const batchLengthBytes = 4

func (s *entrySpool) appendBatch(batch *entryBatch) error {
	buffer, previousKey := binary.LittleEndian.AppendUint32(s.buffer[:0], 0), s.previousKey
	for entry := range batch.visitEntries {
		sharedLength := record.CountSharedBytes(previousKey, entry.Key)
		for _, number := range [...]int64{int64(sharedLength), int64(len(entry.Key) - sharedLength), int64(len(entry.ETag)), entry.Size, entry.ModifiedMillis} {
			buffer = binary.AppendUvarint(buffer, uint64(number))
		}
		buffer, previousKey = append(append(buffer, entry.Key[sharedLength:]...), entry.ETag...), entry.Key
	}
	binary.LittleEndian.PutUint32(buffer, uint32(len(buffer)-batchLengthBytes))
	s.buffer, s.previousKey = buffer, append(s.previousKey[:0], previousKey...)
	_, err := s.file.Write(buffer)
	return err
}

func (s *entrySpool) visitEntries(visit func(*Entry) error) error {
	var entry Entry
	var buffer []byte
	for input := bufio.NewReaderSize(s.file.NewReader(), spoolReadBytes); ; {
		var length uint32
		if err := binary.Read(input, binary.LittleEndian, &length); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		buffer = append(buffer[:0], make([]byte, length)...)
		if _, err := io.ReadFull(input, buffer); err != nil {
			return err
		}
		for remainder := buffer; len(remainder) > 0; {
			var numbers [5]uint64
			for index := range numbers {
				number, byteCount := binary.Uvarint(remainder)
				numbers[index], remainder = number, remainder[byteCount:]
			}
			keyEnd, etagEnd := numbers[1], numbers[1]+numbers[2]
			entry = Entry{append(entry.Key[:numbers[0]], remainder[:keyEnd]...), remainder[keyEnd:etagEnd], int64(numbers[3]), int64(numbers[4])}
			if err := visit(&entry); err != nil {
				return err
			}
			remainder = remainder[etagEnd:]
		}
	}
}

// visitWithChanges merges the entries with the changes of end, in key order.
func (s *entrySpool) visitWithChanges(end *PassEnd, visit func(*Entry) error) error {
	changes := nameChanges{reader: newChangeReader(end.changes.NewReader())}
	// applyChange visits the object that the current change leaves, if any. listed is nil if the scan lacks the key.
	applyChange := func(listed *Entry) error {
		final := listed
		switch changes.change.State {
		case KeyPresent:
			final = &changes.change.Entry
		case KeyAbsent:
			final = nil
		}
		if final != nil {
			if err := visit(final); err != nil {
				return err
			}
		}
		return changes.readNext()
	}
	if err := changes.readNext(); err != nil {
		return err
	}
	err := s.visitEntries(func(entry *Entry) error {
		for changes.change != nil && bytes.Compare(changes.change.Key, entry.Key) < 0 {
			if err := applyChange(nil); err != nil {
				return err
			}
		}
		if changes.change != nil && bytes.Equal(changes.change.Key, entry.Key) {
			return applyChange(entry)
		}
		return visit(entry)
	})
	for err == nil && changes.change != nil {
		err = applyChange(nil)
	}
	return err
}
