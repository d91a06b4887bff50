package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"shardwalk/internal/admin"
	"shardwalk/internal/config"
	"shardwalk/internal/inventory"
	"shardwalk/internal/store/heal"
)

func newRecoverCommand() *cobra.Command {
	var set int
	var absentPatterns []string
	var keyListPath string
	var isConfirmed, deletesLost, keepsAccessKeys, usesExcludedDisks bool
	command := &cobra.Command{
		Use:   "recover --set INDEX",
		Short: "Report what a set beyond parity has lost, and return it to service",
		Long: `Report what a set has lost after more disks than its parity were destroyed. Every disk of the set
must be online, so first provide an empty directory for each destroyed one. Leave a disk that
"shardwalk status" calls faulted as it is: the recovery discards its damaged index and keeps its shards.

Without --confirm nothing changes. With it, the set returns to service with what its surviving disks
hold. That cannot be undone: bring back any disk that may still work before you confirm.
It also pauses lifecycle expiry until "shardwalk lifecycle resume".

Every node of the cluster must answer, removed ones included, because any may have the newest placement
table. Name those that cannot with --without. If one of them returns with a later table, it stays out
of service until its directories are emptied.`,
		Args: cobra.NoArgs,
	}
	command.Flags().IntVar(&set, "set", 0, "index of the set, from \"shardwalk status\"")
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "accept the loss and return the set to service")
	command.Flags().BoolVar(&deletesLost, "delete-lost", false, "also delete the lost objects, so that \"sync --keys-from\" can put them back; otherwise they stay listed and fail to read")
	command.Flags().BoolVar(&keepsAccessKeys, "keep-access-keys", false, "do not disable the access keys whose revocation or rotation may have been lost; repeat those yourself")
	command.Flags().BoolVar(&usesExcludedDisks, "use-given-up-disks", false, "accept disks that an earlier recovery or restore gave up, although they revive deleted keys and buckets")
	command.Flags().StringSliceVar(&absentPatterns, "without", nil, "nodes that may be absent, with ranges; gives up a placement table that only they have, and the data that it moved")
	command.Flags().StringVarP(&keyListPath, "output", "o", "", "append the keys of the lost objects to this `file`, for \"sync --keys-from\"")
	command.MarkFlagsOneRequired("set")
	return bindAdminAction(command, func(ctx context.Context, client *admin.Client, _ []string) (any, func(io.Writer) error, error) {
		if deletesLost && !isConfirmed {
			return nil, nil, errors.New("--delete-lost needs --confirm")
		}
		absentNodes, err := config.ExpandAllRanges(absentPatterns)
		if err != nil {
			return nil, nil, err
		}
		var keyListFile *os.File
		if command.Flags().Changed("output") {
			// The file is opened before any object is deleted. A repeated command, which finds none lost, keeps its lines.
			if keyListFile, err = os.OpenFile(keyListPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666); err != nil {
				return nil, nil, fmt.Errorf("--output: %w", err)
			}
			defer keyListFile.Close()
		}
		options := heal.RecoverOptions{DryRun: !isConfirmed, DeleteLost: deletesLost, KeepAccessKeys: keepsAccessKeys, UsesExcludedDisks: usesExcludedDisks}
		report, err := client.RecoverSet(ctx, set, options, absentNodes...)
		if err != nil {
			return nil, nil, err
		}
		if keyListFile != nil {
			_, err = keyListFile.Write(formatLostKeys(report))
			err = cmp.Or(err, keyListFile.Sync())
		}
		if report.MarkerError != "" {
			err = errors.Join(err, fmt.Errorf("the lost objects are deleted, but a key may still lack its delete marker, or the promotion of its intact copy; run the command again once every set serves: %s", report.MarkerError))
		}
		return report, func(output io.Writer) error { return printRecoveryReport(output, report, deletesLost) }, err
	})
}

// formatLostKeys omits older versions, because their keys may have been deleted on purpose.
func formatLostKeys(report *admin.RecoveryReport) (lines []byte) {
	for _, lost := range report.Lost {
		if bucketName, isKnown := report.BucketNames[lost.BucketID]; isKnown && lost.IsObject && lost.VersionID == "" {
			lines = inventory.AppendLostKey(lines, bucketName, lost.Name)
		}
	}
	return lines
}

func printLostObjects(buffered *bufio.Writer, report *admin.RecoveryReport) {
	for _, lost := range report.Lost {
		kind := "object"
		if !lost.IsObject {
			kind = "upload part"
		} else if lost.VersionID != "" {
			kind = "version " + lost.VersionID
		}
		bucketName := cmp.Or(report.BucketNames[lost.BucketID], fmt.Sprintf("(bucket id %d)", lost.BucketID))
		fmt.Fprintf(buffered, "lost %s: %s %q, %d bytes", kind, bucketName, lost.Name, lost.Size)
		if lost.HasReadErrors {
			fmt.Fprint(buffered, "; some of its shards fail to read and may be intact, so --delete-lost keeps it")
		} else if lost.HasIntactCopy {
			fmt.Fprint(buffered, "; its history has an intact copy, which --delete-lost makes current and a removal by id destroys")
		}
		fmt.Fprintln(buffered)
	}
	if report.HiddenCount > 0 {
		fmt.Fprintf(buffered, "%d hidden copies of versions are unreadable; no client needs them, and \"shardwalk recover --confirm\" deletes them\n", report.HiddenCount)
	}
}

func printRecoveryReport(output io.Writer, report *admin.RecoveryReport, deletesLost bool) error {
	buffered := bufio.NewWriter(output)
	printLostObjects(buffered, report)
	deletesLost = deletesLost && !slices.ContainsFunc(report.Lost, func(lost heal.LostObject) bool { return lost.HasReadErrors })
	for _, name := range report.RestoredBuckets {
		fmt.Fprintf(buffered, "bucket %s: its latest creation or deletion is restored from another set\n", name)
	}
	for _, id := range report.DisabledAccessKeys {
		fmt.Fprintf(buffered, "access key %s: disabled by the recovery, which may have lost its revocation or rotation; rotate it to enable it, or revoke it\n", id)
	}
	for _, faulted := range report.FaultedDisks {
		loss := "its records, and keeps its shards"
		if faulted.KeepsRecords {
			loss = "at most its last write"
		}
		fmt.Fprintf(buffered, "disk %d: the recovery gives up %s; it may be intact, so first rule out a transient fault: %s\n", faulted.Index, loss, faulted.Cause)
	}
	consequence := "so a recovery needs --without"
	if report.IsApplied {
		consequence = "and the recovery ran without it"
	}
	for _, name := range report.AbsentNodes {
		fmt.Fprintf(buffered, "node %s: did not confirm the placement table, %s\n", name, consequence)
	}
	fmt.Fprintf(buffered, "Set %d: surviving disks %v, blank disks %v; %d objects intact, %d lost.\n%s\n",
		report.Set, report.Survivors, report.BlankDisks, report.IntactCount, len(report.Lost), report.Unknown)
	if !report.IsApplied && len(report.BlankDisks) > 0 {
		fmt.Fprintln(buffered, `If the disks are blank directly after a restore from a backup, do not confirm: run "shardwalk restore" instead.`)
	}
	switch {
	case !report.IsApplied:
		fmt.Fprintln(buffered, "Nothing was changed. Add --confirm to accept this loss.")
	case report.MarkerError != "":
		fmt.Fprintln(buffered, "The set is in service, but --delete-lost is unfinished.")
	case deletesLost || len(report.Lost) == 0:
		fmt.Fprintln(buffered, "The set is in service, and lists no lost object.")
	default:
		fmt.Fprintln(buffered, "The set is in service. The lost objects stay listed and fail to read until you overwrite them or add --delete-lost.")
		fmt.Fprintln(buffered, "In a versioned bucket, use --delete-lost: an overwrite would have to keep the lost object, and fails.")
	}
	return buffered.Flush()
}
