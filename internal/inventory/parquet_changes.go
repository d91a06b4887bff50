package inventory

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go"

	"shardwalk/internal/inventory/parquetread"
	"shardwalk/internal/system/spool"
)

// The changes of a pass can outgrow any footer, and every reader loads the footer. So the whole scope document lies
// directly before it, where no offset points. changesMetadataKey has the document's size.
const changesMetadataKey = "shardwalk.scope_bytes"

// thriftFieldHeader follows the magic number of a Parquet file, and tells it from a text manifest, which would escape that
// byte. It also precedes the scope document, which follows the magic number directly in a file without rows.
const thriftFieldHeader = "\x15"

// redirectableWriter lets closeParquet capture the end of the file.
type redirectableWriter struct{ io.Writer }

// closeParquet writes the footer of file, whose output is target.
func closeParquet(file *parquet.GenericWriter[parquetRow], target *redirectableWriter, record []byte, end *PassEnd) error {
	file.SetKeyValueMetadata(scopeMetadataKey, string(record))
	if end.ChangeCount == 0 {
		return file.Close()
	}
	var document spool.File
	defer document.Close()
	if err := writeScopeDocument(&document, record, end); err != nil {
		return err
	}
	file.SetKeyValueMetadata(changesMetadataKey, strconv.FormatInt(document.Size(), 10))
	var ending bytes.Buffer
	output := target.Writer
	target.Writer = &ending
	if err := file.Close(); err != nil {
		return err
	}
	trailer := ending.Bytes()[ending.Len()-parquetread.TrailerBytes:]
	footerOffset := ending.Len() - len(trailer) - int(binary.LittleEndian.Uint32(trailer))
	_, err := io.Copy(output, io.MultiReader(bytes.NewReader(ending.Next(footerOffset)), strings.NewReader(thriftFieldHeader), document.NewReader(), &ending))
	return err
}

// readParquetChanges passes the changes of the pass of record to end. A tool that saves the file again may copy its metadata, but drops them.
func readParquetChanges(input io.ReaderAt, file *parquetread.File, record *scopeRecord, end *PassEnd) error {
	text, _ := file.LookupMetadata(changesMetadataKey)
	if size, err := strconv.ParseInt(text, 10, 64); err == nil && 0 < size && size <= file.FooterOffset {
		embedded, err := decodeScopeRecord(io.NewSectionReader(input, file.FooterOffset-size, size), end)
		if err == nil && embedded.keySummary == record.keySummary {
			return nil
		}
	}
	return errors.New("the file lacks the keys that changed during its pass, as after another tool has saved it")
}
