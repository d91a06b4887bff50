package mirror

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
)

const (
	defaultDeleteCount   = 100
	defaultDeletePercent = 10
)

// DeleteLimit is the value of --max-delete. The zero value is the default.
type DeleteLimit struct {
	// text is empty for the default.
	text    string
	count   int64
	percent float64
}

// ParseDeleteLimit parses a count or a percentage of the destination's objects.
func ParseDeleteLimit(text string) (DeleteLimit, error) {
	limit := DeleteLimit{text: strings.TrimSpace(text)}
	var err error
	if number, isPercentage := strings.CutSuffix(limit.text, "%"); isPercentage {
		limit.percent, err = strconv.ParseFloat(strings.TrimSpace(number), 64)
	} else {
		limit.count, err = strconv.ParseInt(limit.text, 10, 64)
	}
	if err != nil || limit.count < 0 || limit.percent < 0 || limit.percent > 100 || math.IsNaN(limit.percent) {
		return DeleteLimit{}, errors.New("expected a count such as 5000, or a percentage from 0% to 100%")
	}
	return limit, nil
}

// check fails if deleteCount of the destination's objects are too many.
func (l DeleteLimit) check(deleteCount, sourceCount, destinationCount int64) error {
	description := "--max-delete " + l.text
	if l.text == "" {
		if sourceCount == 0 && deleteCount > 0 {
			return fmt.Errorf("refusing to delete %d objects, because the source is empty; pass --max-delete 100%% if that is intended", deleteCount)
		}
		l.count, l.percent = defaultDeleteCount, defaultDeletePercent
		description = fmt.Sprintf("the default of --max-delete, which is the larger of %d and %d%%", defaultDeleteCount, defaultDeletePercent)
	}
	if deleteCount > l.count && l.percent < 100 && float64(deleteCount)*100 > l.percent*float64(destinationCount) {
		return fmt.Errorf("refusing to delete %d of the destination's %d objects, which exceeds %s; nothing is deleted", deleteCount, destinationCount, description)
	}
	return nil
}
