package admin

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/store/rebalance/planner"
)

// A parameter has the same type on every route. All that are not listed here have one value, which their operation checks.
var (
	repeatedParameters = []string{"read-only", "read-write"}
	booleanParameters  = []string{
		"admin", "no-delete", "manage-versions", "confirm", "delete-lost", "keep-access-keys", "use-given-up-disks", "assume-copies", planner.RackRiskFlag,
	}
	// signingParameters are those of a presigned URL, which every route accepts.
	signingParameters = []string{
		"X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-SignedHeaders", "X-Amz-Signature", "X-Amz-Security-Token", "X-Amz-Content-Sha256",
	}
)

// parseParameters refuses what an operation would ignore. A misspelled parameter must not widen an operation, for example
// from one disk to all, and a repeated one must not be applied in part.
func parseParameters(rawQuery string, parameterNames []string) (url.Values, error) {
	query, err := sigv4.ParseQuery(rawQuery)
	for name, values := range query {
		switch {
		case !slices.Contains(parameterNames, name) && !slices.Contains(signingParameters, name):
			return nil, fmt.Errorf("%w: unknown parameter %q, expected one of %q", errInvalid, name, parameterNames)
		case len(values) > 1 && !slices.Contains(repeatedParameters, name):
			return nil, fmt.Errorf("%w: the parameter %q has %d values, expected one", errInvalid, name, len(values))
		case slices.Contains(booleanParameters, name) && values[0] != "true" && values[0] != "false":
			return nil, fmt.Errorf("%w: the parameter %q is %.40q, expected true or false", errInvalid, name, values[0])
		}
	}
	return query, err
}

// addHandler is how every route is added. serve gets only a request that parseParameters accepts, with its Form set.
func (h *Handler) addHandler(pattern string, serve http.HandlerFunc, parameterNames ...string) {
	h.routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		var err error
		if request.Form, err = parseParameters(request.URL.RawQuery, parameterNames); err != nil {
			writeError(writer, err)
			return
		}
		serve(writer, request)
	})
}
