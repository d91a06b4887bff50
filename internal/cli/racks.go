package cli

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"shardwalk/internal/admin"
	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
	"shardwalk/internal/store/rebalance/planner"
)

const rackRiskFlag = planner.RackRiskFlag

func addRacksFlag(command *cobra.Command, values *[]string) {
	command.Flags().StringSliceVar(values, "racks", nil,
		"hosts of each rack, as in 'a=store{01..12},b=store{13..24}'; or the names or the number of racks, which divide --hosts into equal consecutive blocks")
	// An unset shell variable must not pass for a cluster without racks.
	command.PreRunE = func(*cobra.Command, []string) error {
		if command.Flags().Changed("racks") && len(*values) == 0 {
			return errors.New("--racks is empty: name the racks, or omit the flag")
		}
		return nil
	}
}

func addRackRiskFlag(command *cobra.Command, isAccepted *bool) {
	command.Flags().BoolVar(isAccepted, rackRiskFlag, false, "go on if no layout survives the loss of a rack, or of as many racks as now")
}

// listHosts returns the patterns of --hosts without a rack or, if rackValues has any, single hosts with their racks.
func listHosts(hostPatterns, rackValues []string) (hosts []config.RackHost, err error) {
	if len(rackValues) > 0 {
		return config.AssignRacks(hostPatterns, rackValues)
	}
	for _, pattern := range hostPatterns {
		hosts = append(hosts, config.RackHost{Host: pattern})
	}
	return hosts, nil
}

// orderByRack orders the storage nodes of a new cluster file, which precede its gateways and have one entry each.
func orderByRack(file *config.File, acceptsRisk bool) error {
	cluster, err := file.Resolve(".")
	if err != nil {
		return err
	}
	initial := cluster.Layout.GetInitialPlacement()
	racks, entries := cluster.ListRacks()[:len(initial.StorageNodes())], slices.Clone(file.NodeEntries)
	orderedRacks := make(layout.Racks, len(racks))
	for index, node := range racks.OrderNodes(initial.Table) {
		file.NodeEntries[index], orderedRacks[index] = entries[node], racks[node]
	}
	if exposure := orderedRacks.MeasureSets(initial.Sets, file.Parity); exposure.Tolerance == 0 && !acceptsRisk {
		return fmt.Errorf("rack %s would hold %d of a set's %d disks, and the set survives the loss of only %d: use at least %d racks of equal size, or pass --%s",
			exposure.Rack, exposure.DiskCount, file.SetSize, file.Parity, (file.SetSize+file.Parity-1)/max(file.Parity, 1), rackRiskFlag)
	}
	return nil
}

// listRackNames returns the distinct names in racks, in lower case.
func listRackNames(racks layout.Racks) []string {
	var names []string
	for _, rack := range racks {
		if name := strings.ToLower(rack); name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// checkRackCount accepts a number in --racks only if the generated racks of hosts are exactly existingRacks. They could
// otherwise be second names for those, or the number could be meant as a name.
func checkRackCount(rackValues []string, hosts []config.RackHost, existingRacks layout.Racks) error {
	if _, err := strconv.Atoi(strings.Join(rackValues, ",")); err == nil && existingRacks != nil {
		var generated layout.Racks
		for _, host := range hosts {
			generated = append(generated, host.Rack)
		}
		if existing := listRackNames(existingRacks); !slices.Equal(listRackNames(generated), existing) {
			return fmt.Errorf("--racks %s stands for %s, but the cluster has the racks %s: name each host's rack, as in --racks %s=%s",
				rackValues[0], formatSpan(generated[0], generated[len(generated)-1]), strings.Join(existing, ", "), existing[0], hosts[0].Host)
		}
	}
	return nil
}

// printRackHosts shows how the flags were understood. Unless existingRacks is nil, it marks the other racks, which reveals a misspelled one.
func printRackHosts(output io.Writer, entries []config.NodeEntry, existingRacks layout.Racks) {
	var racks []string
	hosts := map[string][]string{}
	for _, entry := range entries {
		if entry.Rack != "" && hosts[entry.Rack] == nil {
			racks = append(racks, entry.Rack)
		}
		hosts[entry.Rack] = append(hosts[entry.Rack], entry.Host)
	}
	for _, rack := range racks {
		label := rack
		if existingRacks != nil && !slices.Contains(listRackNames(existingRacks), strings.ToLower(rack)) {
			label += " (new)"
		}
		fmt.Fprintf(output, "Rack %s: %s\n", label, strings.Join(slices.Sorted(slices.Values(hosts[rack])), ", "))
	}
}

func printRackTolerance(output io.Writer, racks layout.Racks, clusterLayout *layout.Layout) {
	if exposure := racks.MeasureTable(clusterLayout.GetPlacement().Table, clusterLayout.Parity(), nil); exposure != nil {
		fmt.Fprintf(output, "Racks that may fail: %d\n", exposure.Tolerance)
	}
}

// printRackPlan adds the lines of a plan about racks. racks may be nil.
func printRackPlan(table io.Writer, racks *planner.RackPlan) {
	if racks == nil {
		return
	}
	fmt.Fprintf(table, "Racks that may fail:\t%d now, %d during the move, %d afterwards\n", racks.Before, racks.During, racks.After)
	if racks.IsPartialRepair {
		fmt.Fprintf(table, "Partial repair:\t%.0f%% of the data stays unsafe for lack of space; run \"shardwalk cluster balance\" again after this move\n", math.Ceil(100*racks.UnsafeShare))
	}
	if len(racks.LimitedRacks) > 0 {
		fmt.Fprintf(table, "Uneven racks:\t%s cannot take a full share of the data; add nodes to the other racks\n", strings.Join(racks.LimitedRacks, ", "))
	}
}

// printRackStatus adds the line of "shardwalk status" about racks. racks may be nil.
func printRackStatus(table io.Writer, racks *admin.RackStatus) {
	switch {
	case racks == nil:
	case racks.FaultTolerance == nil:
		fmt.Fprintf(table, "Racks:\tit is unknown how many may fail; %s\n", racks.Detail)
	case racks.Detail == "":
		fmt.Fprintf(table, "Racks:\t%d may fail\n", *racks.FaultTolerance)
	default:
		fmt.Fprintf(table, "Racks:\t%d may fail; %s\n", *racks.FaultTolerance, racks.Detail)
	}
}
