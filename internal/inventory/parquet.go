package inventory

import (
	"context"
	"io"
	"runtime"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"
)

// rowGroupTextBytes of buffers for keys and ETags end a row group: up to 125,000 rows with keys of 100 bytes. Tests lower it.
var rowGroupTextBytes = 16 << 20

const (
	// maxConcurrentRowGroups bounds the memory of the encoders.
	maxConcurrentRowGroups = 8
	parquetReadBatchSize   = 1024
)

// parquetRow has the names and types of the columns of Amazon S3 Inventory. Front coding takes
// most of what a compressor would find, at half of the CPU time (journal/decisions/tools/listing-tools.md).
type parquetRow struct {
	Bucket         string `parquet:"bucket,dict"`
	Key            string `parquet:"key,delta"`
	Size           int64  `parquet:"size,delta"`
	ModifiedMillis int64  `parquet:"last_modified_date,timestamp(millisecond),delta"`
	ETag           string `parquet:"e_tag"`
}

const parquetColumnCount = 5

// rowGroupEncoder encodes one row group at a time, concurrently with other encoders.
type rowGroupEncoder struct {
	writer  *parquet.ConcurrentRowGroupWriter
	task    errgroup.Group
	columns [parquetColumnCount][]parquet.Value
}

func (e *rowGroupEncoder) encodeBatches(bucket []byte, batches []*entryBatch) error {
	for _, batch := range batches {
		columns := &e.columns
		for entry := range batch.visitEntries {
			columns[0] = append(columns[0], parquet.ByteArrayValue(bucket))
			columns[1] = append(columns[1], parquet.ByteArrayValue(entry.Key))
			columns[2] = append(columns[2], parquet.Int64Value(entry.Size))
			columns[3] = append(columns[3], parquet.Int64Value(entry.ModifiedMillis))
			columns[4] = append(columns[4], parquet.ByteArrayValue(entry.ETag))
		}
		for index, column := range e.writer.ColumnWriters() {
			if _, err := column.WriteRowValues(columns[index]); err != nil {
				return err
			}
			columns[index] = columns[index][:0]
		}
		batch.release()
	}
	return e.writer.Flush()
}

// commitRowGroup waits for the encoder's row group, if it has one, and writes it to the file.
func (e *rowGroupEncoder) commitRowGroup() error {
	if err := e.task.Wait(); err != nil {
		return err
	}
	_, err := e.writer.Commit()
	return err
}

// newParquetWriter must not use parquet.SkipPageBounds, with which the column index states empty bounds instead of none.
func newParquetWriter(output io.Writer) *parquet.GenericWriter[parquetRow] {
	return parquet.NewGenericWriter[parquetRow](output, parquet.WriteBufferSize(1<<20),
		parquet.SortingWriterConfig(parquet.SortingColumns(parquet.Ascending("key"))))
}

// writeParquet writes the source's manifest and returns the summary of its keys.
func writeParquet(ctx context.Context, source *Source, output io.Writer) (keys keySummary, err error) {
	target := &redirectableWriter{output}
	file := newParquetWriter(target)
	// The encoders take turns, so the first always has the oldest row group.
	encoders := make([]*rowGroupEncoder, min(runtime.GOMAXPROCS(0), maxConcurrentRowGroups))
	for index := range encoders {
		encoders[index] = &rowGroupEncoder{writer: file.BeginRowGroup()}
	}
	var pending []*entryBatch
	pendingBytes := 0
	startRowGroup := func() error {
		encoder, batches := encoders[0], pending
		if err := encoder.commitRowGroup(); err != nil {
			return err
		}
		encoders, pending, pendingBytes = append(encoders[1:], encoder), nil, 0
		encoder.task.Go(func() error { return encoder.encodeBatches([]byte(source.Bucket), batches) })
		return nil
	}
	err = scan(ctx, source, "", copyEntries, func(run convertedRun[*entryBatch]) error {
		if run.selected.ObjectCount == 0 {
			run.value.release()
			return nil
		}
		keys.addSummary(run.selected)
		pending, pendingBytes = append(pending, run.value), pendingBytes+run.value.getTextCapacity()
		if pendingBytes < rowGroupTextBytes {
			return nil
		}
		return startRowGroup()
	})
	if err == nil {
		err = startRowGroup()
	}
	for _, encoder := range encoders {
		if commitErr := encoder.commitRowGroup(); err == nil {
			err = commitErr
		}
	}
	if err != nil { // Without its footer, no reader takes the output for a whole manifest.
		return keys, err
	}
	record, err := source.encodeScopeRecord(keys)
	if err != nil {
		return keys, err
	}
	return keys, closeParquet(file, target, record, source.end)
}
