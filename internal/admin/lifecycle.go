package admin

import (
	"context"
	"net/http"
	"net/url"
)

const resumeLifecyclePath = "/-/admin/lifecycle/resume"

// LifecycleResumption is the result of Client.ResumeLifecycle.
type LifecycleResumption struct {
	WasPaused bool `json:"was_paused"`
}

func (h *Handler) resumeLifecycle(ctx context.Context, _ url.Values) (any, error) {
	wasPaused, err := h.options.Tables.ResumeLifecycle(ctx)
	if err == nil && wasPaused {
		h.options.Logger.Info("lifecycle expiry resumed")
	}
	return LifecycleResumption{wasPaused}, err
}

// ResumeLifecycle ends the pause of lifecycle expiry that follows a restore or a recovery.
func (c *Client) ResumeLifecycle(ctx context.Context) (LifecycleResumption, error) {
	return sendRequest[LifecycleResumption](ctx, c, http.MethodPost, resumeLifecyclePath, nil)
}
