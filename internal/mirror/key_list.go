package mirror

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"shardwalk/internal/inventory"
	"shardwalk/internal/mirror/bucket"
)

// keyList has the names of Options.KeyListPath. The nil list selects every name.
type keyList map[string]*listedKey

type listedKey struct {
	label inventory.Change
	// isInSource and isInDestination say that a listing has had the name.
	isInSource, isInDestination bool
}

func (l keyList) selectsName(name []byte) bool { return l == nil || l[string(name)] != nil }

func (l keyList) hasNameUnder(prefix string) bool {
	for name := range l {
		if strings.HasPrefix(name, prefix) {
			return true
		}
	}
	return l == nil
}

func (l keyList) noteListed(name []byte, source, destination *inventory.Entry) {
	if key := l[string(name)]; key != nil {
		key.isInSource, key.isInDestination = key.isInSource || source != nil, key.isInDestination || destination != nil
	}
}

// loadKeyList follows the opening of the destination, to which the keys of lost objects are relative.
func (p *pair) loadKeyList() error {
	if p.options.KeyListPath == "" {
		return nil
	}
	file, err := os.Open(p.options.KeyListPath)
	if err != nil {
		return fmt.Errorf("--keys-from: %w", err)
	}
	defer file.Close()
	var location inventory.Location
	if destination, isBucket := p.destination.(*bucket.Bucket); isBucket {
		location = destination.GetLocation()
	}
	labels, err := inventory.ReadKeyList(file, location)
	if err != nil {
		return fmt.Errorf("--keys-from %s: %w", file.Name(), err)
	} else if len(labels) == 0 {
		p.warn(fmt.Errorf("--keys-from %s has no key of the destination %s", file.Name(), p.destination))
	}
	p.filter.keys = make(keyList, len(labels))
	for name, label := range labels {
		p.filter.keys[name] = &listedKey{label: label}
	}
	return nil
}

// checkListedKeys reports the names that the first listings lack. A list whose names are relative to another prefix matches
// nothing, and a run that succeeded with it would let the next sync the other way delete those objects.
func (r *run) checkListedKeys() {
	absentCount := 0
	for _, name := range slices.Sorted(maps.Keys(r.filter.keys)) {
		switch key := r.filter.keys[name]; {
		case key.isInSource:
		case key.label == inventory.Added || key.label == inventory.Changed:
			r.fail(name, errors.New(`--keys-from calls it `+string(key.label)+`, but the source lacks it; give "diff" the same prefix, with a final slash, and stop the writers`))
		case key.isInDestination:
		case key.label == inventory.Lost:
			r.report(Event{Kind: Warned, Name: name, Err: errors.New("it was lost, and the source lacks it too")})
		default:
			absentCount++
		}
	}
	if absentCount > 0 {
		r.report(Event{Kind: Warned, Err: fmt.Errorf(`neither side has %d of the deleted keys of --keys-from; check that "diff" had the same prefix, with a final slash`, absentCount)})
	}
}
