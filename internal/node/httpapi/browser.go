package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"harbor.example/kestrel/api"
)

const eventsType = "text/event-stream"

// operatorPaths are not for other sites' pages, which could otherwise look into a private network.
var operatorPaths = []string{"/v1/overview", "/v1/evidence", "/healthz", "/readyz", "/metrics", "/{$}", "/ui/{file}"}

// allowBrowsers lets any page make a public call, and reports whether the request was a preflight that is now
// answered. That is safe because the API reads no cookie or other credential that a browser would add.
func (c *call) allowBrowsers(route route) (answered bool) {
	if slices.Contains(operatorPaths, route.path) {
		return false
	}
	header := c.w.Header()
	header.Set("Access-Control-Allow-Origin", "*")
	if c.r.Method != http.MethodOptions || c.r.Header.Get("Access-Control-Request-Method") == "" {
		header.Set("Access-Control-Expose-Headers", "*")
		return false
	}
	header.Set("Access-Control-Allow-Methods", "GET, POST")
	header.Set("Access-Control-Allow-Headers", "Content-Type, Last-Event-ID, "+api.ChainHeader+", *")
	header.Set("Access-Control-Max-Age", "86400")
	c.status = http.StatusNoContent
	c.w.WriteHeader(c.status)
	return true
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
