package background

import "context"

type markKey struct{}

// MarkContext returns a context for work that no client waits for. The disks do not count its reads and commits as
// those of a client, because background work would otherwise yield to itself.
func MarkContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, markKey{}, markKey{})
}

// IsMarked reports whether ctx derives from a result of MarkContext.
func IsMarked(ctx context.Context) bool { return ctx.Value(markKey{}) != nil }
