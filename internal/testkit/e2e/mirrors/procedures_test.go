//go:build linux

package mirrors

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"
)

func TestOnlineBackup(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "results", "restored")
	operator := newUser(cluster)
	commands, path := operator.readProcedure("Online backup", 3), operator.home+"/backup/results"
	backUp, verify, restore := commands[0], commands[1], commands[2]
	cluster.putObjects("", 50)
	cluster.putVariedObjects(1)
	operator.runSync(0, backUp...)
	cluster.putVariedObjects(2)
	expected := cluster.readDigests("results")
	requireSuccess(t, cluster.tryDelete("00/00000"))
	operator.runSync(1, verify...)
	operator.runSync(0, backUp...)
	expectDigests(t, expected, readDirectory(t, path))
	requireSuccess(t, os.RemoveAll(path+"/.shardwalk"))
	operator.runSync(0, verify...)
	operator.runSync(0, restore...)
	expectDigests(t, expected, cluster.readDigests("restored"))
}

func TestSecondSite(t *testing.T) {
	t.Parallel()
	first, second := startCluster(t, "results"), startCluster(t, "results")
	operator := newUser(first)
	operator.writeProfile("second-site", second)
	commands := operator.readProcedure("Second site", 2)
	first.putObjects("", 50)
	first.putVariedObjects(1)

	job := operator.newSync(slices.Concat(commands[0], []string{"--every", "100ms"})...)
	output, err := job.StdoutPipe()
	requireSuccess(t, err)
	requireSuccess(t, job.Start())
	lines := json.NewDecoder(output)
	// waitForMirror returns after a run that has seen the marker, which is written last.
	waitForMirror := func(marker string) {
		requireSuccess(t, first.tryPut(marker, []byte("marker"), nil))
		for hasMarker, runCount := false, 0; runCount < 2; {
			var line outputLine
			if requireSuccess(t, lines.Decode(&line)); line.Error != "" {
				t.Fatalf("a run has failed: %+v", line)
			}
			if hasMarker = hasMarker || line.Key == marker; hasMarker && line.Action == "summary" {
				runCount++
			}
		}
		expectDigests(t, first.describeObjects("results"), second.describeObjects("results"))
	}
	waitForMirror("first marker")
	first.putVariedObjects(2)
	requireSuccess(t, first.tryDelete("00/00000"))
	waitForMirror("second marker")
	requireSuccess(t, job.Process.Signal(syscall.SIGTERM))
	_, err = io.Copy(io.Discard, output)
	requireSuccess(t, errors.Join(err, job.Wait()))

	// The first site acknowledges writes that are never replicated.
	requireSuccess(t, errors.Join(first.tryPut("unreplicated", []byte("new"), nil), first.tryPut("02/00002", []byte("newer"), nil), first.tryDelete("03/00003")))
	unreplicated := first.describeObjects("results")
	time.Sleep(time.Second) // As the step says. A change of headers alone shows only in the time, which has whole seconds.
	operator.runStep("user/sync.md", "3. After a failover")
	second.putVariedObjects(3)
	requireSuccess(t, second.tryDelete("01/00001"))
	operator.runStep("user/sync.md", "4. To return")
	expected := second.describeObjects("results")
	expected["unreplicated"], expected["02/00002"] = unreplicated["unreplicated"], unreplicated["02/00002"]
	delete(expected, "03/00003")
	expectDigests(t, expected, first.describeObjects("results"))
	operator.runSync(0, commands[0][:slices.Index(commands[0], "--every")]...)
	expectDigests(t, expected, second.describeObjects("results"))

	// A first site that has lost its objects gets all of them.
	rebuilt, listIndex := startCluster(t, "results"), slices.Index(commands[1], "--keys-from")
	operator = newUser(rebuilt)
	operator.writeProfile("second-site", second)
	operator.runSync(0, slices.Delete(commands[1], listIndex, listIndex+2)...)
	expectDigests(t, expected, rebuilt.describeObjects("results"))
}

func TestCopyWithinAClusterKeepsETagsAndHeaders(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "results", "archive")
	operator := newUser(cluster)
	for seed := range uint64(2) {
		cluster.putVariedObjects(seed)
		cluster.putParts("empty last part", nil, seed, 5<<20, 0)
		operator.runSync(0, "s3://results", "s3://archive")
		expectDigests(t, cluster.describeObjects("results"), cluster.describeObjects("archive"))
	}
	// The bucket's id reveals the overlap through any endpoint.
	if summary := operator.runSync(1, "s3://results", "s3://results", "--destination-endpoints", cluster.urls[1]); summary.Action != "" {
		t.Fatalf("the sync has started: %+v", summary)
	}
}
