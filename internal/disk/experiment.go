package disk

import (
	"os"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

func getExperiment(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv("TRY_" + name)); err == nil {
		return value
	}
	return fallback
}

var storesPayloadsInIndex = getExperiment("INLINE", 0)+getExperiment("SEPARATE", 0) > 0

func applyExperiments(options *pebble.Options) {
	options.L0CompactionThreshold = getExperiment("L0", 6)
	options.LBaseMaxBytes = int64(getExperiment("BASE", 4)) << 20
	options.Experimental.LevelMultiplier = getExperiment("MULTIPLIER", 10)
	if getExperiment("COMPRESS", 0) > 0 {
		options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.SnappyCompression }
	}
	if getExperiment("SEPARATE", 0) > 0 {
		options.FormatMajorVersion = pebble.FormatNewest
		options.Experimental.EnableColumnarBlocks = func() bool { return true }
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 128, MaxBlobReferenceDepth: getExperiment("SEPARATE", 0), RewriteMinimumAge: time.Second, TargetGarbageRatio: 0.5}
		}
	}
}
