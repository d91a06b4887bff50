package faults

import (
	"encoding/json"
	"net/url"

	"shardwalk/internal/s3/s3client"
)

// RunDiskCommand sends an operator's command, such as "replace", for one disk of owner to receiver. It reports whether
// the command was accepted, and never aborts: a refusal or a lost request is a regular outcome during faults.
// Unlike other methods, it is safe for concurrent use.
func (i *Injector) RunDiskCommand(command string, receiver, owner int, diskPath string) bool {
	document, err := i.fetchAdminResponse(receiver, "disk/"+command, url.Values{"node": {i.Manifest.Nodes[owner].Name}, "disk": {diskPath}})
	var results []struct{ Error string }
	return err == nil && json.Unmarshal(document, &results) == nil && len(results) == 1 && results[0].Error == ""
}

// Key is an access key.
type Key struct {
	ID     string `json:"access_key"`
	Secret string `json:"secret_key"`
}

func (i *Injector) runKeyCommand(path string, query url.Values) (key Key) {
	i.applyToNodes("send a key command to", []int{0}, func(node int) error {
		document, err := i.fetchAdminResponse(node, path, query)
		if err != nil {
			return err
		}
		return json.Unmarshal(document, &key)
	})
	return key
}

// AddKey creates a key that may read bucket.
func (i *Injector) AddKey(bucket string) Key {
	return i.runKeyCommand("keys", url.Values{"read-only": {bucket}})
}

// RotateKey returns key with a new secret.
func (i *Injector) RotateKey(key Key) Key {
	return i.runKeyCommand("keys/rotate", url.Values{"id": {key.ID}})
}

// RevokeKey deletes key.
func (i *Injector) RevokeKey(key Key) { i.runKeyCommand("keys/revoke", url.Values{"id": {key.ID}}) }

// NewClients returns a client with key for each node, and then for each proxy.
func (i *Injector) NewClients(key Key) ([]*s3client.Client, error) {
	clientConfig, endpoints := i.clientConfig, i.Manifest.GetEndpoints()
	clientConfig.AccessKey, clientConfig.SecretKey = key.ID, key.Secret
	if i.proxies != nil {
		endpoints = append(endpoints, i.proxies.Manifest.GetEndpoints()...)
	}
	return s3client.NewClients(clientConfig, endpoints)
}
