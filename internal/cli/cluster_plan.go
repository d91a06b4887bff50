package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"shardwalk/internal/store/rebalance"
	"shardwalk/internal/store/rebalance/planner"
)

func formatSize(size int64) string { return humanize.IBytes(uint64(size)) }

func printPlan(output io.Writer, plan *planner.Plan) error {
	table := newTableWriter(output)
	if plan.IsUpperBound {
		fmt.Fprintf(table, "Data to move:\t%s in %d sets\n", planner.FormatSize(plan.MovedBytes, true), plan.MovedSetCount)
		fmt.Fprintln(table, "Sizes:\tupper bounds, because every disk that answers still holds keys of an earlier move")
	} else {
		fmt.Fprintf(table, "Data to move:\t%s in %d sets; an even spread needs at least %s\n", formatSize(plan.MovedBytes), plan.MovedSetCount, formatSize(plan.MinimumBytes))
	}
	if plan.RewrittenBytes > 0 {
		fmt.Fprintf(table, "Data to rewrite:\t%s within drives, because sets are split\n", planner.FormatSize(plan.RewrittenBytes, plan.IsUpperBound))
	}
	fmt.Fprintf(table, "Sets:\t%d now, %d afterwards\n", plan.SetCounts[0], plan.SetCounts[1])
	fmt.Fprintf(table, "Nodes that may fail:\t%d now, %d afterwards\n", plan.NodeTolerances[0], plan.NodeTolerances[1])
	printRackPlan(table, plan.Racks)
	fmt.Fprintf(table, "Fullest drive:\t%.2f times the mean afterwards, by share of capacity\n", plan.Imbalance)
	if plan.UnusedNodeCount > 0 && plan.SpaceShortage != "" {
		fmt.Fprintf(table, "Unused nodes:\t%d get no data\n", plan.UnusedNodeCount)
	} else if plan.UnusedNodeCount > 0 {
		fmt.Fprintf(table, "Unused nodes:\t%d get no data until more are added, because they would need too many small sets\n", plan.UnusedNodeCount)
	}
	if plan.SpaceShortage != "" {
		fmt.Fprintf(table, "Lack of space:\tin a more even plan, %s\n", plan.SpaceShortage)
	}
	if plan.Alternative != "" {
		fmt.Fprintf(table, "Instead of this plan:\t%s\n", plan.Alternative)
	}
	if plan.ExcessDiskCount > 0 {
		fmt.Fprintf(table, "Disks on a node:\tup to %d above the limit, because sets are never merged; add nodes to avoid that\n", plan.ExcessDiskCount)
	}
	if len(plan.UnreachableNodes) > 0 {
		fmt.Fprintf(table, "Unreachable:\t%s; their sets move once they return or their disks are retired\n", strings.Join(plan.UnreachableNodes, ", "))
	}
	if len(plan.LostNodes) > 0 {
		fmt.Fprintf(table, "Unreachable:\t%s; unless they return within 30 s, their disks are rebuilt from parity\n", strings.Join(plan.LostNodes, ", "))
	}
	fmt.Fprintln(table, "\nNODES\tDRIVES\tCAPACITY OF EACH\tUSED NOW\tUSED AFTERWARDS")
	for _, row := range groupDriveRows(plan.Drives) {
		fmt.Fprintf(table, "%s\t%s\t%s\n", formatSpan(row.firstNode, row.lastNode), formatSpan(row.firstDrive, row.lastDrive), row.usage)
	}
	fmt.Fprintln(table)
	return table.Flush()
}

func formatSpan[Value comparable](first, last Value) string {
	if first == last {
		return fmt.Sprint(first)
	}
	return fmt.Sprintf("%v to %v", first, last)
}

// driveRow describes the same drives of consecutive nodes.
type driveRow struct {
	firstNode, lastNode   string
	firstDrive, lastDrive int
	usage                 string
}

// groupDriveRows joins the consecutive drives of a node that print alike, and then the equal rows of consecutive nodes.
func groupDriveRows(drives []planner.DrivePlan) []driveRow {
	var nodeRows, rows []driveRow
	for _, drive := range drives {
		formatUse := func(size int64) string {
			return fmt.Sprintf("%s (%.1f%%)", formatSize(size), 100*float64(size)/float64(max(drive.CapacityBytes, 1)))
		}
		usage := formatSize(drive.CapacityBytes) + "\t" + formatUse(drive.BytesBefore) + "\t" + formatUse(drive.BytesAfter)
		if last := len(nodeRows) - 1; last >= 0 && nodeRows[last].lastNode == drive.Node && nodeRows[last].usage == usage {
			nodeRows[last].lastDrive = drive.Drive
		} else {
			nodeRows = append(nodeRows, driveRow{drive.Node, drive.Node, drive.Drive, drive.Drive, usage})
		}
	}
	var previousNode, node string
	for _, row := range nodeRows {
		if row.firstNode != node {
			previousNode, node = node, row.firstNode
		}
		index := slices.IndexFunc(rows, func(earlier driveRow) bool {
			return earlier.lastNode == previousNode && earlier.firstDrive == row.firstDrive && earlier.lastDrive == row.lastDrive && earlier.usage == row.usage
		})
		if index >= 0 {
			rows[index].lastNode = node
		} else {
			rows = append(rows, row)
		}
	}
	return rows
}

// printMoveProgress adds the lines of "shardwalk status" about moves. progress may be nil.
func printMoveProgress(table io.Writer, progress *rebalance.Progress) {
	if progress == nil {
		return
	}
	fmt.Fprintf(table, "Move:\t%s\n", progress.Summary)
	if len(progress.DrainingNodes) > 0 {
		fmt.Fprintf(table, "Draining:\t%s; keep them running\n", strings.Join(progress.DrainingNodes, ", "))
	}
	if len(progress.RemovedNodes) > 0 {
		fmt.Fprintf(table, "Removed:\t%s; they may be switched off\n", strings.Join(progress.RemovedNodes, ", "))
	}
}
