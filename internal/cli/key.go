package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"shardwalk/internal/admin"
	"shardwalk/internal/store/accesskey"
)

func newKeyCommand() *cobra.Command {
	return newCommandGroup("key", "Add, list, rotate and revoke access keys",
		newKeyAddCommand(),
		bindAdminAction(&cobra.Command{Use: "list", Short: "List the access keys, without their secrets", Args: cobra.NoArgs}, listKeys),
		bindAdminAction(&cobra.Command{
			Use: "rotate ACCESS_KEY", Short: fmt.Sprintf("Replace a key's secret; the old one stops working within %v", accesskey.MaxStaleness), Args: cobra.ExactArgs(1),
		}, func(ctx context.Context, client *admin.Client, arguments []string) (any, func(io.Writer) error, error) {
			return presentCredentials(client.RotateKey(ctx, arguments[0]))
		}),
		bindAdminAction(&cobra.Command{
			Use: "revoke ACCESS_KEY", Short: fmt.Sprintf("Disable a key permanently, within %v", accesskey.MaxStaleness), Args: cobra.ExactArgs(1),
		}, func(ctx context.Context, client *admin.Client, arguments []string) (any, func(io.Writer) error, error) {
			if err := client.RevokeKey(ctx, arguments[0]); err != nil {
				return nil, nil, err
			}
			return map[string]string{"revoked": arguments[0]}, newLinePrinter("Revoked " + arguments[0]), nil
		}))
}

func newKeyAddCommand() *cobra.Command {
	var grant accesskey.Grant
	command := &cobra.Command{
		Use:   "add",
		Short: "Create a key and print its secret, which is shown only once",
		Example: `  shardwalk key add --read-only results,archive --description "nightly audit"
  shardwalk key add --read-write results/p001/ --read-only reference --no-delete`,
		Args: cobra.NoArgs,
	}
	command.Flags().StringSliceVar(&grant.ReadOnlyScopes, "read-only", nil, "each BUCKET or BUCKET/PREFIX/ that the key may list and read")
	command.Flags().StringSliceVar(&grant.ReadWriteScopes, "read-write", nil, "each BUCKET or BUCKET/PREFIX/ in which the key may also write and delete")
	command.Flags().BoolVar(&grant.DeniesDelete, "no-delete", false, "refuse the key's deletes of objects and buckets; it can still overwrite an object")
	command.Flags().BoolVar(&grant.ManagesVersions, "manage-versions", false, "also permit deleting versions by id, and changing the versioning and lifecycle of a bucket")
	command.Flags().BoolVar(&grant.IsAdmin, "admin", false, "permit everything, as the root key does")
	command.Flags().StringVar(&grant.Description, "description", "", "note that \"key list\" shows")
	command.MarkFlagsOneRequired("read-only", "read-write", "admin")
	return bindAdminAction(command, func(ctx context.Context, client *admin.Client, _ []string) (any, func(io.Writer) error, error) {
		for _, names := range [][]string{grant.ReadOnlyScopes, grant.ReadWriteScopes} {
			for index := range names {
				names[index] = strings.TrimSpace(names[index])
			}
		}
		return presentCredentials(client.AddKey(ctx, grant))
	})
}

func presentCredentials(key *accesskey.Key, err error) (any, func(io.Writer) error, error) {
	if err != nil {
		return nil, nil, err
	}
	return key, newLinePrinter("AWS_ACCESS_KEY_ID=" + key.ID + "\nAWS_SECRET_ACCESS_KEY=" + key.Secret), nil
}

func listKeys(ctx context.Context, client *admin.Client, _ []string) (any, func(io.Writer) error, error) {
	keys, err := client.ListKeys(ctx)
	if err != nil {
		return nil, nil, err
	}
	return keys, func(output io.Writer) error {
		table := newTableWriter(output)
		fmt.Fprintln(table, "ACCESS KEY\tCREATED\tLAST USED\tREAD-ONLY\tREAD-WRITE\tDESCRIPTION")
		for _, key := range keys {
			readWrite := cmp.Or(strings.Join(key.ReadWriteScopes, ","), "-")
			if key.IsAdmin {
				readWrite = "(admin)"
			}
			if key.IsDisabled {
				key.Description = strings.TrimSpace("(disabled by a recovery or a restore; rotate or revoke it) " + key.Description)
			}
			if key.DeniesDelete {
				readWrite += " (no delete)"
			}
			if key.ManagesVersions {
				readWrite += " (manage versions)"
			}
			lastUsed := "-"
			if !key.LastUsed.IsZero() {
				lastUsed = key.LastUsed.Format(time.RFC3339)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", key.ID, key.Created.Format(time.RFC3339), lastUsed,
				cmp.Or(strings.Join(key.ReadOnlyScopes, ","), "-"), readWrite, key.Description)
		}
		return table.Flush()
	}, nil
}
