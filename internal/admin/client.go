package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"shardwalk/internal/config"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/store/heal"
)

const (
	probeTimeout     = 5 * time.Second
	probeConcurrency = 8
)

// Client sends admin requests to one node, which acts for the whole cluster.
type Client struct {
	S3 *s3client.Client
	// StatusKey, if set, is used by GetStatus when the node refuses the key of S3.
	StatusKey StatusKey
	// Cluster, if set, is the operator's cluster file, whose racks ChangeNodes sends along.
	Cluster *config.Cluster
}

// Connect returns a client for the first of candidates that reaches every set, because a node that is cut off or
// superseded cannot speak for the cluster. If none does within probeTimeout of the first answer, that one's node is used.
func Connect(ctx context.Context, candidates []*s3client.Client) (*Client, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstErr error
	var fallback *Client
	for batch := range slices.Chunk(candidates, probeConcurrency) {
		type outcome struct {
			candidate *s3client.Client
			err       error
		}
		outcomes := make(chan outcome, len(batch))
		for _, candidate := range batch {
			go func() {
				ctx, cancel := context.WithTimeout(ctx, probeTimeout)
				defer cancel()
				_, err := candidate.Fetch(ctx, s3client.Request{Method: http.MethodGet, Path: AvailablePath})
				outcomes <- outcome{candidate, err}
			}()
		}
		for range batch {
			result := <-outcomes
			if result.err == nil {
				return &Client{S3: result.candidate}, nil
			}
			if fallback == nil && s3client.GetStatusCode(result.err) != 0 {
				fallback = &Client{S3: result.candidate}
				time.AfterFunc(probeTimeout, cancel)
			}
			firstErr = cmp.Or(firstErr, result.err)
		}
	}
	if fallback != nil {
		return fallback, nil
	}
	return nil, fmt.Errorf("none of %d nodes answers: %w", len(candidates), firstErr)
}

func sendRequest[Result any](ctx context.Context, client *Client, method, path string, query url.Values) (result Result, err error) {
	body, err := client.S3.Fetch(ctx, s3client.Request{Method: method, Path: path, Query: query})
	if err != nil {
		return result, err
	}
	if err := json.Unmarshal(body, &result); err != nil {
		return result, fmt.Errorf("%s is not a Shardwalk endpoint: %w", client.S3.Endpoint(), err)
	}
	return result, nil
}

// GetStatus gathers the status of all nodes. It takes at least a second, over which rates are measured.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	status, err := sendRequest[*Status](ctx, c, http.MethodGet, statusPath, nil)
	// An unknown key id gets 503 instead of 403 while the set of the stored keys has no quorum.
	if c.StatusKey != "" && s3client.GetStatusCode(err) != 0 {
		if status, err := (&Client{S3: c.S3.WithKey(StatusKeyID, string(c.StatusKey))}).GetStatus(ctx); err == nil {
			return status, nil
		}
	}
	return status, err
}

// GetUsage gathers the traffic of all access keys. It takes as long as GetStatus.
func (c *Client) GetUsage(ctx context.Context) (*Usage, error) {
	return sendRequest[*Usage](ctx, c, http.MethodGet, usagePath, nil)
}

// CreatePageLink returns a URL that shows the status page, and permits nothing else, for lifetime.
func (c *Client) CreatePageLink(ctx context.Context, lifetime time.Duration) (string, error) {
	query, err := sendRequest[string](ctx, c, http.MethodPost, pageLinkPath, url.Values{"lifetime": {lifetime.String()}})
	return c.S3.Endpoint() + PagePath + "?" + query, err
}

// ListKeys returns the stored keys without their secrets.
func (c *Client) ListKeys(ctx context.Context) ([]accesskey.Key, error) {
	return sendRequest[[]accesskey.Key](ctx, c, http.MethodGet, keysPath, nil)
}

// AddKey creates a key.
func (c *Client) AddKey(ctx context.Context, grant accesskey.Grant) (*accesskey.Key, error) {
	return sendRequest[*accesskey.Key](ctx, c, http.MethodPost, keysPath, url.Values{
		"description": {grant.Description}, "admin": {strconv.FormatBool(grant.IsAdmin)},
		"read-only": grant.ReadOnlyScopes, "read-write": grant.ReadWriteScopes, "no-delete": {strconv.FormatBool(grant.DeniesDelete)},
		"manage-versions": {strconv.FormatBool(grant.ManagesVersions)},
	})
}

// RotateKey replaces a key's secret.
func (c *Client) RotateKey(ctx context.Context, id string) (*accesskey.Key, error) {
	return sendRequest[*accesskey.Key](ctx, c, http.MethodPost, rotateKeyPath, url.Values{"id": {id}})
}

// RevokeKey disables a key permanently.
func (c *Client) RevokeKey(ctx context.Context, id string) error {
	_, err := sendRequest[struct{}](ctx, c, http.MethodPost, revokeKeyPath, url.Values{"id": {id}})
	return err
}

// RunDiskOperation applies operation to the disks that selector names: none for all, a node, or a node and a path.
func (c *Client) RunDiskOperation(ctx context.Context, operation DiskOperation, selector ...string) ([]DiskResult, error) {
	parameterNames := []string{"node", "disk"}
	if len(selector) > len(parameterNames) {
		return nil, errors.New("a disk selector is at most a node and a path")
	}
	query := url.Values{}
	for index, value := range selector {
		query.Set(parameterNames[index], value)
	}
	return sendRequest[[]DiskResult](ctx, c, http.MethodPost, diskPath+string(operation), query)
}

// RecoverSet reports what a set beyond parity has lost and, unless options say DryRun, accepts the loss.
func (c *Client) RecoverSet(ctx context.Context, set int, options heal.RecoverOptions, absentNodes ...string) (*RecoveryReport, error) {
	return sendRequest[*RecoveryReport](ctx, c, http.MethodPost, recoverPath, url.Values{
		"set": {strconv.Itoa(set)}, "confirm": {strconv.FormatBool(!options.DryRun)}, "delete-lost": {strconv.FormatBool(options.DeleteLost)},
		"keep-access-keys": {strconv.FormatBool(options.KeepAccessKeys)}, "without": {strings.Join(absentNodes, ",")},
		"use-given-up-disks": {strconv.FormatBool(options.UsesExcludedDisks)},
	})
}
