package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"shardwalk/internal/admin"
)

func newStatusCommand() *cobra.Command {
	var flags adminFlags
	var printsLink bool
	var checks statusChecks
	var linkLifetime time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show fault tolerance, disks, capacity and listing cache rates",
		Args:  cobra.NoArgs,
	}
	checks.register(command)
	command.Flags().BoolVar(&printsLink, "link", false, "print a signed link to the read-only status page")
	command.Flags().DurationVar(&linkLifetime, "link-lifetime", 12*time.Hour, "time until that link expires")
	for _, name := range []string{"check", "safe-to-stop", "rejoined", "wait"} {
		command.MarkFlagsMutuallyExclusive(name, "link")
	}
	flags.registerAll(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if printsLink {
			return flags.runAction(command, nil, func(ctx context.Context, client *admin.Client, _ []string) (any, func(io.Writer) error, error) {
				link, err := client.CreatePageLink(ctx, linkLifetime)
				if err != nil {
					return nil, nil, err
				}
				return map[string]string{"link": link}, newLinePrinter(link), nil
			})
		}
		status, err := checks.waitForStatus(command.Context(), &flags)
		if status == nil {
			return err
		}
		return errors.Join(flags.printResult(command.OutOrStdout(), status, func(output io.Writer) error { return printStatus(output, status) }), err)
	}
	return command
}

func newLinePrinter(line string) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := fmt.Fprintln(output, line)
		return err
	}
}

func newTableWriter(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

func printStatus(output io.Writer, status *admin.Status) error {
	table := newTableWriter(output)
	printStatusSummary(table, status)

	fmt.Fprintln(table, "\nSET\tHEALTH\tMAY LOSE\tVOTING\tDISKS")
	var notableDisks []admin.DiskStatus
	for _, set := range status.Sets {
		var symbols strings.Builder
		for _, disk := range set.Disks {
			symbols.WriteByte(getDiskSymbol(&disk))
			if disk.State != admin.DiskHealthy || disk.Detail != "" {
				notableDisks = append(notableDisks, disk)
			}
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%d/%d\t%s\n", set.Index, set.Health, max(set.FaultTolerance, 0), set.VotingCount, status.SetSize, &symbols)
	}
	if len(notableDisks) > 0 {
		fmt.Fprintln(table, "(. healthy, S slow, F full, H healing, Q no quorum, C catching up, X offline, ? unreachable)\n\nSET\tDISK\tNODE\tPATH\tSTATE\tDETAIL")
	}
	for _, disk := range notableDisks {
		fmt.Fprintf(table, "%d\t%d\t%s\t%s\t%s\t%s\n", disk.Set, disk.Index, disk.Node, disk.Path, disk.State, joinLines(disk.Detail))
	}
	header := "\nUNREACHABLE NODE\tERROR\n"
	for _, node := range status.Nodes {
		if node.Error != "" {
			fmt.Fprintf(table, "%s%s\t%s\n", header, node.Name, joinLines(node.Error))
			header = ""
		}
	}
	return table.Flush()
}

func printStatusSummary(table io.Writer, status *admin.Status) {
	readyCount, versions := 0, map[string]bool{}
	for _, node := range status.Nodes {
		if node.IsReady {
			readyCount++
		}
		if node.Version != "" {
			versions[node.Version] = true
		}
	}
	capacity, listing := status.Capacity, status.Listing
	fmt.Fprintf(table, "Cluster:\t%s; %d x (%d data + %d parity) disks\n", status.Health, len(status.Sets), status.SetSize-status.Parity, status.Parity)
	fmt.Fprintf(table, "Nodes:\t%d of %d ready; version %s\n", readyCount, len(status.Nodes), strings.Join(slices.Sorted(maps.Keys(versions)), ", "))
	printRackStatus(table, status.Racks)
	if status.Notice != "" {
		fmt.Fprintf(table, "Notice:\t%s\n", status.Notice)
	}
	fmt.Fprintf(table, "Capacity:\t%s free of %s, raw\n", humanize.IBytes(capacity.FreeBytes), humanize.IBytes(capacity.TotalBytes))
	printMoveProgress(table, status.Move)
	if status.IsLifecyclePaused {
		fmt.Fprintf(table, "Lifecycle:\t%s\n", lifecyclePauseNotice)
	}
	if overload := status.Overload; overload != nil {
		fmt.Fprintf(table, "Overload:\t%d requests/s delayed, %d refused; mostly of the access key %s", overload.DelayedCount, overload.RefusedCount, overload.AccessKeyID)
		if overload.Description != "" {
			fmt.Fprintf(table, " (%q)", overload.Description)
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintf(table, "Listing:\t%.0f pages/s", listing.PagesPerSecond)
	if listing.PageP99Seconds > 0 {
		fmt.Fprintf(table, "; p50 %.1f ms, p99 %.1f ms", 1000*listing.PageP50Seconds, 1000*listing.PageP99Seconds)
	}
	if listing.FallbacksPerSecond > 0 {
		fmt.Fprintf(table, "; %.0f fallbacks/s", listing.FallbacksPerSecond)
	}
	if listing.ProxiedPagesPerSecond > 0 {
		fmt.Fprintf(table, "; %.0f pages/s from proxies", listing.ProxiedPagesPerSecond)
	}
	if listing.HasRecentFailures {
		fmt.Fprintf(table, "; listings are failing (%.0f/s)", listing.FailuresPerSecond)
	}
	fmt.Fprintf(table, "\nCache:\t%d pages since the nodes started; %.1f%% hits, %.1f%% fallbacks", listing.CachePages+listing.WalkPages, 100*listing.HitRate, 100*listing.FallbackRate)
	for _, reason := range slices.Sorted(maps.Keys(listing.FallbacksByReason)) {
		fmt.Fprintf(table, "; %s %d", reason, listing.FallbacksByReason[reason])
	}
	fmt.Fprintln(table)
}

func getDiskSymbol(disk *admin.DiskStatus) byte {
	switch {
	case disk.State == admin.DiskHealing:
		return 'H'
	case disk.State == admin.DiskNoQuorum:
		return 'Q'
	case disk.State == admin.DiskCatchingUp:
		return 'C'
	case disk.State == admin.DiskOffline:
		return 'X'
	case disk.State != admin.DiskHealthy:
		return '?'
	case disk.IsFull:
		return 'F'
	case disk.IsSlow:
		return 'S'
	default:
		return '.'
	}
}

// joinLines keeps a multi-line error within its table cell.
func joinLines(text string) string { return strings.Join(strings.Fields(text), " ") }
