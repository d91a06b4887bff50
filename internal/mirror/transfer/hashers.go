package transfer

import (
	"crypto/md5"
	"sync"

	md5simd "github.com/minio/md5-simd"

	"shardwalk/internal/mirror/storage"
)

// hasherPool computes the MD5s of concurrent parts in the lanes of one vector unit, which one MD5 cannot fill. Its
// hashers are reused, because a server never forgets one. The zero value is ready.
type hasherPool struct {
	mutex        sync.Mutex // guards the fields below
	servers      []md5simd.Server
	free         []md5simd.Hasher
	createdCount int
}

// attach gives reader an MD5 hash until the returned function ends its reads.
func (p *hasherPool) attach(reader *checkedReader) (detach func()) {
	if reader.remaining < storage.MinPartBytes {
		reader.hash = md5.New()
		return func() {}
	}
	hasher := p.take()
	reader.hash = hasher
	return func() {
		reader.stopReads()
		hasher.Reset()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.free = append(p.free, hasher)
	}
}

func (p *hasherPool) take() md5simd.Hasher {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.free) - 1; last >= 0 {
		hasher := p.free[last]
		p.free = p.free[:last]
		return hasher
	}
	if p.createdCount++; p.createdCount > len(p.servers)*md5simd.Lanes {
		p.servers = append(p.servers, md5simd.NewServer())
	}
	return p.servers[len(p.servers)-1].NewHash()
}

func (p *hasherPool) stop() {
	for _, server := range p.servers {
		server.Close()
	}
}
