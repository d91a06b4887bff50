package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"shardwalk/internal/admin"
	"shardwalk/internal/config"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/placement"
	"shardwalk/internal/system/timing"
	"shardwalk/internal/tools/devcluster"
)

const (
	// These are how long a restore waits for the last node of the cluster file to answer, for any node, and for all sets to serve.
	lastNodeTimeout, nodeStartTimeout, serviceTimeout = 3 * time.Second, 15 * time.Second, 10 * time.Minute
	// maxCheckedSets bounds the sets whose objects are read at once, and maxCheckAttempts the reads of each.
	maxCheckedSets, maxCheckAttempts = 4, 3
)

// restoreResult is the JSON output.
type restoreResult struct {
	*admin.RestoreReport
	// Objects has a report for each of Sets, or nil after an error.
	Objects []*admin.RecoveryReport `json:"objects"`
	// DisabledAccessKeys is empty after a dry run.
	DisabledAccessKeys []string `json:"disabled_access_keys"`
}

func newRestoreCommand() *cobra.Command {
	var flags adminFlags
	var options placement.RestoreOptions
	var dataDir string
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "restore",
		Short: "Make disks that were copied from a backup, or moved, current",
		Long: `Make disks that were copied from a backup, or moved, current. A set with more copied disks than its
parity answers 503 until then.

First copy the backup into the emptied disk directories with any tool, and start all nodes. With
--data-dir, the command starts and stops the nodes of a local cluster itself, unless they run.

Without --confirm nothing changes. With it, the cluster returns to service with the state of the
copies, and refuses the nodes of its original. Every access key but the root key is disabled until it
is rotated, because the backup lacks later revocations. The command then reads every object, and lists
those that the backup lacks. It may be interrupted and repeated at any point.

It refuses copies from different stops, and a set that lacks more disks than its parity.`,
		Args: cobra.NoArgs,
	}
	flags.registerAll(command)
	command.Flags().StringVar(&dataDir, "data-dir", "", `directory of a "shardwalk dev", running or not`)
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "accept the state of the copies, and return the cluster to service")
	command.Flags().BoolVar(&options.KeepAccessKeys, "keep-access-keys", false, "do not disable the access keys; only if none was revoked or rotated since the copy, as after a move")
	command.Flags().BoolVar(&options.AssumeCopies, "assume-copies", false, "restore although the disks do not look copied, as after a block snapshot or the clone of a virtual machine")
	command.Flags().BoolVar(&options.AssumeOneStop, "assume-one-stop", false, "accept sets that last ran at different times; only if no node started between the first copy and the last, or if moved disks have not run since their copy")
	for _, name := range []string{"cluster", "dev-dir", "endpoints", "profile"} {
		command.MarkFlagsMutuallyExclusive("data-dir", name)
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		options.DryRun = !isConfirmed
		run := func() error { return runRestore(command, &flags, options) }
		if dataDir == "" && flags.findClusterFile() == devClusterFile && flags.clusterPath == "" {
			dataDir = devcluster.DefaultDataDir
		}
		if dataDir == "" {
			return run()
		}
		flags.clusterPath = filepath.Join(dataDir, config.ClusterFileName)
		return devcluster.RunWithNodes(command.Context(), dataDir, run)
	}
	return command
}

// connectToStartingNodes prefers the last of candidates. Nodes are appended to the cluster file, so only that one must know all others.
func connectToStartingNodes(ctx context.Context, candidates []*s3client.Client) (*admin.Client, error) {
	for startTime, asked := time.Now(), candidates[len(candidates)-1:]; ; {
		client, err := admin.Connect(ctx, asked)
		if err == nil || len(asked) == len(candidates) && time.Since(startTime) > nodeStartTimeout || !timing.Sleep(ctx, statusRetryInterval) {
			return client, err
		}
		if time.Since(startTime) > lastNodeTimeout {
			asked = candidates
		}
	}
}

func runRestore(command *cobra.Command, flags *adminFlags, options placement.RestoreOptions) error {
	ctx := command.Context()
	candidates, err := flags.listCandidates(ctx)
	if err != nil {
		return err
	}
	client, err := connectToStartingNodes(ctx, candidates)
	if err != nil {
		return fmt.Errorf("%w; start the nodes first, which answer 503 until they are restored, or pass --data-dir for a local cluster", err)
	}
	defer client.S3.Close()
	result := new(restoreResult)
	if result.RestoreReport, err = client.Restore(ctx, options); err != nil {
		return err
	}
	if index := slices.IndexFunc(candidates, func(candidate *s3client.Client) bool { return candidate.Endpoint() == result.Endpoint }); index >= 0 {
		client = &admin.Client{S3: candidates[index]}
		defer client.S3.Close()
	}
	if result.IsApplied {
		if err := result.waitForService(ctx, client); err != nil {
			return err
		}
	}
	if result.IsApplied && len(result.Sets) > 0 {
		fmt.Fprintln(command.ErrOrStderr(), "The cluster is in service. Reading every object; an interruption ends only this check.")
	}
	err = result.checkObjects(ctx, client)
	return errors.Join(flags.printResult(command.OutOrStdout(), result, result.printText), err)
}

// waitForService also fills DisabledAccessKeys.
func (r *restoreResult) waitForService(ctx context.Context, client *admin.Client) error {
	ctx, cancel := context.WithTimeout(ctx, serviceTimeout)
	defer cancel()
	for timing.Sleep(ctx, statusRetryInterval) {
		if status, err := client.GetStatus(ctx); err != nil || !status.IsInService(r.AbsentNodes) {
			continue
		}
		keys, err := client.ListKeys(ctx)
		for _, key := range keys {
			if key.IsDisabled {
				r.DisabledAccessKeys = append(r.DisabledAccessKeys, key.ID)
			}
		}
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf(`the copies are adopted, but the cluster is not in service yet; see "shardwalk status", and run the command again: %w`, ctx.Err())
}

// checkObjects fills Objects.
func (r *restoreResult) checkObjects(ctx context.Context, client *admin.Client) error {
	r.Objects = make([]*admin.RecoveryReport, len(r.Sets))
	var checks errgroup.Group
	checks.SetLimit(maxCheckedSets)
	for index, set := range r.Sets {
		checks.Go(func() (err error) {
			for attempt := 1; ; attempt++ {
				if r.Objects[index], err = client.CheckObjects(ctx, set); err == nil {
					return nil
				} else if attempt == maxCheckAttempts || !timing.Sleep(ctx, time.Second) {
					return fmt.Errorf("read the objects of set %d: %w", set.Set, err)
				}
			}
		})
	}
	return checks.Wait()
}

func (r *restoreResult) printText(output io.Writer) error {
	buffered, lostCount := bufio.NewWriter(output), 0
	for index, set := range r.Sets {
		for _, missing := range set.MissingDisks {
			fmt.Fprintf(buffered, "set %d: disk %d on %s is missing, and is healed from the others: %s\n", set.Set, missing.Index, missing.Node, missing.Cause)
		}
		if objects := r.Objects[index]; objects == nil {
			fmt.Fprintf(buffered, "Set %d: not all objects were read; once all its disks are online, \"shardwalk recover --set %[1]d\" lists the lost ones. After a move, name the sets that have replaced it.\n", set.Set)
		} else {
			printLostObjects(buffered, objects)
			lostCount += len(objects.Lost)
			fmt.Fprintf(buffered, "Set %d: %d objects intact, %d lost.\n", set.Set, objects.IntactCount, len(objects.Lost))
		}
	}
	for _, id := range r.DisabledAccessKeys {
		fmt.Fprintf(buffered, "access key %s: disabled; rotate it to enable it, or revoke it\n", id)
	}
	for _, name := range r.AbsentNodes {
		fmt.Fprintf(buffered, "node %s: absent; if it does not join after its start, run this command again\n", name)
	}
	const lossCause = "Either files were not copied, or the backup was taken from running nodes."
	if lostCount > 0 && !r.IsApplied {
		fmt.Fprintln(buffered, lossCause, "Copy the backup again or use another one now, before clients can write.")
	} else if lostCount > 0 {
		fmt.Fprintln(buffered, "The lost objects stay listed and fail to read.", lossCause, `Remove them with "shardwalk recover --set N --confirm --delete-lost", `+
			"and upload only those again. The cluster is in service, so a second restore would discard every write since this one.")
	}
	switch {
	case len(r.JoiningNodes) > 0 && r.IsApplied:
		fmt.Fprintf(buffered, "These nodes have joined the restored cluster: %s.\n", strings.Join(r.JoiningNodes, ", "))
	case len(r.JoiningNodes) > 0:
		fmt.Fprintf(buffered, "Nothing was changed. Add --confirm to let these nodes join the restored cluster: %s.\n", strings.Join(r.JoiningNodes, ", "))
	case len(r.Sets) == 0:
		fmt.Fprintf(buffered, "No set of the cluster at %s consists of copies, so there is nothing to restore. "+
			"If it was restored from copies that keep the creation times of files, such as block snapshots, add --assume-copies.\n", r.Endpoint)
	case !r.IsApplied && r.DisablesAccessKeys:
		fmt.Fprintln(buffered, "Nothing was changed. Add --confirm to serve these copies, and to disable every access key but the root key.")
	case !r.IsApplied:
		fmt.Fprintln(buffered, "Nothing was changed. Add --confirm to serve these copies.")
	default:
		fmt.Fprintf(buffered, "Lifecycle expiry is %s.\n", lifecyclePauseNotice)
		fmt.Fprintln(buffered, "The cluster is restored.")
	}
	return buffered.Flush()
}
