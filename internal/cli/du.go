package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"shardwalk/internal/inventory"
	"shardwalk/internal/s3/s3client"
)

// duOptions are the flags of du.
type duOptions struct {
	store                             sourceFlags
	depth                             int
	useJSON, exactBytes, sumsVersions bool
}

func newDuCommand() *cobra.Command {
	var options duOptions
	command := &cobra.Command{
		Use:   "du [s3://BUCKET[/PREFIX]]",
		Short: "Print object counts and bytes by prefix",
		Long: `Print object counts and bytes by prefix.

Each line holds the objects and bytes under a directory, at any depth. The last line is the total.
Without an argument, it sums every bucket, and the buckets are the first level of directories.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.depth < 0 {
				return fmt.Errorf("depth %d must not be negative", options.depth)
			}
			if len(arguments) == 0 {
				return options.sumAllBuckets(command)
			}
			source, err := options.store.openSource(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			defer source.Endpoints.Close()
			return options.sumSource(command, source, options.depth, func(usage inventory.Usage) error {
				return options.printUsage(command.OutOrStdout(), inventory.Location{Bucket: source.Bucket, Prefix: usage.Prefix}.String(), "", usage)
			})
		},
	}
	flags := command.Flags()
	options.store.register(flags)
	options.store.registerScanFlags(flags)
	flags.IntVar(&options.depth, "depth", 1, "directory levels below the prefix to print; 0 prints the total only")
	flags.BoolVar(&options.exactBytes, "bytes", false, "print sizes in bytes")
	flags.BoolVar(&options.sumsVersions, "versions", false, "count every version of an object, not only the current one")
	flags.BoolVar(&options.useJSON, "json", false, "print JSON Lines with prefix, objects and bytes, and without an argument also bucket")
	return command
}

func (o *duOptions) sumSource(command *cobra.Command, source *inventory.Source, depth int, report func(inventory.Usage) error) error {
	clearBar := showProgress(command.ErrOrStderr(), source)
	defer clearBar()
	sumUsage := inventory.SumUsage
	if o.sumsVersions {
		sumUsage = inventory.SumVersionUsage
	}
	return sumUsage(command.Context(), source, depth, func(usage inventory.Usage) error {
		if isTerminal(command.OutOrStdout()) {
			clearBar()
		}
		return report(usage)
	})
}

// sumAllBuckets continues after a bucket that the access key may not list whole, but then prints no total.
func (o *duOptions) sumAllBuckets(command *cobra.Command) error {
	endpoints, err := o.store.openEndpoints(command.Context())
	if err != nil {
		return err
	}
	defer endpoints.Close()
	var buckets []string
	if err := endpoints.Retry(command.Context(), 0, func(ctx context.Context, client *s3client.Client) (err error) {
		buckets, err = client.ListBuckets(ctx)
		return err
	}); err != nil {
		return fmt.Errorf("list the buckets: %w", err)
	}
	var total inventory.Usage
	var refusals error
	for _, bucket := range buckets {
		source := o.store.newSource(endpoints, inventory.Location{Bucket: bucket})
		err := o.sumSource(command, source, max(o.depth-1, 0), func(usage inventory.Usage) error {
			if usage.Prefix == "" {
				total.ObjectCount, total.ByteCount = total.ObjectCount+usage.ObjectCount, total.ByteCount+usage.ByteCount
			}
			if o.depth == 0 {
				return nil
			}
			return o.printUsage(command.OutOrStdout(), inventory.Location{Bucket: bucket, Prefix: usage.Prefix}.String(), bucket, usage)
		})
		switch code := s3client.GetErrorCode(err); {
		case code == "AccessDenied":
			refusals = errors.Join(refusals, err)
		case err != nil && code != "NoSuchBucket": // A bucket that was deleted meanwhile was empty.
			return errors.Join(refusals, err)
		}
	}
	if refusals != nil {
		return refusals
	}
	return o.printUsage(command.OutOrStdout(), "s3://", "", total)
}

// printUsage names usage by label in text, and by its prefix and any bucket in JSON.
func (o *duOptions) printUsage(output io.Writer, label, bucket string, usage inventory.Usage) (err error) {
	if o.useJSON {
		line := []byte("{")
		if bucket != "" {
			line = append(inventory.AppendJSON(append(line, `"bucket":`...), []byte(bucket)), ',')
		}
		_, err = fmt.Fprintf(output, `%s"prefix":%s,"objects":%d,"bytes":%d}`+"\n", line, inventory.AppendJSON(nil, []byte(usage.Prefix)), usage.ObjectCount, usage.ByteCount)
		return err
	}
	size := humanize.IBytes(uint64(usage.ByteCount))
	if o.exactBytes {
		size = strconv.FormatInt(usage.ByteCount, 10)
	}
	_, err = fmt.Fprintf(output, "%12d  %14s  %s\n", usage.ObjectCount, size, inventory.AppendText(nil, []byte(label)))
	return err
}
