package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"shardwalk/internal/admin"
)

const lifecyclePauseNotice = `paused by a restore or a recovery; check the rules of each bucket, then run "shardwalk lifecycle resume"`

func newLifecycleCommand() *cobra.Command {
	resume := &cobra.Command{
		Use:   "resume",
		Short: "Resume lifecycle expiry after a restore or a recovery",
		Long: `Resume lifecycle expiry after a restore or a recovery. Either can bring back rules that were changed or
removed later, so first check the rules of each bucket. Everything that is due today is then deleted.`,
		Args: cobra.NoArgs,
	}
	return newCommandGroup("lifecycle", "Resume lifecycle expiry",
		bindAdminAction(resume, func(ctx context.Context, client *admin.Client, _ []string) (any, func(io.Writer) error, error) {
			result, err := client.ResumeLifecycle(ctx)
			return result, func(output io.Writer) error {
				text := "Lifecycle expiry was not paused."
				if result.WasPaused {
					text = "Lifecycle expiry is resumed."
				}
				_, err := fmt.Fprintln(output, text)
				return err
			}, err
		}))
}
