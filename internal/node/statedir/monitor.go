package statedir

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"shardwalk/internal/system/timing"
)

const (
	probeInterval = 2 * time.Second
	// probeLifetime is how long a successful probe counts, so that a hung volume is reported too.
	probeLifetime = 30 * time.Second
)

// StartMonitor exports whether the directory accepts new files, until ctx ends. Nothing waits for it, because the volume may hang.
func (d *Directory) StartMonitor(ctx context.Context, registerer prometheus.Registerer) {
	var successTime atomic.Pointer[time.Time] // nil after a failure
	successTime.Store(new(time.Now()))
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: "shardwalk_node_state_writable", Help: "1 if the node can write files to its state directory."}, func() float64 {
		if last := successTime.Load(); last != nil && time.Since(*last) < probeLifetime {
			return 1
		}
		return 0
	})
	go func() {
		for isRunning := true; isRunning; isRunning = timing.Sleep(ctx, probeInterval) {
			if err := d.writeProbe(); err == nil {
				successTime.Store(new(time.Now()))
			} else if successTime.Swap(nil) != nil {
				d.logger.Error("cannot write to the state directory, so the node may not recognize a rolled-back or unmounted drive; free space there, or change state_dir", "path", d.Path, "error", err)
			}
		}
	}()
}

func (d *Directory) writeProbe() error {
	path := filepath.Join(d.Path, "probe")
	defer func() { _ = os.Remove(path) }()
	// Some file systems keep a smaller file in its inode.
	return errors.Join(os.MkdirAll(d.Path, 0o700), os.WriteFile(path, make([]byte, 4096), 0o600))
}
