package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"shardwalk/internal/admin"
)

const (
	clearScreen = "\x1b[H\x1b[2J"
	// topMarginLines are the lines of a screen that hold no account.
	topMarginLines = 4
)

func newTopCommand() *cobra.Command {
	var printsOnce bool
	command := &cobra.Command{
		Use:   "top",
		Short: "Show requests, bytes and errors by access key and bucket",
		Long: `Show requests, bytes and errors by access key and bucket, the busiest first, pages from proxies included.

Rates cover one second, and totals start when each node started. An error is a status of 400 or more.
On a terminal the table is refreshed until Ctrl-C.`,
		Args: cobra.NoArgs,
	}
	command.Flags().BoolVar(&printsOnce, "once", false, "print the whole table once, also on a terminal")
	return bindAdminAction(command, func(ctx context.Context, client *admin.Client, _ []string) (any, func(io.Writer) error, error) {
		output := command.OutOrStdout()
		for isRefresh := false; ; isRefresh = true {
			usage, err := client.GetUsage(ctx)
			if isRefresh && ctx.Err() != nil {
				return nil, nil, nil
			}
			if err != nil {
				return nil, nil, err
			}
			lineCount := getTerminalHeight(output)
			if lineCount == 0 || printsOnce || command.Flags().Changed("json") {
				return usage, func(output io.Writer) error { return printUsage(output, usage, math.MaxInt) }, nil
			}
			fmt.Fprint(output, clearScreen)
			if err := printUsage(output, usage, max(lineCount-topMarginLines, 1)); err != nil {
				return nil, nil, err
			}
		}
	})
}

// getTerminalHeight returns zero if output is not a terminal.
func getTerminalHeight(output io.Writer) (lineCount int) {
	if file, isFile := output.(*os.File); isFile {
		_, lineCount, _ = term.GetSize(int(file.Fd()))
	}
	return lineCount
}

func printUsage(output io.Writer, usage *admin.Usage, maxRowCount int) error {
	table := newTableWriter(output)
	fmt.Fprintln(table, "ACCESS KEY\tBUCKET\tREQ/S\tPAGES/S\tERR/S\tIN/S\tOUT/S\tREQUESTS\tERRORS\tIN\tOUT\tDESCRIPTION")
	rows := usage.ListRows()
	for _, account := range rows[:min(maxRowCount, len(rows))] {
		rate, total := account.LastSecond, account.Total
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%s\t%s\t%d\t%d\t%s\t%s\t%s\n", cmp.Or(account.AccessKeyID, "(not authenticated)"), cmp.Or(account.Bucket, "-"),
			rate.Requests, rate.Pages, rate.Errors, humanize.IBytes(rate.ReceivedBytes), humanize.IBytes(rate.SentBytes),
			total.Requests, total.Errors, humanize.IBytes(total.ReceivedBytes), humanize.IBytes(total.SentBytes), account.Description)
	}
	if hiddenCount := len(rows) - maxRowCount; hiddenCount > 0 {
		fmt.Fprintf(table, "%d more rows; --once prints all.\n", hiddenCount)
	}
	if len(usage.UnreachableNodes) > 0 {
		fmt.Fprintln(table, "These nodes did not answer, and are not counted:", strings.Join(usage.UnreachableNodes, ", "))
	}
	return table.Flush()
}
