package cli

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"shardwalk/internal/inventory"
)

// writeVersionList is "ls --versions". An empty path is standard output.
func writeVersionList(command *cobra.Command, source *inventory.Source, format inventory.Format, path string) error {
	if format.IsBinary() {
		return fmt.Errorf("--versions writes text, csv or jsonl, not %s", format)
	}
	if path == "" {
		_, err := inventory.WriteVersions(command.Context(), source, format, command.OutOrStdout())
		return err
	}
	clearBar := showProgress(command.ErrOrStderr(), source)
	lineCount, err := inventory.WriteVersionsFile(command.Context(), source, format, path)
	if clearBar(); err == nil {
		fmt.Fprintf(command.ErrOrStderr(), "wrote %s versions and delete markers to %s\n", humanize.Comma(int64(lineCount)), path)
	}
	return err
}
