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

// keyList maps each name of Options.KeyListPath to whether a listing has had it. The nil list selects every name.
type keyList map[string]bool

func (l keyList) selectsName(name []byte) bool {
	_, isSelected := l[string(name)]
	return l == nil || isSelected
}

func (l keyList) hasNameUnder(prefix string) bool {
	for name := range l {
		if strings.HasPrefix(name, prefix) {
			return true
		}
	}
	return l == nil
}

func (l keyList) noteListed(name []byte) {
	if isListed, isSelected := l[string(name)]; isSelected && !isListed {
		l[string(name)] = true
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
	names, err := inventory.ReadKeyList(file, location)
	if err != nil {
		return fmt.Errorf("--keys-from %s: %w", file.Name(), err)
	} else if len(names) == 0 {
		p.warn(fmt.Errorf("--keys-from %s has no key of the destination %s", file.Name(), p.destination))
	}
	p.filter.keys = make(keyList, len(names))
	for _, name := range names {
		p.filter.keys[name] = false
	}
	return nil
}

// warnAboutUnlistedKeys names the lost objects that a backup lacks. With Deletes, such a key is a deletion that has been carried out.
func (r *run) warnAboutUnlistedKeys() {
	for _, name := range slices.Sorted(maps.Keys(r.filter.keys)) {
		if !r.options.Deletes && !r.filter.keys[name] {
			r.report(Event{Kind: Warned, Name: name, Err: errors.New("--keys-from names it, but neither side has it")})
		}
	}
}
