package faults

import (
	"context"

	"shardwalk/internal/admin"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/store/placement"
)

// RunDiskCommand sends an operator's command, such as "replace", for one disk of owner to receiver. It reports whether
// the command was accepted, and never aborts: a refusal or a lost request is a regular outcome during faults.
// Unlike other methods, it is safe for concurrent use.
func (i *Injector) RunDiskCommand(command string, receiver, owner int, diskPath string) bool {
	var results []admin.DiskResult
	err := i.sendAdminRequest(receiver, func(ctx context.Context, client *admin.Client) (err error) {
		results, err = client.RunDiskOperation(ctx, admin.DiskOperation(command), i.Info.Nodes[owner].Name, diskPath)
		return err
	})
	return err == nil && len(results) == 1 && results[0].Error == ""
}

// AdoptMovedDisks runs "restore --confirm --keep-access-keys", once all nodes answer.
func (i *Injector) AdoptMovedDisks() {
	if i.WaitUntilListening(i.GetNodesExcept()); i.ctx.Err() != nil {
		return
	}
	_, err := (&admin.Client{S3: i.Clients[0]}).Restore(i.ctx, placement.RestoreOptions{KeepAccessKeys: true})
	i.Abort(err)
}

// Key is an access key.
type Key struct{ ID, Secret string }

func (i *Injector) runKeyCommand(send func(context.Context, *admin.Client) (*accesskey.Key, error)) (key Key) {
	i.applyToNodes("send a key command to", []int{0}, func(node int) error {
		return i.sendAdminRequest(node, func(ctx context.Context, client *admin.Client) error {
			returned, err := send(ctx, client)
			if returned != nil {
				key = Key{returned.ID, returned.Secret}
			}
			return err
		})
	})
	return key
}

// AddKey creates a key that may read bucket.
func (i *Injector) AddKey(bucket string) Key {
	return i.runKeyCommand(func(ctx context.Context, client *admin.Client) (*accesskey.Key, error) {
		return client.AddKey(ctx, accesskey.Grant{ReadOnlyScopes: []string{bucket}})
	})
}

// RotateKey returns key with a new secret.
func (i *Injector) RotateKey(key Key) Key {
	return i.runKeyCommand(func(ctx context.Context, client *admin.Client) (*accesskey.Key, error) {
		return client.RotateKey(ctx, key.ID)
	})
}

// RevokeKey deletes key.
func (i *Injector) RevokeKey(key Key) {
	i.runKeyCommand(func(ctx context.Context, client *admin.Client) (*accesskey.Key, error) {
		return nil, client.RevokeKey(ctx, key.ID)
	})
}

// NewClients returns a client with key for each node, and then for each proxy.
func (i *Injector) NewClients(key Key) ([]*s3client.Client, error) {
	clientConfig, endpoints := i.clientConfig, i.Info.GetEndpoints()
	clientConfig.AccessKey, clientConfig.SecretKey = key.ID, key.Secret
	if i.proxies != nil {
		endpoints = append(endpoints, i.proxies.Info.GetEndpoints()...)
	}
	return s3client.NewClients(clientConfig, endpoints)
}
