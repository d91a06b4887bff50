package e2e

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/prometheus/client_golang/prometheus"

	"shardwalk/internal/admin"
	"shardwalk/internal/proxy"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

func TestSharedProxyLimitsAndCountsEachKey(t *testing.T) {
	t.Parallel()
	root := newS3Fixture(t, devtest.StartCluster(t, devcluster.Options{NodeCount: 1, DisksPerNode: 1}).Info)
	options := proxy.Options{Endpoints: root.clusterInfo.GetEndpoints(), Logger: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry()}
	jobs := map[string]*s3Fixture{}
	for _, prefix := range []string{"p001/", "p002/"} {
		job := root.withNewKey(accesskey.Grant{ReadOnlyScopes: []string{*root.bucket + "/" + prefix}})
		jobs[prefix], options.Keys = job, append(options.Keys, proxy.Key{ID: job.clusterInfo.AccessKey, Secret: job.clusterInfo.SecretKey})
		for index := range 6 {
			root.putObject(fmt.Sprint(prefix, index), nil)
		}
	}
	handler, err := proxy.New(options)
	root.expectSuccess(err)
	defer handler.Close()
	root.expectSuccess(handler.CheckCluster(t.Context()))
	server := httptest.NewServer(handler)
	defer server.Close()

	for prefix, job := range jobs {
		job.clusterInfo.Nodes = slices.Clone(job.clusterInfo.Nodes)
		job.clusterInfo.Nodes[0].Endpoint = server.URL
		client := job.newClient(0, job.clusterInfo.AccessKey, job.clusterInfo.SecretKey)
		// A proxy forwards a page when its node is slow, so passes are repeated until it has answered one itself.
		for deadline, isCounted := time.Now().Add(2*time.Minute), false; !isCounted; {
			var keys []string
			for pages := s3.NewListObjectsV2Paginator(client, &s3.ListObjectsV2Input{Bucket: job.bucket, Prefix: &prefix, MaxKeys: new(int32(2))}); pages.HasMorePages(); {
				page, err := pages.NextPage(t.Context())
				job.expectSuccess(err)
				for _, listed := range page.Contents {
					keys = append(keys, *listed.Key)
				}
			}
			job.expectEqual("keys", []string{prefix + "0", prefix + "1", prefix + "2", prefix + "3", prefix + "4", prefix + "5"}, keys)
			usage, err := root.newAdminClient().GetUsage(t.Context())
			root.expectSuccess(err)
			isCounted = slices.ContainsFunc(usage.Accounts, func(account admin.AccountUsage) bool {
				return account.AccessKeyID == job.clusterInfo.AccessKey && account.Total.ProxiedPages > 0
			})
			if time.Now().After(deadline) {
				t.Fatalf("no proxied page of %s was counted: %+v", prefix, usage)
			}
		}
	}
	for _, query := range []string{"?list-type=2", "?list-type=2&prefix=p002/", "?prefix=p00"} {
		jobs["p001/"].expectStatus(http.StatusForbidden, http.MethodGet, query)
	}
}
