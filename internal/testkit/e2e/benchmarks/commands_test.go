package benchmarks

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/testkit/subprocess"
	"shardwalk/internal/tools/bench"
	"shardwalk/internal/tools/devcluster"
)

// runCommand runs shardwalk with nothing of the user's own AWS configuration.
func runCommand(t *testing.T, environment []string, commandLine string) (stdout string, err error) {
	t.Helper()
	command := subprocess.NewCommand(t, devtest.BuildExecutable(t), strings.Fields(commandLine)...)
	command.Env = append([]string{"HOME=" + t.TempDir(), "AWS_EC2_METADATA_DISABLED=true"}, environment...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("shardwalk %s: %w\n%s%s", commandLine, err, stderr.String(), output)
	}
	return string(output), err
}

func requireOutput(t *testing.T, commandLine string, environment ...string) string {
	t.Helper()
	output, err := runCommand(t, environment, commandLine)
	if err != nil {
		t.Fatal(err)
	}
	return output
}

func requireRuns(t *testing.T, commandLine string, expectedRuns ...string) {
	t.Helper()
	var report bench.Report
	if err := json.Unmarshal([]byte(requireOutput(t, commandLine+" --json")), &report); err != nil {
		t.Fatal(err)
	}
	var actualRuns []string
	for _, result := range report.Results {
		if result.Latency.Count > 0 && result.Server != nil {
			actualRuns = append(actualRuns, result.Name)
		}
	}
	if !slices.Equal(actualRuns, expectedRuns) {
		t.Fatalf("%s: expected runs %q with requests and server metrics, actual %q", commandLine, expectedRuns, actualRuns)
	}
}

func TestDemoRunsAndRemovesItsCluster(t *testing.T) {
	directory := t.TempDir()
	output := requireOutput(t, "bench demo --objects 500 --duration 300ms", "TMPDIR="+directory)
	if remaining, err := os.ReadDir(directory); err != nil || len(remaining) > 0 || !strings.Contains(output, "wave / ceiling") {
		t.Fatalf("expected ratios and an empty directory, actual %v (%v) and output:\n%s", remaining, err, output)
	}
}

func TestCommandsOnALoadedCluster(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{TLS: new(true)})
	devFlag := " --dev-dir " + filepath.Dir(cluster.InfoPath)
	// Without writers, no write that a killed node had in flight can fall below the acknowledged share.
	waveFlags := devFlag + " --listers 4 --writes-per-second 0 --duration 400ms"
	requireRuns(t, "bench load --objects 1500 --writes-per-second 5000"+devFlag, "load")
	requireRuns(t, "bench wave --cold --with-ceiling --gzip --listers 4 --writes-per-second 50"+devFlag, "wave", "ceiling")

	t.Run("profile", func(t *testing.T) {
		clusterInfo, path := cluster.Info, filepath.Join(t.TempDir(), "config")
		profile := fmt.Sprintf("[profile store]\naws_access_key_id = %s\naws_secret_access_key = %s\nendpoint_url = %s\nca_bundle = %s\n",
			clusterInfo.AccessKey, clusterInfo.SecretKey, clusterInfo.Nodes[1].Endpoint, clusterInfo.CACertificate)
		if err := os.WriteFile(path, []byte(profile), 0o600); err != nil {
			t.Fatal(err)
		}
		// The writers' key is wrong, and the listers' is right.
		wrongPath := filepath.Join(t.TempDir(), "config")
		if err := os.WriteFile(wrongPath, []byte(strings.Replace(profile, clusterInfo.SecretKey, "wrong", 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := runCommand(t, []string{"AWS_CONFIG_FILE=" + wrongPath}, "bench wave --writer-profile store"+devFlag)
		if err == nil || !strings.Contains(err.Error(), "create keys for the writers: HTTP 403 SignatureDoesNotMatch") {
			t.Errorf("expected the writers to be refused, actual %v", err)
		}
		lines := strings.Split(strings.TrimSpace(requireOutput(t, "ls s3://bench --profile store", "AWS_CONFIG_FILE="+path)), "\n")
		if len(lines) != 1500 || !slices.IsSorted(lines) {
			t.Errorf("expected 1500 sorted lines, actual %d", len(lines))
		}
		if total := requireOutput(t, "du s3://bench --depth 0 --json", "AWS_CONFIG_FILE="+path, "AWS_PROFILE=store"); !strings.Contains(total, `"objects":1500,`) {
			t.Errorf("expected 1500 objects, actual %s", total)
		}
	})
	if ranges := requireOutput(t, "splits s3://bench --count 1"+devFlag); ranges != "\t\n" {
		t.Errorf("expected one unbounded range, actual %q", ranges)
	}

	requireRuns(t, "bench scenario cold-start"+waveFlags, "simultaneous", "simultaneous ceiling", "staggered", "staggered ceiling")
	requireRuns(t, "bench scenario memory"+waveFlags, "loop")
	requireRuns(t, "bench scenario slow-disk"+waveFlags, "healthy", "slow in one set", "slow in every set")
	requireRuns(t, "bench scenario node-failure --failing-node "+cluster.Info.Nodes[1].Name+waveFlags, "healthy", "slowed", "paused", "killed")
	if _, err := runCommand(t, nil, "bench scenario node-failure --failing-node absent"+waveFlags); err == nil || !strings.Contains(err.Error(), `"absent" is not in the cluster`) {
		t.Errorf("expected an unknown node to be refused, actual %v", err)
	}
	requireRuns(t, "bench scenario small-cache"+waveFlags, "uncapped", "capped")
}

func TestImportCommandAndScenario(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{TLS: new(true)})
	devFlag := " --dev-dir " + filepath.Dir(cluster.InfoPath)
	requireOutput(t, "bench load --objects 200 --concurrency 8"+devFlag)
	var paths []string
	for index, route := range []string{"direct", "proxied"} {
		paths = append(paths, filepath.Join(t.TempDir(), "import.json"))
		output := requireOutput(t, fmt.Sprintf("bench import --tiny --writes-per-second 80 --duration 250ms --json --client-count 2 --client-index %d --route %s%s", index, route, devFlag))
		if err := os.WriteFile(paths[index], []byte(output), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	merged := requireOutput(t, "bench merge --per-second --window 0s-1s "+strings.Join(paths, " "))
	if !regexp.MustCompile(`(?s)import 0s-1s.*PUTs offered +20 .*answer_p99_ms\nimport +1 `).MatchString(merged) {
		t.Errorf("expected a window, 20 offered PUTs and a row for each second, actual:\n%s", merged)
	}

	output := requireOutput(t, "bench scenario import --tiny --puts-per-node 1 --listers 2 --writes-per-second 0 --duration 250ms"+devFlag)
	if !strings.Contains(output, "wave beside listed bucket, other key") {
		t.Errorf("expected an import under a temporary access key, actual:\n%s", output)
	}
	if keys := requireOutput(t, "key list"+devFlag); strings.Contains(keys, "bench scenario") {
		t.Errorf("expected the temporary access keys to be revoked, actual:\n%s", keys)
	}
	if total := requireOutput(t, "du s3://bench --depth 0 --json"+devFlag); !strings.Contains(total, `"objects":200,`) {
		t.Errorf("expected the imported keys to be deleted, actual %s", total)
	}
}

func TestBadInputNamesItsCause(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"bench wave":             "no endpoint",
		"bench wave --api v3":    `list API "v3"`,
		"bench wave --listers 0": "lister count 0",
		"bench wave --client-index 2 --client-count 2": "--client-index 2",
		"bench wave --start-at tomorrow":               `--start-at "tomorrow"`,
		"bench load --client-count 2":                  "--seed",
		"bench import --duration 0s":                   "duration 0s",
		"bench import --puts-per-node 0":               "PUTs per node 0",
		"bench import --writes-per-second -1":          "writes per second -1",
		"bench merge --window 5s-1s a.json":            `window "5s-1s"`,
		"bench scenario unknown":                       "unknown command",
		"ls bucket/prefix":                             "s3://bucket/prefix",
		"ls s3://data --dev-dir absent":                "dev.json",
		"du s3://data --endpoints http://node{3..1}":   "descending range",
	} {
		if _, err := runCommand(t, nil, commandLine); err == nil || !strings.Contains(strings.SplitN(err.Error(), "\n", 2)[1], expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
}
