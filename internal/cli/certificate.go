package cli

import (
	"github.com/spf13/cobra"

	"shardwalk/internal/config"
)

func newCertificateCommand() *cobra.Command {
	var clusterPath, domains string
	command := &cobra.Command{
		Use:   "certificate",
		Short: "Print the certificate of the cluster's private authority, which clients must trust",
		Long: `Print the certificate of the cluster's private authority, which clients must trust.

It is valid only for the hosts and domains that the cluster file has now. Print it again after you add one.`,
		Example: "  shardwalk certificate >" + config.AuthorityFileName,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := config.Load(clusterPath)
			if err != nil {
				return err
			}
			if err := cluster.S3.Domains.AddNames(domains); err != nil {
				return err
			}
			certificate, err := cluster.EncodeAuthorityCertificate()
			if err == nil {
				_, err = command.OutOrStdout().Write(certificate)
			}
			return err
		},
	}
	addClusterFlag(command, &clusterPath)
	command.Flags().StringVar(&domains, "s3-domains", "", "further names to cover, such as those that servers get from this flag")
	return command
}
