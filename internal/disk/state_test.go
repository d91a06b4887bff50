package disk

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

// releasedProtocolState has a value other than zero for every field that release 0.3.2 stores, except the obsolete SyncedStamp.
const releasedProtocolState = `{
	"FormatVersion": 4, "ClusterID": [1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16], "Disk": {"Set": 2, "Index": 3},
	"KnownBoots": [4,5], "WasComplete": true, "StartedBlank": true, "HasOnlyLoggedPayloads": true, "MayLackPrepares": true,
	"FloorTarget": 6, "IsRestored": true, "IsRetired": true, "WasSuperseded": true, "Upgrade": 1, "JoinedRecovery": 7,
	"FinishedRecovery": 8, "VotedBoot": 9, "IsForgotten": true, "HasVotedInVersion4": true, "VotingBootID": 10,
	"DirectoryStamp": 11, "Floor": 13, "Fence": 14, "ReservationCeiling": 15,
	"SyncCursors": [{"BootID": 16, "Sequence": 17}], "WriteFenceDigest": 18,
	"ExpiredWriteID": [16,15,14,13,12,11,10,9,8,7,6,5,4,3,2,1], "BootID": 19, "CursorHolders": 20,
	"PastBoots": [{"BootID": 21, "LastSequence": 22, "CursorHolders": 23}], "ExportedBoots": {"24": [25,26]},
	"Handoff": {"Set": 27, "Hashes": {"start": 28, "end": 29}, "HasForeignKeys": true, "IsCopied": true, "IsSealed": true,
		"SealedSet": 30, "Released": [31], "SealedState": {"BootID": 32}}
}`

// requireJSONSubset fails unless actual has every value of expected, under the same names.
func requireJSONSubset(t *testing.T, path string, actual, expected any) {
	t.Helper()
	expectedFields, isObject := expected.(map[string]any)
	if !isObject {
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s is %v, expected %v", path, actual, expected)
		}
		return
	}
	actualFields, _ := actual.(map[string]any)
	for name, value := range expectedFields {
		requireJSONSubset(t, path+"."+name, actualFields[name], value)
	}
}

func TestProtocolStateKeepsTheReleasedFields(t *testing.T) {
	t.Parallel()
	var state protocolState
	var actual, expected any
	if err := json.Unmarshal([]byte(releasedProtocolState), &state); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(state.encode(), &actual); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal([]byte(releasedProtocolState), &expected); err != nil {
		t.Fatal(err)
	}
	requireJSONSubset(t, "state", actual, expected)
}

// Without a name in its tag, a field is stored under its Go name, and renaming it changes the disk format.
func TestProtocolStateFieldsHaveJSONNames(t *testing.T) {
	t.Parallel()
	isChecked := map[reflect.Type]bool{}
	var checkType func(reflect.Type)
	checkType = func(checked reflect.Type) {
		switch checked.Kind() {
		case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
			checkType(checked.Elem())
		case reflect.Struct:
			if isChecked[checked] {
				return
			}
			isChecked[checked] = true
			for field := range checked.Fields() {
				if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name == "" {
					t.Errorf("%s.%s has no name in its json tag", checked, field.Name)
				}
				checkType(field.Type)
			}
		}
	}
	checkType(reflect.TypeFor[protocolState]())
}
