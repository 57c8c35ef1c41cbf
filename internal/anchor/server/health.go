package server

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
)

// metrics holds what is counted as it happens. The rest is read at each scrape.
type metrics struct {
	registry                  *prometheus.Registry
	answers                   *prometheus.CounterVec
	takenBack, otherHistories prometheus.Counter
}

const metricPrefix = "kestrel_anchor_"

func newMetrics(s *server) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(scrape{s}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	auto := promauto.With(registry)
	named := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: metricPrefix + name, Help: help}
	}
	return &metrics{
		registry:       registry,
		answers:        auto.NewCounterVec(named("answers_total", "Answers, by route and by error code or ok."), []string{"route", "code"}),
		takenBack:      auto.NewCounter(named("entries_taken_back_total", "Entries that the disk lacked and readers handed back.")),
		otherHistories: auto.NewCounter(named("other_histories_total", "Times that a reader showed a signed entry that contradicts this log.")),
	}
}

func (m *metrics) count(route string, err error) {
	code := api.Code("ok")
	if err != nil {
		code = refusalOf(err).Code
	}
	m.answers.WithLabelValues(route, string(code)).Inc()
}

type scrape struct{ *server }

// Describe says nothing, which lets the set of metrics vary.
func (scrape) Describe(chan<- *prometheus.Desc) {}

func (s scrape) Collect(out chan<- prometheus.Metric) {
	status, err := s.status()
	if err != nil {
		return // the anchor is stopping
	}
	gauge := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	one := map[bool]float64{true: 1}
	gauge("ready", "1 once the anchor signs.", one[status.Waiting == ""])
	gauge("log_damaged", "1 while an old file of the log is missing or damaged.", one[status.Damage != ""])
	gauge("token_revoked", "1 while the home has a revoked operator's token, so that none is accepted.", one[status.TokenRevoked])
	gauge("holding_proofs", "1 while a simulated fault loses every proof.", one[status.HoldProofs])
	gauge("entries", "The length of the log.", float64(status.Entries))
	gauge("epoch", "The present epoch.", float64(status.Epoch))
	gauge("fork", "The required fork.", float64(status.Fork))
	gauge("checkpoint_height", "The height of the last anchored block.", float64(status.Checkpoint.Height))
	gauge("unanchored_registrations", "Registrations that are posted and not anchored.", float64(status.Registrations.Posted-status.Registrations.Anchored))
	gauge("overdue_registrations", "Registrations that wait for a fork block.", float64(status.Registrations.Overdue))
	gauge("deadline_timestamp_seconds", "When the fork next rises unless a proof comes first, or 0.", float64(status.NextDeadline)/1000)
	gauge("wall_clock_lead_seconds", "How far the machine's clock has been set ahead of the anchor's own.", s.clock.lead().Seconds())
}

// routeHealth serves outside the limit on requests, so that a busy anchor can still be watched.
func (s *server) routeHealth(mux *http.ServeMux) {
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { write(w, false, map[string]bool{"ok": true}) })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := s.with(func(a *authority.Authority, _ chain.Time) error {
			if why := s.stalled(); why != "" && a.Pending().Inherited {
				return api.Refuse(api.CodeNotReady, "%s", why)
			}
			return nil
		}); err != nil {
			writeError(w, err)
			return
		}
		write(w, false, map[string]bool{"ready": true})
	})
}
