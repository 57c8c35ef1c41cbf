package httpapi

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/intake"
)

const eventsType = "text/event-stream"

// operatorPaths are not for other sites' pages, which could otherwise look into a private network.
var operatorPaths = []string{
	"/v1/overview", "/v1/evidence", "/healthz", "/readyz", "/metrics",
	"/{$}", "/ui/{file}", "/ui/rules", "/ui/blocks/{height}", "/ui/transactions/{id}", "/ui/reserved/{address}",
}

// allowBrowsers lets any page make a public call, and reports whether the request was a preflight that is now
// answered. That is safe because a browser lets no other site use a credential that it has saved, where all origins are allowed.
func (c *call) allowBrowsers(route route) (answered bool) {
	if slices.Contains(operatorPaths, route.path) {
		return false
	}
	if intake.AnswerPreflight(c.w, c.r) {
		return true
	}
	c.w.Header().Set("Access-Control-Allow-Origin", "*")
	c.w.Header().Set("Access-Control-Expose-Headers", "*")
	return false
}

// isEventSource reports that the caller may be a browser's EventSource, which gives up for good at any status but 200.
func (c *call) isEventSource() bool {
	return c.r.URL.Path == "/v1/events" && strings.Contains(c.r.Header.Get("Accept"), eventsType)
}

// openStream also asks proxies to pass each event on as it comes.
func (c *call) openStream() {
	c.w.Header().Set("Content-Type", eventsType)
	c.w.Header().Set("Cache-Control", "no-cache, no-transform")
	c.w.Header().Set("X-Accel-Buffering", "no")
}

// appendRefusal adds an event that tells an EventSource what a status would have.
func appendRefusal(buf []byte, event string, refusal *api.Error) []byte {
	data, _ := json.Marshal(api.Failure{Error: refusal}) // it holds only strings
	return fmt.Appendf(buf, "retry: 1000\nevent: %s\ndata: %s\n\n", event, data)
}
