//go:build clients && linux

package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// TestClientsWithConditionalWrites runs the programs that depend on conditional writes, on a node and through a proxy.
func TestClientsWithConditionalWrites(t *testing.T) {
	clusterInfo := devtest.StartCluster(t, devcluster.Options{}).Info
	for routeName, route := range map[string]*devcluster.Info{"node": clusterInfo, "proxy": devtest.StartProxy(t, clusterInfo).Info} {
		for name, run := range map[string]func(*clientSession){"aws": runCopiesWithoutOverwrite, "deltalake": runDeltaLake, "tofu": runOpenTofu} {
			t.Run(routeName+"/"+name, func(t *testing.T) {
				t.Parallel()
				run(newClientSession(newS3Fixture(t, route), clientProgram{name: name}))
			})
		}
	}
}

// The larger file takes a multipart upload.
func runCopiesWithoutOverwrite(s *clientSession) {
	for _, size := range []int{100, 9 << 20} {
		key, contents := fmt.Sprint(size), [][]byte{generateContent(size), generateContent(size)}
		for _, content := range contents {
			s.writeFile("file", content)
			s.runStep("upload", "aws s3 cp --no-overwrite $1/file $2", s.directory, "s3://"+*s.bucket+"/"+key)
			s.expectContent(key, contents[0])
		}
	}
}

func runDeltaLake(s *clientSession) {
	s.runStep("appends", "deltalake-python testdata/deltalake_client.py $1", *s.bucket)
}

// openTofuConfiguration needs no provider but the built-in one, and the backend calls no service but S3.
const openTofuConfiguration = `terraform {
  backend "s3" {
    bucket                      = "%s"
    key                         = "state"
    endpoints                   = { s3 = "%s" }
    use_lockfile                = true
    use_path_style              = true
    skip_credentials_validation = true
    skip_requesting_account_id  = true
    skip_metadata_api_check     = true
    skip_region_validation      = true
  }
}
resource "terraform_data" "marker" { input = "applied" }
`

// runOpenTofu leaves one apply at its prompt, where it holds the state lock, and requires a second one to fail.
func runOpenTofu(s *clientSession) {
	s.writeFile("project/main.tf", fmt.Appendf(nil, openTofuConfiguration, *s.bucket, s.clusterInfo.Nodes[0].Endpoint))
	// With a mirror in the file system as the only source, nothing asks a registry.
	s.writeFile(".tofurc", fmt.Appendf(nil, "provider_installation {\n  filesystem_mirror { path = %q }\n}\n", s.TempDir()))
	s.environment = append(s.environment, "CHECKPOINT_DISABLE=1", "TF_CLI_ARGS=-no-color")
	project := filepath.Join(s.directory, "project")
	s.runStep("init", "tofu -chdir=$1 init", project)

	holder := s.newCommand("tofu -chdir=$1 apply", project)
	answers, err := holder.StdinPipe()
	s.expectSuccess(err)
	output, err := holder.StdoutPipe()
	s.expectSuccess(err)
	var holderErrors bytes.Buffer
	holder.Stderr = &holderErrors
	s.expectSuccess(holder.Start())
	for lines := bufio.NewScanner(output); !strings.Contains(lines.Text(), "Only 'yes' will be accepted"); {
		if !lines.Scan() {
			s.Fatalf("expected the prompt of the first apply, actual %v: %s", holder.Wait(), &holderErrors)
		}
	}
	s.expectKeys("state.tflock")

	refusal, err := s.newCommand("tofu -chdir=$1 apply -auto-approve", project).CombinedOutput()
	if err == nil || !bytes.Contains(refusal, []byte("Error acquiring the state lock")) || !bytes.Contains(refusal, []byte("PreconditionFailed")) {
		s.Errorf("expected the second apply to fail on the lock, actual %v:\n%s", err, refusal)
	}

	_, err = io.WriteString(answers, "yes\n")
	s.expectSuccess(err)
	_, err = io.Copy(io.Discard, output)
	if s.expectSuccess(err); holder.Wait() != nil {
		s.Fatalf("the first apply has failed: %s", &holderErrors)
	}
	s.expectKeys("state")
	s.runStep("plan", "tofu -chdir=$1 plan -detailed-exitcode", project)
}
