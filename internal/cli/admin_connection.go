package cli

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"shardwalk/internal/admin"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/devcluster"
)

var devClusterFile = filepath.Join(devcluster.DefaultDataDir, config.ClusterFileName)

// adminFlags select the cluster and the output format of an admin command.
type adminFlags struct {
	s3ConnectionFlags
	clusterPath string
	isJSON      bool
}

// adminAction returns a result for --json, and a function that prints it for people.
type adminAction func(ctx context.Context, client *admin.Client, arguments []string) (result any, printText func(io.Writer) error, err error)

func (f *adminFlags) registerAll(command *cobra.Command) {
	f.register(command.Flags())
	command.Flags().StringVar(&f.clusterPath, "cluster", "", "cluster file, which supplies endpoints and root credentials (default "+
		clusterFileVariable+", "+systemClusterFile+" or that of ./"+devcluster.DefaultDataDir+")")
	command.Flags().BoolVar(&f.isJSON, "json", false, "print JSON")
	for _, name := range []string{"dev-dir", "endpoints", "profile"} {
		command.MarkFlagsMutuallyExclusive("cluster", name)
	}
}

// printResult prints result as JSON, or with printText.
func (f *adminFlags) printResult(output io.Writer, result any, printText func(io.Writer) error) error {
	if !f.isJSON {
		return printText(output)
	}
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(result)
}

// bindAdminAction gives command the connection flags, and makes it run action. An action may return both
// a result and an error.
func bindAdminAction(command *cobra.Command, action adminAction) *cobra.Command {
	var flags adminFlags
	flags.registerAll(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runAction(command, arguments, action)
	}
	return command
}

func (f *adminFlags) runAction(command *cobra.Command, arguments []string, action adminAction) error {
	client, err := f.connectToAnyNode(command.Context())
	if err != nil {
		return err
	}
	defer client.S3.Close()
	result, printText, err := action(command.Context(), client, arguments)
	if printText == nil {
		return err
	}
	return errors.Join(f.printResult(command.OutOrStdout(), result, printText), err)
}

// findClusterFile returns "" if the endpoints and credentials are to come from the AWS configuration.
func (f *adminFlags) findClusterFile() string {
	switch {
	case f.clusterPath != "":
		return f.clusterPath
	case len(f.endpoints) > 0 || f.profile != "":
		return ""
	case f.devDirectory != "":
		// The info file is absent while a set is beyond parity, which is when the admin commands are needed.
		return filepath.Join(f.devDirectory, config.ClusterFileName)
	case os.Getenv(clusterFileVariable) != "":
		return os.Getenv(clusterFileVariable)
	}
	for _, path := range []string{systemClusterFile, devClusterFile} {
		if _, err := os.Stat(path); err == nil {
			return path
		}
	}
	return ""
}

// connectToLocalCluster is for flags without an endpoint. The root key stands in only if no access key is given.
func (f *s3ConnectionFlags) connectToLocalCluster(ctx context.Context) ([]*s3client.Client, error) {
	path := (&adminFlags{s3ConnectionFlags: *f}).findClusterFile()
	if path == "" {
		return nil, errNoEndpoint
	} else if _, err := os.Stat(devClusterFile); err == nil && path == systemClusterFile && os.Getenv(clusterFileVariable) == "" && !isSameFile(path, devClusterFile) {
		return nil, fmt.Errorf("both %s and %s describe a cluster: pass --dev-dir or --endpoints, or set %s", path, devClusterFile, clusterFileVariable)
	}
	clientConfig, endpoints, err := loadRootConfig(path)
	if err != nil {
		return nil, err
	}
	profile, err := f.loadProfile(ctx)
	if err != nil {
		return nil, err
	}
	// The default profile is older than a trial cluster, and cannot be meant for it.
	hasDefaultKey := path != devClusterFile && (profile.Credentials.HasKeys() || profile.CredentialProcess != "")
	if hasDefaultKey || profile.environment.Credentials.HasKeys() || profile.environment.SharedConfigProfile != "" {
		given, _, err := (&s3ConnectionFlags{endpoints: endpoints}).loadAWSConfig(ctx)
		if err != nil {
			return nil, err
		}
		given.TLS = clientConfig.TLS
		clientConfig = given
	}
	return s3client.NewClients(clientConfig, endpoints)
}

// listCandidates returns a client for each endpoint, in the order of the cluster file if there is one.
func (f *adminFlags) listCandidates(ctx context.Context) ([]*s3client.Client, error) {
	if path := f.findClusterFile(); path != "" {
		return newRootClients(path)
	}
	candidates, _, err := f.connect(ctx)
	return candidates, err
}

func (f *adminFlags) connectToAnyNode(ctx context.Context) (*admin.Client, error) {
	candidates, err := f.listCandidates(ctx)
	if err != nil {
		return nil, err
	}
	client, err := admin.Connect(ctx, candidates)
	if path := f.findClusterFile(); err == nil && path != "" {
		cluster, secrets, err := loadClusterFiles(path)
		if err != nil {
			return nil, err
		}
		client.StatusKey, client.Cluster = admin.DeriveStatusKey(secrets), cluster
	}
	return client, err
}

func loadClusterFiles(clusterPath string) (*config.Cluster, *config.Secrets, error) {
	cluster, err := config.Load(clusterPath)
	if err != nil {
		return nil, nil, err
	}
	secrets, err := config.LoadSecrets(cluster.SecretsFile)
	return cluster, secrets, err
}

func newRootClients(clusterPath string) ([]*s3client.Client, error) {
	clientConfig, endpoints, err := loadRootConfig(clusterPath)
	if err != nil {
		return nil, err
	}
	return s3client.NewClients(clientConfig, endpoints)
}

// loadRootConfig returns the root key and the endpoints of a cluster file.
func loadRootConfig(clusterPath string) (clientConfig s3client.Config, endpoints []string, err error) {
	cluster, secrets, err := loadClusterFiles(clusterPath)
	if err != nil {
		return clientConfig, nil, err
	}
	tlsConfig, err := config.NewClientTLSConfig(os.Getenv("AWS_CA_BUNDLE"), cluster.S3.TLSCertificateFile)
	if err != nil {
		return clientConfig, nil, err
	}
	issuer, err := secrets.DeriveAuthority()
	if err != nil {
		return clientConfig, nil, err
	}
	// The pool is nil only if no certificate file is set, and the nodes then use no other authority.
	tlsConfig.RootCAs = cmp.Or(tlsConfig.RootCAs, x509.NewCertPool())
	tlsConfig.RootCAs.AddCert(issuer.Certificate)
	endpoints = make([]string, len(cluster.Nodes))
	for index := range endpoints {
		endpoints[index] = cluster.GetEndpoint(layout.NodeIndex(index))
	}
	return s3client.Config{AccessKey: secrets.RootAccessKey, SecretKey: secrets.RootSecretKey, TLS: tlsConfig}, endpoints, nil
}

// newCommandGroup returns a command that only holds others. Unlike cobra's default, it refuses an unknown subcommand.
func newCommandGroup(name, summary string, members ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(members...)
	return group
}
