package simulation

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"shardwalk/internal/proxy"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/accesskey"
)

// jobKey is an access key with which clients list through proxies, and which an operator rotates and revokes.
type jobKey struct {
	// isChanging is set during a command, so that the order of the secrets is known.
	isChanging atomic.Bool

	mutex   sync.Mutex // guards secrets
	secrets []jobSecret
}

type jobSecret struct {
	proxy.Key
	// invalidationTime is when the command that replaced the secret was acknowledged.
	invalidationTime time.Duration
}

// replaceSecret invalidates every secret at instant, and adds that of next unless it is nil.
func (k *jobKey) replaceSecret(next *accesskey.Key, instant time.Duration) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for index := range k.secrets {
		k.secrets[index].invalidationTime = min(k.secrets[index].invalidationTime, instant)
	}
	if next != nil {
		k.secrets = append(k.secrets, jobSecret{proxy.Key{ID: next.ID, Secret: next.Secret}, math.MaxInt64})
	}
}

// getSecret returns the secret that is age rotations old, or the oldest.
func (k *jobKey) getSecret(age int) jobSecret {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.secrets[max(len(k.secrets)-1-age, 0)]
}

func (k *jobKey) getNewest() jobSecret { return k.getSecret(0) }

func (c *cluster) addJobKey() {
	added, err := c.machines[0].process.Load().gateway.Keys.AddKey(context.Background(), accesskey.Grant{ReadOnlyScopes: []string{mainBucket}})
	c.requireNoError(err)
	c.jobKey.replaceSecret(added, 0)
}

// changeJobKey rotates or revokes the key through a node. A proxy learns a new secret only when it restarts.
func (c *cluster) changeJobKey(running *process, revokes bool) {
	ctx, cancel := context.WithTimeout(running.lifetime, commandTimeout)
	defer cancel()
	var next *accesskey.Key
	var err error
	if id := c.jobKey.getNewest().ID; revokes {
		err = running.gateway.Keys.RevokeKey(ctx, id)
	} else {
		next, err = running.gateway.Keys.RotateKey(ctx, id)
	}
	c.trace.addEvent("change the key of the jobs: revokes=%t error=%v", revokes, err)
	if err == nil {
		c.jobKey.replaceSecret(next, c.trace.takeInstant())
	}
}

func (i *injector) startKeyChange(m *machine) {
	running, revokes := m.process.Load(), i.random.IntN(4) == 0
	if running != nil && i.jobKey.isChanging.CompareAndSwap(false, true) {
		i.tasks.Go(func() {
			defer i.jobKey.isChanging.Store(false)
			i.changeJobKey(running, revokes)
		})
	}
}

// fetchPageWithJobKey fails the test if a secret is accepted for longer than the documented time after its replacement.
func (c *client) fetchPageWithJobKey(ctx context.Context, gateway *process, request s3client.ListRequest) (*s3client.ListPage, error) {
	secret, callTime := c.cluster.jobKey.getSecret(c.secretAge), c.cluster.trace.takeInstant()
	signer, err := s3client.New(s3client.Config{Endpoint: gateway.s3.Endpoint(), AccessKey: secret.ID, SecretKey: secret.Secret, Transport: gateway})
	if err != nil {
		return nil, err
	}
	page, err := signer.ListObjects(ctx, request)
	if age := callTime - secret.invalidationTime; err == nil && age > accesskey.MaxStaleness {
		c.cluster.test.Errorf("I14: %s accepted a secret %v after its replacement", gateway.s3.Endpoint(), age)
	}
	return page, err
}
