package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"shardwalk/internal/admin"
	"shardwalk/internal/s3/s3client"
)

const (
	statusRetryInterval = 200 * time.Millisecond
	// maxCheckedStatusAge bounds the time from a request to its answer, after which a check cannot rely on that.
	maxCheckedStatusAge = 10 * time.Second
)

// statusChecks are the flags with which "status" sets its exit status.
type statusChecks struct {
	requiresHealth             bool
	nodesToStop, rejoinedNodes []string
	timeout                    time.Duration
}

func (c *statusChecks) register(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&c.requiresHealth, "check", false, "exit with status 1 unless the cluster is healthy")
	flags.StringSliceVar(&c.nodesToStop, "safe-to-stop", nil, "exit with status 1 unless the sets of these `nodes` or racks have a quorum of healthy disks without them")
	flags.StringSliceVar(&c.rejoinedNodes, "rejoined", nil, "exit with status 1 unless these `nodes` or racks answer and their working disks vote")
	flags.DurationVar(&c.timeout, "wait", 0, "repeat a failed check for this long")
	// An unset shell variable must not pass for a successful check.
	command.PreRunE = func(*cobra.Command, []string) error {
		if flags.Changed("safe-to-stop") && len(c.nodesToStop) == 0 || flags.Changed("rejoined") && len(c.rejoinedNodes) == 0 {
			return errors.New("--safe-to-stop and --rejoined need a node name")
		}
		return nil
	}
}

func (c *statusChecks) checkStatus(status *admin.Status, age time.Duration) error {
	if age > maxCheckedStatusAge && (c.requiresHealth || len(c.nodesToStop)+len(c.rejoinedNodes) > 0) {
		return fmt.Errorf("the status took %v to arrive, and may be out of date: run the check again", age.Round(time.Second))
	}
	if c.requiresHealth && status.Health != admin.HealthOK {
		return fmt.Errorf("the cluster is %s", status.Health)
	}
	return errors.Join(status.CheckSafeToStop(c.nodesToStop), status.CheckRejoined(c.rejoinedNodes))
}

// waitForStatus returns the first status that passes the checks. After the timeout it returns the last one, if any, with the error.
// It connects again after a failed request, because no node may be listening yet, and the chosen one may stop.
func (c *statusChecks) waitForStatus(ctx context.Context, flags *adminFlags) (status *admin.Status, err error) {
	// A mistake in the flags or the files does not go away.
	if _, err := flags.listCandidates(ctx); err != nil {
		return nil, err
	}
	var client *admin.Client
	for deadline := time.Now().Add(c.timeout); ; time.Sleep(statusRetryInterval) {
		if status == nil {
			if client, err = flags.connectToAnyNode(ctx); err == nil {
				defer client.S3.Close()
			}
		}
		requestTime := time.Now()
		if client != nil {
			status, err = client.GetStatus(ctx)
		}
		if err != nil {
			status = nil
		} else {
			if client.Cluster != nil {
				status.AddCommandRacks(client.Cluster)
			}
			if err := status.CheckNodeNames(slices.Concat(c.nodesToStop, c.rejoinedNodes)); err != nil {
				return nil, err
			}
			err = c.checkStatus(status, time.Since(requestTime))
		}
		if isRefused := s3client.GetStatusCode(err)/100 == 4; err == nil || isRefused || ctx.Err() != nil || time.Now().After(deadline) {
			return status, err
		}
	}
}
