package faults

import (
	"encoding/json"
	"net/url"
)

// RunDiskCommand sends an operator's command, such as "replace", for one disk of owner to receiver. It reports whether
// the command was accepted, and never aborts: a refusal or a lost request is a regular outcome during faults.
// Unlike other methods, it is safe for concurrent use.
func (i *Injector) RunDiskCommand(command string, receiver, owner int, diskPath string) bool {
	document, err := i.fetchAdminResponse(receiver, "disk/"+command, url.Values{"node": {i.Manifest.Nodes[owner].Name}, "disk": {diskPath}})
	var results []struct{ Error string }
	return err == nil && json.Unmarshal(document, &results) == nil && len(results) == 1 && results[0].Error == ""
}
