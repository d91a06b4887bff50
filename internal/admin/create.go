package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/sync/errgroup"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/config"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/placement"
	"shardwalk/internal/system/timing"
)

const (
	createPath = "/-/admin/cluster/create"

	createRetryDelay  = 250 * time.Millisecond
	createTimeout     = 30 * time.Second
	surveyConcurrency = 256
)

func (h *Handler) createCluster(ctx context.Context, _ url.Values) (any, error) {
	return struct{}{}, h.options.Tables.CreateCluster(ctx, h.options.Cluster.GetNodeName)
}

// RefuseRequest answers an S3 request with status 503 and the text of cause.
func RefuseRequest(writer http.ResponseWriter, cause error) { writeError(writer, cause) }

// Creation is the result of CreateCluster.
type Creation struct {
	// AbsentNodes did not answer, or were not formatted. They catch up when they start.
	AbsentNodes []string `json:"absent_nodes"`
}

// CreateCluster makes the formatted nodes a new cluster. clients has one element for each node of cluster. It waits
// for nodes that are still starting until ctx ends, and passes the cause of each failed attempt to onRetry.
func CreateCluster(ctx context.Context, cluster *config.Cluster, clients []*s3client.Client, onRetry func(error)) (*Creation, error) {
	var cause error
	for attempt := 0; ; attempt++ {
		creation, err := tryCreation(ctx, cluster, clients, attempt)
		if statusCode := s3client.GetStatusCode(err); err == nil || errors.Is(err, placement.ErrClusterExists) || statusCode >= 400 && statusCode < 500 {
			return creation, err
		}
		if ctx.Err() == nil || cause == nil {
			cause = err
			onRetry(err)
		}
		if !timing.Sleep(ctx, createRetryDelay) {
			return nil, fmt.Errorf("the creation has not finished, and it is safe to run the command again: %w", cause)
		}
	}
}

// tryCreation asks every storage node first, because the formatted ones may have an older cluster file that lacks the added nodes.
// A gateway may have the table of a cluster that has no disks any more, so the node that proposes judges that.
func tryCreation(ctx context.Context, cluster *config.Cluster, clients []*s3client.Client, attempt int) (*Creation, error) {
	tables, errs := fetchStorageTables(ctx, cluster, clients)
	var formatted []*s3client.Client
	var obstacle error
	creation, cause := &Creation{AbsentNodes: []string{}}, errors.New(`their disks are blank; stop the servers, empty the disk directories, and run "shardwalk init --format" on each`)
	for index, node := range cluster.Nodes {
		switch table := tables[index]; {
		case len(node.Disks) == 0:
		case table != nil && len(table.Branches) > 0:
			return nil, fmt.Errorf("%s: %w", node.Name, placement.ErrClusterExists)
		case node.IsAdded:
			if table == nil {
				obstacle = placement.NewAbsentAddedNodeError(node.Name)
			}
		case table != nil && table.FormatIDs != nil:
			formatted = append(formatted, clients[index])
		default:
			if creation.AbsentNodes = append(creation.AbsentNodes, node.Name); table == nil {
				cause = fmt.Errorf("start the servers, and check their credentials: %s: %w", node.Name, errs[index])
			}
		}
	}
	if len(formatted) == 0 {
		return nil, fmt.Errorf("no formatted node answers: %w", cause)
	} else if obstacle != nil {
		return nil, obstacle
	}
	// One node may be cut off from the others.
	proposer := formatted[attempt%len(formatted)]
	ctx, cancel := context.WithTimeout(ctx, createTimeout)
	defer cancel()
	if _, err := sendRequest[struct{}](ctx, &Client{S3: proposer}, http.MethodPost, createPath, nil); err != nil {
		return nil, err
	}
	// The cluster exists now, so a node that is slow to serve is no failure.
	for isWaiting := true; isWaiting; {
		_, err := proposer.Fetch(ctx, s3client.Request{Method: http.MethodGet, Path: AvailablePath})
		isWaiting = err != nil && timing.Sleep(ctx, createRetryDelay)
	}
	return creation, nil
}

// fetchStorageTables returns, by node index, the placement table of each storage node that answers, and the errors of the others.
func fetchStorageTables(ctx context.Context, cluster *config.Cluster, clients []*s3client.Client) ([]*layout.Table, []error) {
	tables, errs := make([]*layout.Table, len(clients)), make([]error, len(clients))
	var requests errgroup.Group
	requests.SetLimit(surveyConcurrency)
	for index, client := range clients {
		if len(cluster.Nodes[index].Disks) > 0 {
			requests.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, probeTimeout)
				defer cancel()
				tables[index], errs[index] = (&Client{S3: client}).GetTable(ctx)
				return nil
			})
		}
	}
	_ = requests.Wait() // No request returns an error.
	return tables, errs
}
