package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/spf13/pflag"

	"shardwalk/internal/config"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/devcluster"
)

var errNoEndpoint = errors.New("no endpoint: pass --endpoints or --dev-dir, or set AWS_ENDPOINT_URL")

// s3ConnectionFlags select the endpoints and credentials of a command that is an S3 client.
type s3ConnectionFlags struct {
	devDirectory string
	endpoints    []string
	profile      string
	// overridesDevEndpoints lets endpoints replace those of devDirectory.
	overridesDevEndpoints bool
}

func (f *s3ConnectionFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&f.devDirectory, "dev-dir", "", `data directory of a running "shardwalk dev", which supplies endpoints and credentials`)
	flags.StringSliceVar(&f.endpoints, "endpoints", nil, "S3 endpoints, comma-separated, with ranges as in http://store{01..48}:9000 (default the endpoint_url of --profile, or AWS_ENDPOINT_URL)")
	flags.StringVar(&f.profile, "profile", "", "AWS profile (default AWS_PROFILE, or the AWS environment variables)")
}

// connect returns one client for each endpoint, and the info file if --dev-dir is set.
func (f *s3ConnectionFlags) connect(ctx context.Context) (clients []*s3client.Client, clusterInfo *devcluster.Info, err error) {
	clientConfig, endpoints, clusterInfo, err := f.loadConfig(ctx)
	if err != nil {
		return nil, nil, err
	}
	clients, err = s3client.NewClients(clientConfig, endpoints)
	return clients, clusterInfo, err
}

// loadConfig returns the credentials and the endpoints, and the info file if --dev-dir is set.
func (f *s3ConnectionFlags) loadConfig(ctx context.Context) (clientConfig s3client.Config, endpoints []string, clusterInfo *devcluster.Info, err error) {
	if f.devDirectory == "" {
		clientConfig, endpoints, err = f.loadAWSConfig(ctx)
	} else if f.profile != "" || len(f.endpoints) > 0 && !f.overridesDevEndpoints {
		err = errors.New("--dev-dir supplies the endpoints and credentials, so it excludes --endpoints and --profile")
	} else if clusterInfo, err = devcluster.ReadInfo(filepath.Join(f.devDirectory, devcluster.InfoFileName)); err == nil {
		clientConfig = s3client.Config{AccessKey: clusterInfo.AccessKey, SecretKey: clusterInfo.SecretKey, Region: clusterInfo.Region}
		endpoints = clusterInfo.GetEndpoints()
		if clientConfig.TLS, err = config.NewClientTLSConfig(clusterInfo.CACertificate); err == nil && f.overridesDevEndpoints {
			endpoints, err = expandURLs(f.endpoints)
		}
	}
	return clientConfig, endpoints, clusterInfo, err
}

// loadAWSConfig reads the AWS environment variables and shared files. It never asks the instance metadata service, and has no
// default endpoint. The endpoint and the authority of a profile that a flag names precede those of the environment, as its key does.
func (f *s3ConnectionFlags) loadAWSConfig(ctx context.Context) (result s3client.Config, endpoints []string, err error) {
	options := []func(*awsconfig.LoadOptions) error{awsconfig.WithSharedConfigProfile(f.profile), awsconfig.WithEC2IMDSClientEnableState(imds.ClientDisabled)}
	profile, err := f.loadProfile(ctx)
	if err != nil {
		return result, nil, err
	}
	var flagEndpoint, flagBundlePath string
	if f.profile != "" {
		flagEndpoint, flagBundlePath = profile.endpoint, profile.CustomCABundle
	}
	if path := cmp.Or(flagBundlePath, os.Getenv("AWS_CA_BUNDLE"), profile.CustomCABundle); path != "" {
		if relativePath, isInHome := strings.CutPrefix(path, "~/"); isInHome {
			path = filepath.Join(os.Getenv("HOME"), relativePath)
		}
		bundle, err := os.ReadFile(path)
		if err != nil {
			return result, nil, fmt.Errorf("read the CA bundle: %w", err)
		}
		options = append(options, awsconfig.WithCustomCABundle(bytes.NewReader(bundle)))
	}
	loaded, err := awsconfig.LoadDefaultConfig(ctx, options...)
	if err != nil {
		return result, nil, fmt.Errorf("load the AWS configuration: %w", err)
	}
	patterns := f.endpoints
	if len(patterns) == 0 {
		patterns = []string{cmp.Or(flagEndpoint, findConfiguredEndpoint(ctx, loaded))}
	}
	if patterns[0] == "" {
		return result, nil, errNoEndpoint
	}
	if endpoints, err = expandURLs(patterns); err != nil {
		return result, nil, err
	}
	credentials, err := loaded.Credentials.Retrieve(ctx)
	if err != nil {
		return result, nil, fmt.Errorf("no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or pass --profile (%w)", err)
	}
	result = s3client.Config{AccessKey: credentials.AccessKeyID, SecretKey: credentials.SecretAccessKey, SessionToken: credentials.SessionToken, Region: loaded.Region}
	if httpClient, ok := loaded.HTTPClient.(*awshttp.BuildableClient); ok {
		// Only the pool from AWS_CA_BUNDLE or ca_bundle is taken: the rest offers HTTP/2, which s3client does not speak.
		if tlsConfig := httpClient.GetTransport().TLSClientConfig; tlsConfig != nil {
			result.TLS = &tls.Config{RootCAs: tlsConfig.RootCAs}
		}
	}
	return result, endpoints, nil
}

// loadProfile fails if the command would use an endpoint or an access key of the profile that the files have, but the parser has skipped.
func (f *s3ConnectionFlags) loadProfile(ctx context.Context) (awsProfile, error) {
	profile, err := loadAWSProfile(ctx, f.profile)
	if err != nil {
		return profile, fmt.Errorf("load the AWS configuration: %w", err)
	}
	if f.profile == "" && !profile.environment.Credentials.HasKeys() && os.Getenv("AWS_ACCESS_KEY_ID")+os.Getenv("AWS_SECRET_ACCESS_KEY") != "" {
		// The SDK would go on with the key of a profile.
		return profile, errors.New("no credentials: only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY is set")
	}
	if profile.endpoint == "" && len(f.endpoints) == 0 && (f.profile != "" || os.Getenv("AWS_ENDPOINT_URL")+os.Getenv("AWS_ENDPOINT_URL_S3") == "") {
		err = profile.checkAbsent(endpointSettingPattern)
	}
	if err == nil && !profile.Credentials.HasKeys() && (f.profile != "" || !profile.environment.Credentials.HasKeys()) {
		err = profile.checkAbsent(accessKeySettingPattern)
	}
	return profile, err
}

// hasOwnEndpoint reports whether the flags or their profile have an endpoint. One side of two stores needs one, because that of
// the environment is the other side's.
func (f *s3ConnectionFlags) hasOwnEndpoint(ctx context.Context) (bool, error) {
	if len(f.endpoints) > 0 {
		return true, nil
	}
	profile, err := f.loadProfile(ctx)
	return profile.endpoint != "", err
}

// findConfiguredEndpoint follows the SDKs' precedence: AWS_ENDPOINT_URL_S3,
// AWS_ENDPOINT_URL, the profile's services section, the profile's endpoint_url.
func findConfiguredEndpoint(ctx context.Context, loaded aws.Config) string {
	for _, source := range loaded.ConfigSources {
		if provider, ok := source.(interface {
			GetServiceBaseEndpoint(ctx context.Context, serviceID string) (string, bool, error)
		}); ok {
			if endpoint, found, _ := provider.GetServiceBaseEndpoint(ctx, "S3"); found {
				return endpoint
			}
			if os.Getenv("AWS_ENDPOINT_URL") != "" {
				break
			}
		}
	}
	return aws.ToString(loaded.BaseEndpoint)
}

// expandURLs expands the ranges in a list flag, ignoring spaces after its commas.
func expandURLs(patterns []string) ([]string, error) {
	urls, err := config.ExpandAllRanges(patterns)
	for index := range urls {
		urls[index] = strings.TrimSpace(urls[index])
	}
	return urls, err
}
