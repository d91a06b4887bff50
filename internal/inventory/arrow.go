package inventory

import (
	"context"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
)

const (
	// arrowBatchRows or arrowBatchTextBytes end a record batch. A consumer in Python has a fixed cost for each.
	arrowBatchRows      = 32 << 10
	arrowBatchTextBytes = 4 << 20
	// arrowStreamMarker starts every message of an Arrow IPC stream.
	arrowStreamMarker = "\xff\xff\xff\xff"
)

var arrowSchema = arrow.NewSchema([]arrow.Field{
	{Name: "key", Type: arrow.BinaryTypes.String},
	{Name: "size", Type: arrow.PrimitiveTypes.Int64},
	{Name: "etag", Type: arrow.BinaryTypes.String},
	{Name: "last_modified", Type: arrow.FixedWidthTypes.Timestamp_ms},
}, nil)

// stringColumn has Arrow's layout. Unlike the library's builder, it keeps its buffers for the next batch.
type stringColumn struct {
	text    []byte
	offsets []int32
}

func (c *stringColumn) reset() { c.text, c.offsets = c.text[:0], append(c.offsets[:0], 0) }

func (c *stringColumn) appendValue(value []byte) {
	c.text = append(c.text, value...)
	c.offsets = append(c.offsets, int32(len(c.text)))
}

// arrowWriter collects the rows of one record batch at a time.
type arrowWriter struct {
	stream               *ipc.Writer
	keys, etags          stringColumn
	sizes, modifiedTimes []int64
}

func (w *arrowWriter) reset() {
	w.keys.reset()
	w.etags.reset()
	w.sizes, w.modifiedTimes = w.sizes[:0], w.modifiedTimes[:0]
}

func (w *arrowWriter) appendEntries(batch *entryBatch) error {
	for entry := range batch.visitEntries {
		if !utf8.Valid(entry.Key) || !utf8.Valid(entry.ETag) {
			return fmt.Errorf("the key %q or its ETag %q is not UTF-8, which the format arrow requires", entry.Key, entry.ETag)
		}
		w.keys.appendValue(entry.Key)
		w.etags.appendValue(entry.ETag)
		w.sizes, w.modifiedTimes = append(w.sizes, entry.Size), append(w.modifiedTimes, entry.ModifiedMillis)
	}
	if len(w.sizes) < arrowBatchRows && len(w.keys.text)+len(w.etags.text) < arrowBatchTextBytes {
		return nil
	}
	return w.flushBatch()
}

func (w *arrowWriter) flushBatch() error {
	defer w.reset()
	var columns []arrow.Array
	for index, contents := range [][][]byte{
		{arrow.GetBytes(w.keys.offsets), w.keys.text}, {arrow.GetBytes(w.sizes)},
		{arrow.GetBytes(w.etags.offsets), w.etags.text}, {arrow.GetBytes(w.modifiedTimes)},
	} {
		buffers := []*memory.Buffer{nil} // A column without nulls has no validity bitmap.
		for _, content := range contents {
			buffers = append(buffers, memory.NewBufferBytes(content))
		}
		columns = append(columns, array.MakeFromData(array.NewData(arrowSchema.Field(index).Type, len(w.sizes), buffers, nil, 0, 0)))
	}
	return w.stream.Write(array.NewRecordBatch(arrowSchema, columns, int64(len(w.sizes))))
}

// writeArrow writes the source's manifest and returns the summary of its keys. After an error, the stream lacks its end marker.
func writeArrow(ctx context.Context, source *Source, output io.Writer) (keys keySummary, err error) {
	writer := arrowWriter{stream: ipc.NewWriter(output, ipc.WithSchema(arrowSchema))}
	writer.reset()
	err = scan(ctx, source, "", copyEntries, func(run convertedRun[*entryBatch]) error {
		defer run.value.release()
		keys.addSummary(run.selected)
		return writer.appendEntries(run.value)
	})
	if err != nil {
		return keys, err
	}
	// An empty listing gets an empty batch, because polars.from_arrow takes the schema from the batches.
	if len(writer.sizes) > 0 || keys.ObjectCount == 0 {
		if err := writer.flushBatch(); err != nil {
			return keys, err
		}
	}
	return keys, writer.stream.Close()
}
