package config

const (
	maxDefaultSetSize = 16
	minCodedSetSize   = 4
)

// ChooseParity returns the default parity of a set: a quarter of its disks.
func ChooseParity(setSize int) int { return setSize / minCodedSetSize }

// ChooseSetSize returns the largest set size up to 16 that divides the disks, preferring one whose default
// parity covers the loss of a whole node. If there is none it returns 16, which the layout refuses with a
// list of alternatives: several disks never default to no redundancy.
func ChooseSetSize(nodeCount, disksPerNode int) int {
	diskCount := nodeCount * disksPerNode
	if diskCount == 1 {
		return 1
	}
	for _, mustSurviveNodeLoss := range []bool{true, false} {
		for size := maxDefaultSetSize; size >= minCodedSetSize; size-- {
			if diskCount%size == 0 && (!mustSurviveNodeLoss || size <= nodeCount*ChooseParity(size)) {
				return size
			}
		}
	}
	return maxDefaultSetSize
}
