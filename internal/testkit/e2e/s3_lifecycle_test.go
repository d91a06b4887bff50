package e2e

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"shardwalk/internal/config"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

var frequentLifecycleScans = config.Overrides{"maintenance.lifecycle_interval": "100ms"}

func (f *s3Fixture) putLifecycleRules(rules ...types.LifecycleRule) error {
	_, err := f.client.PutBucketLifecycleConfiguration(f.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: f.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
		TransitionDefaultMinimumObjectSize: types.TransitionDefaultMinimumObjectSizeAllStorageClasses128k,
	})
	return err
}

func TestLifecycleConfiguration(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{Settings: frequentLifecycleScans})
	rules := []types.LifecycleRule{
		{
			ID: new("logs <1>"), Status: types.ExpirationStatusEnabled, Expiration: &types.LifecycleExpiration{Days: new(int32(30))},
			Filter:                      &types.LifecycleRuleFilter{And: &types.LifecycleRuleAndOperator{Prefix: new("logs/"), ObjectSizeGreaterThan: new(int64(0))}},
			NoncurrentVersionExpiration: &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(7)), NewerNoncurrentVersions: new(int32(3))},
		},
		{
			ID: new("uploads"), Status: types.ExpirationStatusDisabled, Filter: &types.LifecycleRuleFilter{},
			AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(1))},
		},
	}
	tagged := rules[0]
	tagged.ID, tagged.Filter = nil, &types.LifecycleRuleFilter{Tag: &types.Tag{Key: new("a"), Value: new("b")}}
	for _, f := range []*s3Fixture{newS3Fixture(t, cluster.Info), newS3Fixture(t, devtest.StartProxy(t, cluster.Info).Info)} {
		f.expectSuccess(f.putLifecycleRules(rules...))
		f.expectCode(f.putLifecycleRules(rules[1], tagged), "NotImplemented")
		f.expectCode(f.putLifecycleRules(rules[1], rules[1]), "InvalidArgument")
		_, err := f.client.PutBucketLifecycleConfiguration(f.Context(), &s3.PutBucketLifecycleConfigurationInput{
			Bucket: f.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules[:1]},
			TransitionDefaultMinimumObjectSize: types.TransitionDefaultMinimumObjectSizeVariesByStorageClass,
		})
		f.expectCode(err, "NotImplemented")
		f.expectStatus(http.StatusBadRequest, http.MethodPut, "?lifecycle")
		pipeline := f.withNewKey(accesskey.Grant{ReadWriteScopes: []string{*f.bucket}})
		pipeline.expectCode(pipeline.putLifecycleRules(rules[1]), "AccessDenied")
		pipeline.expectStatus(http.StatusForbidden, http.MethodDelete, "?lifecycle")
		stored, err := pipeline.client.GetBucketLifecycleConfiguration(f.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: f.bucket})
		f.expectSuccess(err)
		// The AWS provider of OpenTofu polls until both the rules and this value equal what it has sent.
		f.expectEqual("the transition size", types.TransitionDefaultMinimumObjectSizeAllStorageClasses128k, stored.TransitionDefaultMinimumObjectSize)
		expected, _ := json.Marshal(rules)
		actual, _ := json.Marshal(stored.Rules)
		f.expectEqual("the stored rules", string(expected), string(actual))
		f.expectStatus(http.StatusNoContent, http.MethodDelete, "?lifecycle")
		f.expectStatus(http.StatusNotFound, http.MethodGet, "?lifecycle")
		f.expectStatus(http.StatusOK, http.MethodHead, "")
		resumption, err := f.newAdminClient().ResumeLifecycle(f.Context())
		f.expectSuccess(err)
		f.expectEqual("expiry was paused", false, resumption.WasPaused)
	}
}
