package inventory

import (
	"bufio"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Lost labels a key of "recover". A key list has the lines that "diff" prints, "CHANGE<TAB>NAME", or those that "recover --output" writes, "lost<TAB>BUCKET<TAB>KEY".
// NAME and KEY are escaped by AppendText.
const Lost Change = "lost"

// AppendLostKey appends a line of a key list.
func AppendLostKey(lines []byte, bucketName, key string) []byte {
	return append(AppendText(fmt.Appendf(lines, "%s\t%s\t", Lost, bucketName), []byte(key)), '\n')
}

// ReadKeyList returns the label of each name of a key list. The names are relative to location, whose prefix is empty or ends in a slash. It omits
// the lost keys outside location.
func ReadKeyList(input io.Reader, location Location) (map[string]Change, error) {
	labels := map[string]Change{}
	lines := bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	for lineNumber := 1; lines.Scan(); lineNumber++ {
		if lines.Text() == "" {
			continue
		}
		fields := strings.Split(lines.Text(), "\t")
		change := Change(fields[0])
		isLost := len(fields) == 3 && change == Lost
		if !isLost && (len(fields) != 2 || change != Added && change != Changed && change != Deleted) {
			return nil, fmt.Errorf(`line %d is %.80q; expected the text output of "diff", or a file of "recover --output"`, lineNumber, lines.Text())
		}
		name, err := decodeText(fields[len(fields)-1])
		switch {
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		case !isLost:
			labels[name] = change
		case location.Bucket == "":
			return nil, fmt.Errorf("line %d names a lost object of the bucket %q, so the destination must be a bucket", lineNumber, fields[1])
		case fields[1] == location.Bucket && strings.HasPrefix(name, location.Prefix):
			labels[name[len(location.Prefix):]] = Lost
		}
	}
	return labels, lines.Err()
}
