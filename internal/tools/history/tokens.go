package history

import (
	"net/http"
	"slices"
	"strings"
	"time"
)

const (
	// tokenLifetime is how long a token must work.
	tokenLifetime = 15 * time.Minute
	// tokenRefusalAge is the age from which a token must be refused.
	tokenRefusalAge = 16 * time.Minute
)

// checkTokens checks the requests of one pass that carried a token against G5.
func (c *checker) checkTokens(passIndex int) {
	var issuer *Page // the page that returned the current token
	pages := c.history.Passes[passIndex].Pages
	for pageIndex := range pages {
		page := &pages[pageIndex]
		switch {
		case page.CorruptedToken:
			c.report.CorruptedTokenCount++
			if page.Succeeded() {
				c.report.addViolation(G5, "pass %d, page %d: endpoint %d accepted a corrupted token at %v",
					passIndex, pageIndex, page.Endpoint, page.Call)
			}
			continue
		case issuer == nil || c.hasSkewedClocks(interval{issuer.Call, page.Return}):
		case page.Status == http.StatusBadRequest && page.Return-issuer.Call <= tokenLifetime:
			c.report.addViolation(G5, "pass %d, page %d: endpoint %d refused a token of age %v at %v: %s",
				passIndex, pageIndex, page.Endpoint, page.Return-issuer.Call, page.Call, page.Error)
		case page.Succeeded() && page.Call-issuer.Return >= tokenRefusalAge:
			c.report.addViolation(G5, "pass %d, page %d: endpoint %d accepted a token of age %v",
				passIndex, pageIndex, page.Endpoint, page.Call-issuer.Return)
		}
		if page.Succeeded() {
			issuer = page
		}
	}
}

// isExpiredByClockSkew reports whether page got the explicit error that G5
// permits a node whose clock is ahead.
func (c *checker) isExpiredByClockSkew(page Page) bool {
	return page.Status == http.StatusBadRequest && strings.Contains(page.Error, "expired") &&
		c.hasSkewedClocks(interval{page.Call, page.Return})
}

func (c *checker) hasSkewedClocks(window interval) bool {
	return slices.ContainsFunc(c.history.Phases, func(phase Phase) bool {
		return phase.SkewedClocks && phase.Start <= window.end && window.start <= phase.End
	})
}
