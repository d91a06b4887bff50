package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"shardwalk/internal/cluster/layout"
)

// expandRacks returns the rack of each of hostCount hosts. pattern is empty, one name, or ranges with one name for each host.
func expandRacks(pattern string, hostCount int) ([]string, error) {
	racks, err := ExpandRanges(pattern)
	if err != nil {
		return nil, err
	}
	if pattern != "" && !namePattern.MatchString(racks[0]) {
		return nil, fmt.Errorf("%q is not a rack name: use letters, digits, '.', '_' and '-'", racks[0])
	}
	if len(racks) == 1 {
		return slices.Repeat(racks, hostCount), nil
	}
	if len(racks) != hostCount {
		return nil, fmt.Errorf("%d racks for %d hosts: name one rack, use ranges of equal length, or split the [[nodes]] table", len(racks), hostCount)
	}
	return racks, nil
}

// checkRacksComplete fails if only some storage nodes have a rack, because the others could be in any of them.
func checkRacksComplete(entries []NodeEntry) error {
	withRack := slices.IndexFunc(entries, func(entry NodeEntry) bool { return entry.Rack != "" })
	withoutRack := slices.IndexFunc(entries, func(entry NodeEntry) bool { return entry.Rack == "" && len(entry.Disks) > 0 })
	if withRack < 0 || withoutRack < 0 {
		return nil
	}
	getName := func(index int) string { return cmp.Or(entries[index].Name, entries[index].Host) }
	return &keyError{formatEntryPrefix(withoutRack) + "rack", fmt.Errorf("%s has no rack, but %s has one: give a rack to every node with disks, removed ones included, or to none",
		getName(withoutRack), getName(withRack))}
}

// ListRacks returns the rack of each of ListNodes.
func (c *Cluster) ListRacks() layout.Racks {
	var racks layout.Racks
	for _, node := range c.ListNodes() {
		racks = append(racks, node.Rack)
	}
	return racks.Normalize()
}

// RackHost is a host and its rack.
type RackHost struct{ Host, Rack string }

// AssignRacks evaluates the flags --hosts and --racks. Each of rackValues has the form RACK=HOSTS, or else they are a
// number or the names of racks, which divide the hosts into consecutive blocks of equal size.
func AssignRacks(hostPatterns, rackValues []string) ([]RackHost, error) {
	hosts, err := ExpandAllRanges(hostPatterns)
	if err != nil {
		return nil, err
	}
	if strings.Contains(rackValues[0], "=") {
		return assignListedHosts(hosts, rackValues)
	}
	if count, err := strconv.Atoi(rackValues[0]); err == nil && len(rackValues) == 1 {
		if count < 1 {
			return nil, fmt.Errorf("--racks is %d, expected at least 1", count)
		}
		rackValues = []string{fmt.Sprintf("rack{1..%d}", count)}
	}
	racks, err := ExpandAllRanges(rackValues)
	if err != nil {
		return nil, err
	}
	if len(hosts) == 0 || len(hosts)%len(racks) != 0 {
		return nil, fmt.Errorf("%d --hosts do not divide into %d --racks of equal size: list each rack's hosts, as in --racks 'a=store{01..12},b=store{13..20}'", len(hosts), len(racks))
	}
	assigned := make([]RackHost, len(hosts))
	for index, host := range hosts {
		assigned[index] = RackHost{host, strings.TrimSpace(racks[index*len(racks)/len(hosts)])}
	}
	return assigned, checkRackNames(assigned)
}

// assignListedHosts accepts a value without "=" as further hosts of the preceding rack. Unless expectedHosts is empty, the values must list the same hosts.
func assignListedHosts(expectedHosts, rackValues []string) (assigned []RackHost, err error) {
	var rack string
	var listedHosts []string
	for _, pattern := range rackValues {
		if name, hostPattern, hasName := strings.Cut(pattern, "="); hasName {
			rack, pattern = strings.TrimSpace(name), hostPattern
		}
		hosts, err := ExpandRanges(strings.TrimSpace(pattern))
		if err != nil {
			return nil, err
		}
		for _, host := range hosts {
			assigned, listedHosts = append(assigned, RackHost{host, rack}), append(listedHosts, host)
		}
	}
	if len(expectedHosts) > 0 && !slices.Equal(slices.Sorted(slices.Values(expectedHosts)), slices.Sorted(slices.Values(listedHosts))) {
		return nil, errors.New("--racks lists other hosts than --hosts: put every host in one rack, or omit --hosts")
	}
	return assigned, checkRackNames(assigned)
}

func checkRackNames(assigned []RackHost) error {
	for _, host := range assigned {
		if !namePattern.MatchString(host.Rack) {
			return fmt.Errorf("--racks: %q is not a rack name: use letters, digits, '.', '_' and '-'", host.Rack)
		}
	}
	return nil
}
