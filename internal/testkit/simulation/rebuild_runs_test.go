package simulation

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shardwalk/internal/store/erasure"
)

var _ = registerMutations([]mutation{
	{"only the first block of a run is verified", "TestRebuildVerifiesEachBlockOfARun", []sourceEdit{
		{"store/erasure/stripe.go", "s.Offset += int64(s.Size)\n\t}\n\treturn stored[:size], nil", "break\n\t}\n\treturn stored[:size], nil"},
	}},
})

// A source has latent damage in the second block of a run. What is decoded from it would get a valid checksum.
func TestRebuildVerifiesEachBlockOfARun(t *testing.T) {
	t.Parallel()
	runScript(t, newQuietScenario(topology5Plus2), func(s *script) {
		machines := s.getMachinesOfSet(0)
		s.strict.putContent(scriptKey, bytes.Repeat([]byte{1}, 2*erasure.StripeBufferSize))
		s.waitUntilReady(machines...)
		for _, path := range listFiles(machines[1].storage, shardDirectory) {
			file, err := machines[1].storage.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			s.requireNoError(err)
			_, err = file.WriteAt([]byte{0}, int64(erasure.StripeBufferSize/len(machines)*3/2))
			s.requireNoError(errors.Join(err, file.Sync(), file.Close()))
		}
		s.replaceAndHeal(int(machines[0].index), nil)
		s.crashMachines(machines[1:3]...)
		s.strict.getObject(scriptKey)
	})
}
