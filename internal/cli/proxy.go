package cli

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"shardwalk/internal/config"
	"shardwalk/internal/proxy"
	"shardwalk/internal/proxy/forward"
)

func newProxyCommand() *cobra.Command {
	var connection s3ConnectionFlags
	var address string
	var extraProfiles []string
	memoryBytes := config.ByteSize(proxy.DefaultMemoryBytes)
	command := &cobra.Command{
		Use:   "proxy",
		Short: "Serve S3 on this machine, with fast listings and failover",
		Long: `Serve S3 on this machine until SIGINT or SIGTERM. Clients change only their endpoint.

The proxy answers listings that are signed with one of its access keys from compact blocks, which it
shares among its clients. It passes all other requests to a healthy node.`,
		Example: "  shardwalk proxy --endpoints 'https://store{01..48}:9000' &\n  aws --endpoint-url http://127.0.0.1:8900 s3 ls --recursive s3://results",
		Args:    cobra.NoArgs,
	}
	connection.register(command.Flags())
	command.Flags().StringVar(&address, "listen", "127.0.0.1:8900", "address to serve plain HTTP on, as HOST:PORT")
	command.Flags().StringSliceVar(&extraProfiles, "extra-profiles", nil, "AWS profiles of further access keys whose listings the proxy answers, comma-separated")
	command.Flags().Var(config.NewSizeFlag(&memoryBytes), "memory", "limit on the memory of the process")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if memoryBytes < proxy.MinMemoryBytes {
			return fmt.Errorf("--memory is %v, expected at least %v", memoryBytes, config.ByteSize(proxy.MinMemoryBytes))
		}
		listenAddress, err := net.ResolveTCPAddr("tcp", address)
		if err != nil || address == "" {
			return fmt.Errorf("--listen %q must be HOST:PORT, with a host name or address of this machine", address)
		}
		options, err := loadProxyOptions(command.Context(), &connection, extraProfiles)
		if err != nil {
			return err
		}
		if err := checkNoLoop(listenAddress, options.Endpoints); err != nil {
			return err
		}
		options.MemoryBytes, options.Logger = int64(memoryBytes), slog.New(slog.NewJSONHandler(escapingWriter{command.ErrOrStderr()}, nil))
		signal.Ignore(syscall.SIGHUP)
		return proxy.Run(command.Context(), address, options)
	}
	return command
}

func loadProxyOptions(ctx context.Context, connection *s3ConnectionFlags, extraProfiles []string) (proxy.Options, error) {
	clientConfig, endpoints, _, err := connection.loadConfig(ctx)
	if err != nil {
		return proxy.Options{}, err
	}
	options := proxy.Options{
		Endpoints: endpoints, Keys: []proxy.Key{{ID: clientConfig.AccessKey, Secret: clientConfig.SecretKey}},
		Transport: forward.NewReloadingTransport(clientConfig.TLS, func() (*tls.Config, error) {
			reloaded, _, _, err := connection.loadConfig(ctx)
			return reloaded.TLS, err
		}),
	}
	for _, profile := range extraProfiles {
		extra, _, err := (&s3ConnectionFlags{endpoints: endpoints, profile: strings.TrimSpace(profile)}).loadAWSConfig(ctx)
		if err != nil {
			return proxy.Options{}, fmt.Errorf("--extra-profiles %q: %w", profile, err)
		}
		options.Keys = append(options.Keys, proxy.Key{ID: extra.AccessKey, Secret: extra.SecretKey})
	}
	return options, nil
}

// checkNoLoop catches an AWS_ENDPOINT_URL that was meant for the proxy's clients.
func checkNoLoop(listenAddress *net.TCPAddr, endpoints []string) error {
	for _, endpoint := range endpoints {
		parsed, err := url.Parse(endpoint)
		if err != nil || parsed.User != nil || parsed.RawQuery != "" || parsed.Port() != fmt.Sprint(listenAddress.Port) {
			continue // proxy.New reports a malformed endpoint.
		}
		target, err := net.ResolveTCPAddr("tcp", parsed.Host)
		if err == nil && (target.IP.Equal(listenAddress.IP) || target.IP.IsLoopback() && (listenAddress.IP == nil || listenAddress.IP.IsUnspecified())) {
			return fmt.Errorf("the endpoint %s is the proxy's own address: pass the nodes' addresses with --endpoints", endpoint)
		}
	}
	return nil
}
