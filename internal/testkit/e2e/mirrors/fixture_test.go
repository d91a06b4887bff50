//go:build linux

package mirrors

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/mirror"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/testkit/subprocess"
	"shardwalk/internal/tools/devcluster"
)

// sourceBucket is the one that the tests write, as in the manual.
const sourceBucket = "results"

// digests maps names to the MD5 of their content.
type digests map[string]string

func computeDigest(content []byte) string { return fmt.Sprintf("%x", md5.Sum(content)) }

func generateContent(size int, seed uint64) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(content)
	return content
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectDigests(t *testing.T, expected, actual digests) {
	t.Helper()
	for name, digest := range expected {
		if actual[name] != digest {
			t.Fatalf("%q: expected the MD5 %q, actual %q", name, digest, actual[name])
		}
	}
	if len(actual) != len(expected) {
		t.Fatalf("expected %d objects, actual %d", len(expected), len(actual))
	}
}

// store is a Shardwalk cluster or another S3 store. Its requests are retried.
type store struct {
	*testing.T
	config    s3client.Config
	urls      []string
	endpoints *s3client.EndpointGroup
	// cluster is nil for another store.
	cluster *devcluster.Cluster
}

func newStore(t *testing.T, config s3client.Config, urls ...string) *store {
	clients, err := s3client.NewClients(config, urls)
	requireSuccess(t, err)
	s := &store{T: t, config: config, urls: urls, endpoints: s3client.NewEndpointGroup(clients)}
	t.Cleanup(s.endpoints.Close)
	return s
}

func startCluster(t *testing.T, buckets ...string) *store {
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 4, DisksPerNode: 1, SetSize: 4, Parity: new(1)})
	s := newStore(t, s3client.Config{AccessKey: cluster.Info.AccessKey, SecretKey: cluster.Info.SecretKey}, cluster.Info.GetEndpoints()...)
	s.cluster = cluster
	s.createBuckets(buckets...)
	return s
}

func (s *store) tryRequest(request s3client.RequestFunc) error {
	return s.endpoints.Retry(s.Context(), rand.IntN(len(s.urls)), request)
}

func (s *store) createBuckets(buckets ...string) {
	for _, bucket := range buckets {
		requireSuccess(s.T, s.tryRequest(func(ctx context.Context, client *s3client.Client) error { return client.CreateBucket(ctx, bucket) }))
	}
}

func (s *store) tryPut(key string, content []byte, header http.Header) error {
	return s.tryRequest(func(ctx context.Context, client *s3client.Client) error {
		_, _, err := client.Write(ctx, s3client.Request{Method: http.MethodPut, Bucket: sourceBucket, Key: key, Body: content, Header: header})
		return err
	})
}

func (s *store) tryDelete(key string) error {
	return s.tryRequest(func(ctx context.Context, client *s3client.Client) error {
		return client.DeleteObject(ctx, sourceBucket, key)
	})
}

// putObjects writes objects of distinct content and size.
func (s *store) putObjects(prefix string, count int) {
	var group errgroup.Group
	group.SetLimit(32)
	for index := range count {
		group.Go(func() error {
			return s.tryPut(fmt.Sprintf("%s%02d/%05d", prefix, index%17, index), generateContent(16+index, uint64(index)), nil)
		})
	}
	requireSuccess(s.T, group.Wait())
}

func (s *store) putParts(key string, header http.Header, seed uint64, partSizes ...int) {
	client := s.endpoints.Clients[0]
	upload, err := client.CreateUploadWithHeader(s.Context(), sourceBucket, key, header)
	requireSuccess(s.T, err)
	parts := make([]s3client.Part, len(partSizes))
	for index, size := range partSizes {
		parts[index], err = client.UploadPart(s.Context(), upload, index+1, generateContent(size, seed+uint64(index)))
		requireSuccess(s.T, err)
	}
	_, err = client.CompleteMultipartUpload(s.Context(), upload, parts)
	requireSuccess(s.T, err)
}

// putVariedObjects writes what a sync could copy inexactly. Another seed gives other content of the same sizes.
func (s *store) putVariedObjects(seed uint64) {
	header := http.Header{
		"Content-Type": {"text/x-vcf"}, "Content-Encoding": {"gzip"}, "Content-Language": {"de"}, "Cache-Control": {"no-cache"},
		"Content-Disposition": {`attachment; filename="a b"`}, "Expires": {"Fri, 01 Jan 2038 00:00:00 GMT"}, "X-Amz-Meta-Sample": {fmt.Sprint("s  ", seed)},
	}
	for key, size := range map[string]int{"a b+c%20&?#": 3, "日本/語": 1, "empty": 0, "streamed": 1 << 20, "ranges": 17 << 20} {
		requireSuccess(s.T, s.tryPut(key, generateContent(size, seed), header))
	}
	s.putParts("uneven parts", header, seed, 5<<20+1, 6<<20, 7)
	s.putParts("one part", header, seed, 9)
}

func (s *store) listETags(bucket string) (etags digests) {
	requireSuccess(s.T, s.tryRequest(func(ctx context.Context, client *s3client.Client) error {
		etags = digests{}
		return client.VisitPages(ctx, s3client.ListRequest{Bucket: bucket, EncodeURL: true}, func(page *s3client.ListPage) error {
			for _, object := range page.Objects {
				etags[string(object.Key)] = string(object.ETag)
			}
			return nil
		})
	}))
	return etags
}

// readDigests downloads only the multipart objects.
func (s *store) readDigests(bucket string) digests {
	result := s.listETags(bucket)
	for key, etag := range result {
		if strings.Contains(etag, "-") {
			requireSuccess(s.T, s.tryRequest(func(ctx context.Context, client *s3client.Client) error {
				content, _, err := client.GetObject(ctx, bucket, key)
				result[key] = computeDigest(content)
				return err
			}))
		}
	}
	return result
}

// describeObjects returns the ETag and the stored headers of each object.
func (s *store) describeObjects(bucket string) digests {
	result := s.listETags(bucket)
	for key := range result {
		info, err := s.endpoints.Clients[0].HeadObject(s.Context(), bucket, key)
		requireSuccess(s.T, err)
		maps.DeleteFunc(info.Header, func(name string, _ []string) bool {
			return !strings.HasPrefix(name, "Content-") && !strings.HasPrefix(name, "X-Amz-Meta-") && name != "Cache-Control" && name != "Expires"
		})
		result[key] += fmt.Sprint(info.Header)
	}
	return result
}

func readDirectory(t *testing.T, top string) digests {
	result := digests{}
	requireSuccess(t, filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.Contains(path, "/.shardwalk/") {
			return err
		}
		content, err := os.ReadFile(path)
		result[path[len(top)+1:]] = computeDigest(content)
		return err
	}))
	return result
}

// user runs commands with a home directory of its own, and a store in the AWS environment variables.
type user struct {
	*testing.T
	home        string
	environment []string
}

func newUser(s *store) *user {
	home := s.TempDir()
	requireSuccess(s.T, os.Mkdir(home+"/.aws", 0o700))
	return &user{s.T, home, []string{
		"HOME=" + home, "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ENDPOINT_URL=" + s.urls[0], "AWS_ACCESS_KEY_ID=" + s.config.AccessKey, "AWS_SECRET_ACCESS_KEY=" + s.config.SecretKey,
	}}
}

func (u *user) writeProfile(name string, s *store) {
	text := fmt.Sprintf("[profile %s]\nendpoint_url = %s\naws_access_key_id = %s\naws_secret_access_key = %s\n", name, s.urls[0], s.config.AccessKey, s.config.SecretKey)
	requireSuccess(u.T, os.WriteFile(u.home+"/.aws/config", []byte(text), 0o600))
}

func (u *user) newSync(arguments ...string) *exec.Cmd {
	command := subprocess.NewCommand(u, devtest.BuildExecutable(u.T), append([]string{"sync", "--json"}, arguments...)...)
	command.Env, command.Stderr = u.environment, u.Output()
	return command
}

// outputLine is a line of --json.
type outputLine struct {
	Action, Key, Error string
	mirror.Summary
}

// runSync returns the summary.
func (u *user) runSync(expectedStatus int, arguments ...string) (summary outputLine) {
	u.Helper()
	command := u.newSync(arguments...)
	output, err := command.Output()
	if command.ProcessState.ExitCode() != expectedStatus {
		u.Fatalf("sync %q: expected the exit status %d, actual %v", arguments, expectedStatus, err)
	}
	if lines := bytes.Split(bytes.TrimSpace(output), []byte("\n")); len(output) > 0 {
		requireSuccess(u.T, json.Unmarshal(lines[len(lines)-1], &summary))
	}
	return summary
}

// readProcedure returns the arguments of each sync command in a section of the manual, with /backup replaced.
func (u *user) readProcedure(heading string, expectedCount int) (commands [][]string) {
	manual, err := os.ReadFile("../../../../docs/user/sync.md")
	requireSuccess(u.T, err)
	_, section, _ := strings.Cut(string(manual), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range regexp.MustCompile(`(?m)^ *\$ shardwalk sync (.*)$`).FindAllStringSubmatch(section, -1) {
		commands = append(commands, strings.Fields(strings.ReplaceAll(match[1], "/backup", u.home+"/backup")))
	}
	if len(commands) != expectedCount {
		u.Fatalf("expected %d commands under %q, actual %q", expectedCount, heading, commands)
	}
	return commands
}

// runStep runs the commands of the numbered step that starts with text, in a shell in the home directory.
func (u *user) runStep(pagePath, text string) {
	u.Helper()
	manual, err := os.ReadFile("../../../../docs/" + pagePath)
	requireSuccess(u.T, err)
	_, step, _ := strings.Cut(string(manual), "\n"+text)
	matches := regexp.MustCompile(`(?m)^ *\$ (?:sudo )?shardwalk (.*)$`).FindAllStringSubmatch(regexp.MustCompile(`\n(\d+\.|#+) `).Split(step, 2)[0], -1)
	if len(matches) == 0 {
		u.Fatalf("%s has no step %q with commands", pagePath, text)
	}
	for _, match := range matches {
		command := subprocess.NewCommand(u, "/bin/sh", "-c", `exec "$0" `+strings.ReplaceAll(match[1], "/backup", "backup"), devtest.BuildExecutable(u.T))
		command.Dir, command.Env, command.Stderr = u.home, u.environment, u.Output()
		if output, err := command.Output(); err != nil {
			u.Fatalf("%s: %v: %s", match[1], err, output)
		}
	}
}
