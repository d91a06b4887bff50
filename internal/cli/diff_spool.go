package cli

import (
	"fmt"
	"io"
	"os"
)

// spoolBufferBytes of output need no temporary file.
const spoolBufferBytes = 1 << 20

// outputSpool holds output in an unlinked temporary file until releaseOutput.
type outputSpool struct {
	file   *os.File
	output io.Writer
}

func (s *outputSpool) Write(data []byte) (byteCount int, err error) {
	if s.output != nil {
		return s.output.Write(data)
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "shardwalk-diff-"); err == nil {
			err = os.Remove(s.file.Name())
		}
	}
	if err == nil {
		byteCount, err = s.file.Write(data)
	}
	if err != nil {
		return byteCount, fmt.Errorf("buffer standard output in TMPDIR: %w", err)
	}
	return byteCount, nil
}

// releaseOutput sends all earlier and later writes to output.
func (s *outputSpool) releaseOutput(output io.Writer) error {
	if s.output = output; s.file == nil {
		return nil
	}
	if _, err := s.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	_, err := io.Copy(output, s.file)
	return err
}
