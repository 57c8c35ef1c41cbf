package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/logqueue"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/node/home"
)

// stayIfTooOld takes the error that ended a node or a member. If its build is too old, the process stays to say so at
// its address, since a supervisor would otherwise restart it for ever and the cause would look like any crash.
func stayIfTooOld(ctx context.Context, cause error, address string, openDoor func(context.Context, *slog.Logger) (intake.Door, error), logging home.LogConfig) error {
	if !errors.Is(cause, anchor.ErrTooOld) {
		return cause
	}
	log, flush := logqueue.Open(os.Stderr, logging.Logger)
	defer flush()
	log.Error("this build is too old for the chain, so it has stopped voting and answering; upgrade it", "release", release.Version(), "cause", cause)
	listener, err := intake.Listen("tcp", address)
	if err != nil {
		return errors.Join(cause, err)
	}
	defer listener.Close()
	door, err := openDoor(ctx, log)
	if err != nil {
		return errors.Join(cause, err)
	}
	web := &intake.Server{
		Door: door, OperatorPaths: []string{"/metrics"}, Connections: 1024, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, Log: log,
	}
	return web.Serve(ctx, listener, tooOldRoutes(cause))
}

func tooOldRoutes(cause error) http.Handler {
	registry := prometheus.NewRegistry()
	promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "kestrel_too_old", Help: "1 once the process has stopped because its build is too old for the chain.",
		ConstLabels: prometheus.Labels{"release": release.Version()},
	}).Set(1)
	routes := http.NewServeMux()
	routes.Handle("/metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	routes.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	routes.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		// Every released client takes this code as a reason to ask elsewhere.
		api.Refuse(api.CodeNotReady, "too_old: %v", cause).Send(w, http.StatusServiceUnavailable)
	})
	return routes
}
