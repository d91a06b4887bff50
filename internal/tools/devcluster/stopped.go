package devcluster

import (
	"context"
	"errors"
	"path/filepath"

	"shardwalk/internal/config"
	"shardwalk/internal/system/pidfile"
	"shardwalk/internal/tools/ports"
)

// RunWithNodes calls run while the nodes of an existing dataDir run, whether or not they are ready. It starts and stops them
// unless they run already. If another program has their ports, such as the original of a copied dataDir, they use free ones meanwhile.
func RunWithNodes(ctx context.Context, dataDir string, run func() error) (err error) {
	path := filepath.Join(dataDir, config.ClusterFileName)
	file, configuration, err := config.LoadWithFile(path)
	if err != nil {
		return err
	}
	pidPaths, options := []string{filepath.Join(dataDir, lockFileName)}, Options{DataDir: dataDir, skipsReadiness: true}
	for _, member := range configuration.Nodes {
		pidPaths = append(pidPaths, filepath.Join(dataDir, member.Name, pidFileName))
	}
	for _, pidPath := range pidPaths {
		if _, isRunning := pidfile.FindHolder(pidPath); isRunning {
			return run()
		}
	}
	if checkStartable(configuration, &options) != nil {
		reservation, reserveErr := ports.Reserve(PortsPerNode * len(configuration.Nodes))
		if reserveErr != nil {
			return reserveErr
		}
		options.BasePort = reservation.FirstPort
		defer func() {
			err = errors.Join(err, file.ReplaceFile(path), reservation.Close())
		}()
	}
	cluster, err := Start(ctx, options)
	if err != nil {
		return err
	}
	return errors.Join(run(), cluster.Stop())
}
