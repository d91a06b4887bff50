package e2e

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"shardwalk/internal/admin"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/accesskey"
)

func (f *s3Fixture) newAdminClient() *admin.Client {
	f.Helper()
	client, err := s3client.New(s3client.Config{
		Endpoint: f.clusterInfo.Nodes[0].Endpoint, AccessKey: f.clusterInfo.AccessKey, SecretKey: f.clusterInfo.SecretKey, Transport: f.httpClient.Transport,
	})
	f.expectSuccess(err)
	return &admin.Client{S3: client}
}

// withNewKey returns a fixture for the same bucket that signs with a new access key.
func (f *s3Fixture) withNewKey(grant accesskey.Grant) *s3Fixture {
	f.Helper()
	clusterInfo := *f.clusterInfo
	key, err := f.newAdminClient().AddKey(f.Context(), grant)
	f.expectSuccess(err)
	clusterInfo.AccessKey, clusterInfo.SecretKey = key.ID, key.Secret
	limited := *f
	limited.clusterInfo, limited.client = &clusterInfo, f.newClient(0, key.ID, key.Secret)
	return &limited
}

func (f *s3Fixture) expectStatus(expected int, method, target string, header ...string) {
	f.Helper()
	if response := f.sendRequest(f.newRequest(method, target, "", header...)); response.statusCode != expected || expected == http.StatusOK && strings.Contains(response.body, "p002") {
		f.Errorf("%s %s %q: expected status %d and nothing of p002, actual %d %s", method, target, header, expected, response.statusCode, response.body)
	}
}

func testPrefixPermissions(root *s3Fixture) {
	for _, key := range []string{"p001/a", "p002/a", "shared data/a", "shared+data/a"} {
		root.putObject(key, []byte(key))
	}
	foreignUpload := root.createUpload("p002/a", "", "")
	f := root.withNewKey(accesskey.Grant{
		ReadWriteScopes: []string{*root.bucket + "/p001/", *root.bucket + "-absent/p001/"}, ReadOnlyScopes: []string{*root.bucket + "/shared data/"},
	})
	for _, listing := range []string{"?marker=", "?list-type=2", "?list-type=2&start-after=p001/z", "?versions", "?uploads", "?shardwalk-splits&count=4"} {
		f.expectStatus(http.StatusOK, http.MethodGet, listing+"&prefix=p001/")
		f.expectStatus(http.StatusOK, http.MethodGet, listing+"&prefix=p001/&prefix=p002/")
		for _, prefix := range []string{"", "&prefix=p001", "&prefix=p002/", "&prefix=&prefix=p001/", "&delimiter=/"} {
			f.expectStatus(http.StatusForbidden, http.MethodGet, listing+prefix)
		}
	}
	const copySource = "X-Amz-Copy-Source"
	for _, target := range []string{"/p001/copy", "/p001/parts?partNumber=1&uploadId=" + *f.createUpload("p001/parts", "", "").id} {
		f.expectStatus(http.StatusOK, http.MethodPut, target, copySource, *f.bucket+"/shared+data/a")
		f.expectStatus(http.StatusNotFound, http.MethodPut, target, copySource, *f.bucket+"/p001/../p002/a")
		for _, source := range []string{"/p002/a", "/p002/absent", "/shared%2Bdata/a"} {
			f.expectStatus(http.StatusForbidden, http.MethodPut, target, copySource, *f.bucket+source)
		}
	}
	f.expectContent("p001/copy", []byte("shared data/a"))
	for _, method := range []string{http.MethodGet, http.MethodDelete} {
		f.expectStatus(http.StatusForbidden, method, "/p002/a")
		f.expectStatus(http.StatusForbidden, method, "/p002/a?uploadId="+*foreignUpload.id)
		f.expectStatus(http.StatusNotFound, method, "/p001/a?uploadId="+*foreignUpload.id)
	}
	f.expectStatus(http.StatusForbidden, http.MethodPut, "/shared%20data/a")
	f.expectStatus(http.StatusOK, http.MethodHead, "")
	f.expectStatus(http.StatusOK, http.MethodPut, "")
	f.expectStatus(http.StatusForbidden, http.MethodPut, "-absent")
	f.expectStatus(http.StatusForbidden, http.MethodDelete, "")

	deletion, err := f.client.DeleteObjects(f.Context(), &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{
		Objects: []types.ObjectIdentifier{{Key: new("p001/a")}, {Key: new("p002/a")}, {Key: new("shared data/a")}},
	}})
	f.expectSuccess(err)
	f.expectEqual("deleted and refused keys", "1 2", fmt.Sprint(len(deletion.Deleted), len(deletion.Errors)))
	root.expectContent("p002/a", []byte("p002/a"))
	f.expectContent("shared data/a", []byte("shared data/a"))
}

func testKeyWithoutDelete(root *s3Fixture) {
	f := root.withNewKey(accesskey.Grant{ReadWriteScopes: []string{*root.bucket}, DeniesDelete: true})
	f.expectStatus(http.StatusForbidden, http.MethodDelete, "")
	f.putObject("key", []byte("content"))
	f.expectStatus(http.StatusForbidden, http.MethodDelete, "/key")
	_, err := f.client.DeleteObjects(f.Context(), &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("key")}}}})
	f.expectCode(err, "AccessDenied")
	f.expectStatus(http.StatusNoContent, http.MethodDelete, "/key?uploadId="+*f.createUpload("key", "", "").id)
	f.expectContent("key", []byte("content"))
}
