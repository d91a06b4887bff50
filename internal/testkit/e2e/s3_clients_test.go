//go:build clients && linux

package e2e

import (
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

var (
	clientsInfoPath = flag.String("clients.manifest", "", "run against the store that this dev.json describes, one client at a time, to compare timings")
	smallFileCount  = flag.Int("clients.files", 40, "number of small files in the tree")
	largeFileBytes  = flag.Int("clients.large-bytes", 20<<20, "size of the multipart file")
)

// clientProgram holds the command lines of one client, in which $1 and $2 are the arguments.
type clientProgram struct {
	name, remotePrefix                                    string
	upload, download, copy, move, deleteTree, presignFile string
}

// rclone and s5cmd start multipart uploads at 200 MiB and 50 MiB. Their flags below lower
// those thresholds to keep the test small. All other settings are the defaults.
var clientPrograms = []clientProgram{
	{"aws", "s3://", "aws s3 sync $1 $2", "aws s3 sync $1 $2", "aws s3 cp --recursive $1 $2", "aws s3 mv --recursive $1 $2", "aws s3 rm --recursive $1", "aws s3 presign $1"},
	{
		"boto3", "s3://", "python testdata/boto3_client.py upload_tree $1 $2", "python testdata/boto3_client.py download_tree $1 $2",
		"python testdata/boto3_client.py copy_tree $1 $2", "python testdata/boto3_client.py move_tree $1 $2",
		"python testdata/boto3_client.py delete_tree $1", "python testdata/boto3_client.py presign_url $1",
	},
	{"rclone", "store:", "rclone sync --s3-upload-cutoff 16M $1 $2", "rclone sync $1 $2", "rclone copy $1 $2", "rclone move $1 $2", "rclone delete $1", "rclone link $1"},
	{"s5cmd", "s3://", "s5cmd sync --part-size 8 $1 $2", "s5cmd sync $1* $2", "s5cmd cp $1* $2", "s5cmd mv $1* $2", "s5cmd rm $1*", "s5cmd presign $1"},
	{"s3cmd", "s3://", "s3cmd sync $1 $2", "s3cmd sync $1 $2", "s3cmd cp --recursive $1 $2", "s3cmd mv --recursive $1 $2", "s3cmd del --recursive $1", "s3cmd signurl $1 +600"},
	{"mc", "store/", "mc mirror $1 $2", "mc mirror $1 $2", "mc cp --recursive $1 $2", "mc mv --recursive $1 $2", "mc rm --recursive --force $1", "mc share download $1"},
}

// TestClientWorkflows runs the real programs, which must be in PATH. With -v it logs the time of each step.
func TestClientWorkflows(t *testing.T) {
	runAll := func(t *testing.T, clusterInfo *devcluster.Info) {
		for _, program := range clientPrograms {
			t.Run(program.name, func(t *testing.T) {
				if *clientsInfoPath == "" {
					t.Parallel()
				}
				newClientSession(newS3Fixture(t, clusterInfo), program).runWorkflows()
			})
		}
	}
	if *clientsInfoPath != "" {
		clusterInfo, err := devcluster.ReadInfo(*clientsInfoPath)
		if err != nil {
			t.Fatal(err)
		}
		runAll(t, clusterInfo)
		return
	}
	for scheme, isTLS := range map[string]bool{"http": false, "https": true} {
		t.Run(scheme, func(t *testing.T) { runAll(t, devtest.StartCluster(t, devcluster.Options{TLS: &isTLS}).Info) })
	}
}

type clientSession struct {
	*s3Fixture
	program     clientProgram
	directory   string
	environment []string
}

func newClientSession(f *s3Fixture, program clientProgram) *clientSession {
	session := &clientSession{s3Fixture: f, program: program, directory: f.TempDir()}
	session.configureClient()
	return session
}

// configureClient builds an environment that contains nothing of the user's own configuration.
func (s *clientSession) configureClient() {
	clusterInfo := s.clusterInfo
	endpoint, err := url.Parse(clusterInfo.Nodes[0].Endpoint)
	s.expectSuccess(err)
	s.environment = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + s.directory, "LC_ALL=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true", "MC_UPDATE=off",
		"AWS_ACCESS_KEY_ID=" + clusterInfo.AccessKey, "AWS_SECRET_ACCESS_KEY=" + clusterInfo.SecretKey, "AWS_DEFAULT_REGION=" + clusterInfo.Region,
		"AWS_REGION=" + clusterInfo.Region, "NODE_PATH=" + os.Getenv("NODE_PATH"),
		"AWS_ENDPOINT_URL=" + endpoint.String(), "S3_ENDPOINT_URL=" + endpoint.String(),
		"RCLONE_CONFIG_STORE_TYPE=s3", "RCLONE_CONFIG_STORE_PROVIDER=Other", "RCLONE_CONFIG_STORE_ENV_AUTH=true", "RCLONE_CONFIG_STORE_ENDPOINT=" + endpoint.String(),
		fmt.Sprintf("MC_HOST_store=%s://%s:%s@%s", endpoint.Scheme, clusterInfo.AccessKey, clusterInfo.SecretKey, endpoint.Host),
	}
	isTLS := clusterInfo.CACertificate != ""
	if isTLS {
		s.environment = append(s.environment, "SSL_CERT_FILE="+clusterInfo.CACertificate, "CURL_CA_BUNDLE="+clusterInfo.CACertificate, "NODE_EXTRA_CA_CERTS="+clusterInfo.CACertificate)
		if s.program.name == "aws" || s.program.name == "boto3" {
			s.environment = append(s.environment, "AWS_CA_BUNDLE="+clusterInfo.CACertificate)
		}
	}
	s.writeFile(".s3cfg", fmt.Appendf(nil, "[default]\nhost_base = %s\nhost_bucket = %[1]s\nuse_https = %t\nsignurl_use_https = %[2]t\n", endpoint.Host, isTLS))
}

func (s *clientSession) writeFile(name string, content []byte) {
	path := filepath.Join(s.directory, name)
	s.expectSuccess(os.MkdirAll(filepath.Dir(path), 0o700))
	s.expectSuccess(os.WriteFile(path, content, 0o600))
	// Sync clients compare a file's time with Last-Modified, at a resolution of one second.
	s.expectSuccess(os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
}

func (s *clientSession) newCommand(template string, arguments ...string) *exec.Cmd {
	words := strings.Fields(template)
	replacer := strings.NewReplacer("$1", arguments[0], "$2", arguments[len(arguments)-1])
	for index := range words {
		words[index] = replacer.Replace(words[index])
	}
	command := exec.CommandContext(s.Context(), words[0], words[1:]...)
	command.Env = s.environment
	return command
}

func (s *clientSession) runStep(stepName, template string, arguments ...string) (output string) {
	s.Helper()
	command, start := s.newCommand(template, arguments...), time.Now()
	combined, err := command.CombinedOutput()
	// rclone and s3cmd report some failures that they retry or skip, and still exit with 0.
	if err != nil || regexp.MustCompile(`ERROR|WARNING`).Match(combined) {
		s.Fatalf("%s: %q: %v\n%s", stepName, command.Args, err, combined[max(0, len(combined)-4000):])
	}
	s.Logf("step %s %s %.3f s", s.program.name, stepName, time.Since(start).Seconds())
	return string(combined)
}

// describeFiles returns the ETag and the change time of each file under a directory of the session.
func (s *clientSession) describeFiles(name string) (etags map[string]string, changeTimes map[string]int64) {
	etags, changeTimes = map[string]string{}, map[string]int64{}
	root := filepath.Join(s.directory, name)
	s.expectSuccess(filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		etags[path[len(root):]], changeTimes[path] = computeETag(content), info.Sys().(*syscall.Stat_t).Ctim.Nano()
		return err
	}))
	return etags, changeTimes
}

func (s *clientSession) getModificationTimes(prefix string) map[string]int64 {
	times := map[string]int64{}
	for _, listed := range s.listObjects(prefix) {
		times[*listed.Key] = listed.LastModified.UnixMilli()
	}
	return times
}

func (s *clientSession) getRemotePath(key string) string {
	return s.program.remotePrefix + *s.bucket + "/" + key
}

func (s *clientSession) runWorkflows() {
	for index := range *smallFileCount {
		s.writeFile(fmt.Sprintf("small/project-%d/run-%d/sample-%d.txt", index%5, index%7, index), generateContent(256+index*97%3840))
	}
	presignedName := "a b+c=d&é日本.txt"
	if *clientsInfoPath != "" {
		presignedName = "plain.txt" // s5cmd cannot copy a key with a space on MinIO.
	} else if s.program.name == "boto3" {
		s.runStep("control-key", "python testdata/boto3_client.py check_control_key $1", *s.bucket)
	}
	for _, name := range []string{presignedName, "a-b", "a.b", "a/b", "a0", "100%.txt"} {
		s.writeFile("small/"+name, []byte(name))
	}
	s.writeFile("small/empty", nil)
	s.writeFile("large/file.bin", generateContent(*largeFileBytes))

	s.runTreeWorkflow("small", func() {
		output := s.runStep("presign", s.program.presignFile, s.getRemotePath("small/"+presignedName))
		presignedURL := regexp.MustCompile(`https?://\S+Signature=\S+`).FindString(output)
		s.expectEqual("presigned GET", presignedName, s.sendUnsignedRequest(http.MethodGet, presignedURL, "").body)
	})
	s.runTreeWorkflow("large", func() {
		if etag := *s.listObjects("large/")[0].ETag; !strings.Contains(etag, "-") {
			s.Errorf("expected the ETag of a multipart upload, actual %s", etag)
		}
	})
}

// runTreeWorkflow passes the local directory tree through every operation. It calls checkUploaded after the upload.
func (s *clientSession) runTreeWorkflow(tree string, checkUploaded func()) {
	local, downloaded := filepath.Join(s.directory, tree)+"/", filepath.Join(s.directory, tree+"-downloaded")+"/"
	uploaded, copied, moved := s.getRemotePath(tree+"/"), s.getRemotePath(tree+"-copied/"), s.getRemotePath(tree+"-moved/")
	expectedETags, _ := s.describeFiles(tree)

	s.runStep(tree+"-upload", s.program.upload, local, uploaded)
	modificationTimes := s.getModificationTimes(tree)
	s.expectEqual("uploaded objects", len(expectedETags), len(modificationTimes))
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) // A repeated upload must get a later time.
	s.runStep(tree+"-upload-again", s.program.upload, local, uploaded)
	s.expectEqual("modification times after the second upload", modificationTimes, s.getModificationTimes(tree))
	checkUploaded()

	s.runStep(tree+"-copy", s.program.copy, uploaded, copied)
	s.runStep(tree+"-move", s.program.move, copied, moved)
	s.expectEqual("objects at the source of the move", 0, len(s.listObjects(tree+"-copied/")))

	s.expectSuccess(os.Mkdir(downloaded, 0o700))
	s.runStep(tree+"-download", s.program.download, moved, downloaded)
	actualETags, changeTimes := s.describeFiles(tree + "-downloaded")
	s.expectEqual("downloaded files", expectedETags, actualETags)
	s.runStep(tree+"-download-again", s.program.download, moved, downloaded)
	_, laterChangeTimes := s.describeFiles(tree + "-downloaded")
	s.expectEqual("change times after the second download", changeTimes, laterChangeTimes)

	s.runStep(tree+"-delete", s.program.deleteTree, moved)
	s.expectEqual("objects after the delete", modificationTimes, s.getModificationTimes(tree))
	s.runStep(tree+"-cleanup", s.program.deleteTree, uploaded)
}
