package workload

import "fmt"

const (
	keysPerDirectory = 50
	keysPerProject   = 100 * keysPerDirectory
	// hotKeyCount keys are overwritten and deleted, with Zipf-distributed frequency.
	hotKeyCount = 1000
	// largeKeyCount keys receive the multi-megabyte bodies, which bounds the data size.
	largeKeyCount = 16
)

func getDirectory(stableIndex int) string {
	return fmt.Sprintf("project-%02d/run-%04d/", stableIndex/keysPerProject, stableIndex/keysPerDirectory)
}

func getStableKey(index int) string {
	return fmt.Sprintf("%ssample-%07d.vcf", getDirectory(index), index)
}

// getHotKey scatters the hot keys among the stable ones, so that every listing
// block changes. Some are alone under a common prefix, which then appears and
// disappears, and some need escaping or sort around the delimiter.
func (w *Workload) getHotKey(rank int) string {
	const scatterPrime = 7919
	stableIndex := (rank + 1) * scatterPrime % w.config.StableKeyCount
	directory := getDirectory(stableIndex)
	switch rank % 4 {
	case 0:
		return fmt.Sprintf("%s-hot-%d", getStableKey(stableIndex), rank)
	case 1:
		return fmt.Sprintf("%s-hot-%d/only", directory[:len(directory)-1], rank)
	case 2:
		return fmt.Sprintf("hot-%d/only", rank)
	default:
		return fmt.Sprintf("%shot %d+é&<%%2F>", directory, rank)
	}
}

func (w *Workload) getLargeKey(index int) string {
	return fmt.Sprintf("%slarge-%d", getDirectory(index*w.config.StableKeyCount/largeKeyCount), index)
}
