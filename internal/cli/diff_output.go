package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"shardwalk/internal/inventory"
	"shardwalk/internal/system/spool"
)

// diffOutput writes the changes to standard output, or to lists for rclone. Nothing is visible before publishLists.
type diffOutput struct {
	useJSON bool
	paths   map[inventory.Change]*string

	// standardOutput writes to spool.
	standardOutput *bufio.Writer
	spool          spool.File
	// lists is empty if no flag names a list. files holds each list once, by its absolute path.
	lists  map[inventory.Change]*bufio.Writer
	files  map[string]listFile
	counts map[inventory.Change]int
	// omittedCount counts the names that rclone cannot address.
	omittedCount     int
	firstOmittedName string
}

type listFile struct {
	partial inventory.PartialFile
	buffer  *bufio.Writer
}

func (o *diffOutput) register(command *cobra.Command) {
	command.Flags().BoolVar(&o.useJSON, "json", false, "print JSON Lines with change and key")
	o.paths = map[inventory.Change]*string{}
	for _, change := range []inventory.Change{inventory.Added, inventory.Changed, inventory.Deleted} {
		o.paths[change] = command.Flags().String(string(change), "", fmt.Sprintf("write the %s keys to this `file`, or to standard output for -", change))
		command.MarkFlagsMutuallyExclusive("json", string(change))
	}
}

// openLists removes the lists of an earlier run, which would look like the result of a failed comparison.
func (o *diffOutput) openLists(inputPaths []string) (err error) {
	o.standardOutput, o.lists, o.files, o.counts = bufio.NewWriter(&o.spool), map[inventory.Change]*bufio.Writer{}, map[string]listFile{}, map[inventory.Change]int{}
	for change, flagValue := range o.paths {
		switch *flagValue {
		case "":
		case "-":
			o.lists[change] = o.standardOutput
		default:
			err = errors.Join(err, o.openListFile(change, *flagValue, inputPaths))
		}
	}
	return err
}

func (o *diffOutput) openListFile(change inventory.Change, flagValue string, inputPaths []string) error {
	path, err := inventory.ResolveOutputPath(flagValue)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(inputPaths, func(inputPath string) bool { return isSameFile(inputPath, path) }) {
		return fmt.Errorf("--%s %s would replace a manifest that is being compared", change, flagValue)
	}
	if _, isOpen := o.files[path]; !isOpen {
		partial, err := inventory.RestartPartialFile(path)
		if err != nil {
			return err
		}
		o.files[path] = listFile{partial, bufio.NewWriter(partial)}
	}
	o.lists[change] = o.files[path].buffer
	return nil
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

func (o *diffOutput) writeChange(change inventory.Change, name []byte) (err error) {
	o.counts[change]++
	isDirectoryMarker := len(name) == 0 || bytes.HasSuffix(name, []byte("/"))
	switch list := o.lists[change]; {
	case o.useJSON:
		_, err = fmt.Fprintf(o.standardOutput, `{"change":"%s","key":%s}`+"\n", change, inventory.AppendJSON(nil, name))
	case len(o.lists) == 0:
		_, err = fmt.Fprintf(o.standardOutput, "%s\t%s\n", change, inventory.AppendText(nil, name))
	case list != nil && !isDirectoryMarker:
		line, isAddressable := inventory.AppendRcloneLine(list.AvailableBuffer(), name)
		if !isAddressable {
			if o.omittedCount++; o.omittedCount == 1 {
				o.firstOmittedName = string(name)
			}
		}
		_, err = list.Write(line)
	}
	return err
}

func (o *diffOutput) reportsChange(change inventory.Change) bool {
	return len(o.lists) == 0 || o.lists[change] != nil
}

func (o *diffOutput) formatCounts() string {
	counts := fmt.Sprintf("%d added, %d changed", o.counts[inventory.Added], o.counts[inventory.Changed])
	if o.reportsChange(inventory.Deleted) {
		counts += fmt.Sprintf(", %d deleted", o.counts[inventory.Deleted])
	}
	return counts
}

func (o *diffOutput) publishLists(standardOutput io.Writer) error {
	err := o.standardOutput.Flush()
	if err == nil {
		_, err = io.Copy(standardOutput, o.spool.NewReader())
	}
	for _, file := range o.files {
		err = errors.Join(err, file.buffer.Flush())
	}
	for _, file := range o.files {
		if err == nil {
			err = file.partial.Publish()
		}
	}
	if err == nil && o.omittedCount > 0 {
		return fmt.Errorf("the lists lack %d keys that rclone cannot address, the first of them %q; --json prints every key", o.omittedCount, o.firstOmittedName)
	}
	return err
}

// discardLists removes the lists that were not published.
func (o *diffOutput) discardLists() {
	o.spool.Close()
	for _, file := range o.files {
		_ = file.partial.Discard()
	}
}
