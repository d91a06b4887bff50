package s3api

import (
	"cmp"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"shardwalk/internal/replication/quorum"
	"shardwalk/internal/s3/addressing"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3/usage"
)

// countUsage adds a finished request to the meter.
func (h *Handler) countUsage(r *request) {
	account := usage.Account{AccessKeyID: r.identity.AccessKeyID}
	counts := usage.Counts{Requests: 1, ReceivedBytes: uint64(r.stream.receivedBytes), SentBytes: uint64(r.stream.sentBytes)}
	switch {
	case r.statusCode >= http.StatusInternalServerError:
		counts.Errors, counts.ServerErrors = 1, 1
	case r.statusCode >= http.StatusBadRequest:
		counts.Errors = 1
	case r.header[listSourceHeader] != nil:
		counts.Pages = 1
	}
	if r.isRefused {
		counts.Refused = 1
	} else if r.isDelayed.Load() {
		counts.Delayed = 1
	}
	if r.identity.Permissions.AllowsAnyPrefix(r.bucket, sigv4.ReadOnly) && addressing.IsValidBucketName(r.bucket) {
		account.Bucket = r.bucket
		// A proxy sends the same counts again after a failed request.
		if values := r.http.Header[usage.ProxyHeader]; values != nil && counts.Errors == 0 {
			counts.Add(usage.ParseProxyHeader(values[0]))
		}
	}
	h.options.Usage.AddCounts(account, counts)
}

// watchForOverwrite makes the commit report whether it may replace an object that the request's access key must not delete.
// That destroys the content too, so it is logged like a delete. An object may appear until then.
func (h *Handler) watchForOverwrite(r *request) {
	if h.options.RequestLog != nil && r.operation.storesObject() && !r.identity.Permissions.Allows(r.bucket, r.key, sigv4.ReadWriteDelete) {
		r.ctx = quorum.WithReplacementFlag(r.ctx, &r.isAuditedOverwrite)
	}
}

// logRequest writes the line of a finished request, if the request log covers it.
func (h *Handler) logRequest(r *request, duration time.Duration) {
	isAudited := (r.isAudited || r.isAuditedOverwrite.Load()) && r.identity.AccessKeyID != ""
	if h.options.RequestLog == nil || !isAudited && !h.options.LogsAllRequests {
		return
	}
	line := r.newLogRecord("S3 request", r.key, r.statusCode)
	line.AddAttrs(slog.Int64("received_bytes", r.stream.receivedBytes), slog.Int64("sent_bytes", r.stream.sentBytes), slog.Int64("microseconds", duration.Microseconds()))
	addOptionalAttribute(&line, "prefix", r.query.Get("prefix"))
	addOptionalAttribute(&line, "version_id", cmp.Or(r.query.Get(versionIDParameter), r.header.Get(versionIDHeader)))
	addOptionalAttribute(&line, "copy_source", r.http.Header.Get(copySourceHeader))
	if r.stream.isInterrupted.Load() {
		line.AddAttrs(slog.Bool("evicted", true))
	}
	_ = h.options.RequestLog.Handle(r.ctx, line) // There is nowhere to report a failure of the log.
}

// logBatchDelete writes the line of one key of a DeleteObjects request. err is that key's result.
func (h *Handler) logBatchDelete(r *request, target *deleteTarget, err error) {
	if h.options.RequestLog == nil {
		return
	}
	statusCode := http.StatusNoContent
	if err != nil {
		statusCode = classifyError(r, err).StatusCode
	}
	line := r.newLogRecord("S3 batch delete", target.Key, statusCode)
	addOptionalAttribute(&line, "version_id", target.VersionID)
	_ = h.options.RequestLog.Handle(r.ctx, line) // There is nowhere to report a failure of the log.
}

// newLogRecord omits the query, which may hold a presigned signature.
func (r *request) newLogRecord(message, key string, statusCode int) slog.Record {
	line := slog.NewRecord(time.Now(), slog.LevelInfo, message, 0)
	line.AddAttrs(slog.String("request_id", r.id), slog.String("operation", r.operation.name), slog.String("access_key_id", r.identity.AccessKeyID),
		slog.String("remote_address", r.http.RemoteAddr), slog.Int("status", statusCode))
	addOptionalAttribute(&line, "forwarded_for", strings.Join(r.http.Header["X-Forwarded-For"], ", "))
	addOptionalAttribute(&line, "bucket", r.bucket)
	addOptionalAttribute(&line, "key", key)
	return line
}

// addOptionalAttribute skips an empty value, and cuts one that is longer than a valid request can make it.
func addOptionalAttribute(line *slog.Record, name, value string) {
	if value != "" {
		line.AddAttrs(slog.String(name, value[:min(len(value), 4*maxKeyBytes)]))
	}
}
