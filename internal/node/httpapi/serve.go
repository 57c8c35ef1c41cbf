package httpapi

import (
	"log/slog"
	"time"

	"harbor.example/kestrel/internal/base/intake"
)

const (
	readTimeout  = 15 * time.Second
	writeTimeout = 30 * time.Second
)

// NewLoop returns the loop that serves a node's API.
func NewLoop(connections int, proxies intake.Proxies, log *slog.Logger) *intake.Server {
	return &intake.Server{Connections: connections, Proxies: proxies, ReadTimeout: readTimeout, WriteTimeout: writeTimeout, Log: log}
}
