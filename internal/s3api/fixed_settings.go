package s3api

import (
	"encoding/xml"
	"net/http"

	"shardwalk/internal/s3/listxml"
)

// fixedSetting is a subresource that no request can change. A read gets what S3 answers for a private bucket or
// object without that setting, which is exact. After a 501, clients guess: mc calls the bucket anonymous.
type fixedSetting struct {
	operationName string
	resource      resourceKind
	selector      string
	// The answer is failure, or else a document with the element root, whose inner XML is content.
	root, content string
	failure       *apiError
}

const (
	privateACL = `<Owner>` + listxml.OwnerFields + `</Owner><AccessControlList><Grant>` +
		`<Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="CanonicalUser">` + listxml.OwnerFields + `</Grantee>` +
		`<Permission>FULL_CONTROL</Permission></Grant></AccessControlList>`
	// emptyConfigurationList answers a selector that lists configurations, unless the parameter "id" names one.
	emptyConfigurationList = `<IsTruncated>false</IsTruncated>`
)

var errNoObjectLock = newBadRequest("InvalidRequest", "The bucket has no Object Lock configuration.")

var fixedSettings = []fixedSetting{
	{"GetBucketLocation", bucketResource, "location", "LocationConstraint", "", nil},
	{"GetBucketAcl", bucketResource, "acl", "AccessControlPolicy", privateACL, nil},
	{"GetBucketLogging", bucketResource, "logging", "BucketLoggingStatus", "", nil},
	{"GetBucketNotificationConfiguration", bucketResource, "notification", "NotificationConfiguration", "", nil},
	{"GetBucketAccelerateConfiguration", bucketResource, "accelerate", "AccelerateConfiguration", "", nil},
	{"GetBucketRequestPayment", bucketResource, "requestPayment", "RequestPaymentConfiguration", "<Payer>BucketOwner</Payer>", nil},
	{"GetBucketAbac", bucketResource, "abac", "AbacStatus", "<Status>Disabled</Status>", nil},

	{"ListBucketAnalyticsConfigurations", bucketResource, "analytics", "ListBucketAnalyticsConfigurationResult", emptyConfigurationList, nil},
	{"ListBucketIntelligentTieringConfigurations", bucketResource, "intelligent-tiering", "ListIntelligentTieringConfigurationsResult", emptyConfigurationList, nil},
	{"ListBucketInventoryConfigurations", bucketResource, "inventory", "ListInventoryConfigurationsResult", emptyConfigurationList, nil},
	{"ListBucketMetricsConfigurations", bucketResource, "metrics", "ListMetricsConfigurationsResult", emptyConfigurationList, nil},

	{"GetBucketPolicy", bucketResource, "policy", "", "", newUnsetError("NoSuchBucketPolicy", "policy")},
	{"GetBucketPolicyStatus", bucketResource, "policyStatus", "", "", newUnsetError("NoSuchBucketPolicy", "policy")},
	{"GetBucketTagging", bucketResource, "tagging", "", "", newUnsetError("NoSuchTagSet", "tags")},
	{"GetBucketEncryption", bucketResource, "encryption", "", "", newUnsetError("ServerSideEncryptionConfigurationNotFoundError", "server-side encryption configuration")},
	{"GetObjectLockConfiguration", bucketResource, "object-lock", "", "", newUnsetError("ObjectLockConfigurationNotFoundError", "Object Lock configuration")},
	{"GetBucketReplication", bucketResource, "replication", "", "", newUnsetError("ReplicationConfigurationNotFoundError", "replication configuration")},
	{"GetBucketWebsite", bucketResource, "website", "", "", newUnsetError("NoSuchWebsiteConfiguration", "website configuration")},
	{"GetPublicAccessBlock", bucketResource, "publicAccessBlock", "", "", newUnsetError("NoSuchPublicAccessBlockConfiguration", "public access block configuration")},
	{"GetBucketOwnershipControls", bucketResource, "ownershipControls", "", "", newUnsetError("OwnershipControlsNotFoundError", "ownership controls")},

	{"GetObjectTagging", objectResource, "tagging", "Tagging", "<TagSet></TagSet>", nil},
	{"GetObjectAcl", objectResource, "acl", "AccessControlPolicy", privateACL, nil},
	{"GetObjectRetention", objectResource, "retention", "", "", errNoObjectLock},
	{"GetObjectLegalHold", objectResource, "legal-hold", "", "", errNoObjectLock},
}

func newUnsetError(code, settingName string) *apiError {
	return newError(http.StatusNotFound, code, "The bucket has no %s.", settingName)
}

// listFixedSettingReads returns the rows of the routing table for fixedSettings.
func (h *Handler) listFixedSettingReads() (reads []operation) {
	for _, setting := range fixedSettings {
		read := operation{
			name: setting.operationName, method: http.MethodGet, resource: setting.resource, selector: setting.selector, permission: anyReadPermission,
			serve: func(r *request) error { return h.getFixedSetting(r, &setting) },
		}
		if setting.resource == objectResource {
			read.parameters, read.permission = []string{versionIDParameter}, readPermission
		}
		reads = append(reads, read)
	}
	return reads
}

func (h *Handler) getFixedSetting(r *request, setting *fixedSetting) (err error) {
	if setting.resource == objectResource {
		_, err = h.headRequestedVersion(r)
	} else {
		_, err = h.options.Buckets.Get(r.ctx, r.bucket)
	}
	switch {
	case err != nil:
		return err
	case setting.failure != nil:
		return setting.failure.WithDetail("BucketName", r.bucket)
	case setting.content == emptyConfigurationList && r.query.Has("id"):
		return newUnsetError("NoSuchConfiguration", setting.selector+" configuration with this id")
	}
	return r.writeXML(struct {
		XMLName xml.Name
		Content string `xml:",innerxml"`
	}{xml.Name{Space: xmlNamespace, Local: setting.root}, setting.content})
}
