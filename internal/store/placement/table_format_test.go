package placement

import (
	"encoding/json"
	"reflect"
	"testing"
)

// releasedTable has a value other than zero for every field that release 0.4.0 stores. It is not a valid placement.
const releasedTable = `{
	"format_version": 2, "version": 3, "history": [{"generation": 4, "id": 5, "first_version": 6, "node_count": 7}],
	"cold_starts": [{"number": 8, "id": 9, "version": 10}], "earlier_cold_starts": [11], "tentative": true,
	"format_ids": {"1": 12}, "restore_id": 13, "key_epoch": 14, "lifecycle_paused": true,
	"nodes": [{"name": "a", "host": "b", "s3_port": 15, "rpc_port": 16, "drives": ["c"], "state": "draining", "rack": "d", "lost": true}],
	"sets": [{"id": 17, "range": {"start": 18, "end": 19}, "disks": [{"node": 20, "drive": 21, "origin": 22}]}],
	"moves": [{"parent": {"id": 23, "range": {"start": 1, "end": 2}, "disks": []}, "children": []}],
	"handoffs": [{"parent": {"id": 24, "range": {"start": 1, "end": 2}, "disks": []}, "children": []}],
	"next_set": 25, "paused": true, "cancelled": true,
	"planned_bytes": 26, "planned_share": 0.5, "planned_rewritten_bytes": 27, "planned_upper_bound": true
}`

// The fixtures of the releases have no added node, and so lack several of these fields.
func TestTableKeepsTheReleasedFields(t *testing.T) {
	var table savedTable
	var actual, expected any
	if err := json.Unmarshal([]byte(releasedTable), &table); err != nil {
		t.Fatal(err)
	}
	encoded, err := json.Marshal(table)
	if err != nil {
		t.Fatal(err)
	}
	if json.Unmarshal(encoded, &actual) != nil || json.Unmarshal([]byte(releasedTable), &expected) != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %s, actual %s", releasedTable, encoded)
	}
}
