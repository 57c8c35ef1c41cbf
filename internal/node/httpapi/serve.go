package httpapi

import (
	"log/slog"
	"net/http"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/intake"
)

const (
	readTimeout  = 15 * time.Second
	writeTimeout = 30 * time.Second
)

// NewLoop returns the loop that serves a node's API.
func NewLoop(connections int, door intake.Door, log *slog.Logger) *intake.Server {
	affordable := intake.Affordable(connections)
	if affordable < connections {
		log.Warn("the limit on open files, or the memory, allows fewer clients than limits.api_connections", "connections", affordable,
			"further_calls_over_http2", intake.Fileless(connections))
	}
	return &intake.Server{
		Connections: affordable, Fileless: intake.Fileless(connections), Door: door, OperatorPaths: operatorPaths, ReadTimeout: readTimeout, WriteTimeout: writeTimeout, Log: log,
		Refuse: func(w http.ResponseWriter, r *http.Request, refusal *api.Error) { (&call{w: w, r: r}).fail(refusal) },
	}
}

// WaitersAmong leaves a sixth of the connections to calls that don't wait.
func WaitersAmong(connections int) int { return max(1, intake.Affordable(connections)*5/6) }

// StreamsAmong leaves half of that sixth to calls that end, unless there are few connections.
func StreamsAmong(connections int) int {
	return min(DefaultLimits().Streams, max(1024, intake.Affordable(connections)/12))
}
