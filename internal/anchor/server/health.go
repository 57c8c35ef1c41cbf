package server

import (
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/release"
)

// metrics holds what is counted as it happens. The rest is read at each scrape.
type metrics struct {
	registry *prometheus.Registry
	answers  *prometheus.CounterVec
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
		registry: registry,
		answers:  auto.NewCounterVec(named("answers_total", "Answers, by route and by error code or ok."), []string{"route", "code"}),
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
	status, v := s.status(), s.latest.Load()
	counter := func(name, help string, value uint64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), prometheus.CounterValue, float64(value))
	}
	counter("entries_taken_back_total", "Entries that the disk lacked and readers handed back.", v.Counts.TakenBack)
	counter("other_histories_total", "Times that a reader showed a signed entry that contradicts this log.", v.Counts.OtherHistories)
	gauge := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	one := map[bool]float64{true: 1}
	warning, own := prometheus.NewDesc(metricPrefix+"warning", "1 while this member has the warning.", []string{"code"}, nil), s.machine.Load()
	for _, code := range api.MemberWarnings() {
		out <- prometheus.MustNewConstMetric(warning, prometheus.GaugeValue, one[slices.Contains(own.Warnings, code)], string(code))
	}
	if own.room.Size > 0 {
		gauge("disk_free_bytes", "The room that is left for the log.", float64(own.room.Free))
	}
	if own.CertificateEnds != 0 {
		gauge("certificate_end_timestamp_seconds", "When the certificate that this member serves ends.", float64(own.CertificateEnds)/1000)
	}
	identity := prometheus.NewDesc(metricPrefix+"identity", "1, with the ID of the chain, which tells one group from another.", []string{"own_chain"}, nil)
	out <- prometheus.MustNewConstMetric(identity, prometheus.GaugeValue, 1, s.chainID.String())
	gauge("ready", "1 while this member votes in a group that signs.", one[status.Waiting == ""])
	groupGauges(s.group.Status(), gauge)
	gauge("protocol", "The version of the protocol that is on.", float64(s.protocol()))
	gauge("protocol_spoken", "The latest version that the build speaks.", float64(release.Newest()))
	ruleGauges(v.Log(), gauge)
	escrowGauges(v.Log(), status.Time, gauge)
	gauge("log_damaged", "1 while an old file of the log is missing or damaged.", one[s.condition().Damage != ""])
	gauge("token_revoked", "1 while the home has a revoked operator's token, so that none is accepted.", one[status.TokenRevoked])
	gauge("holding_proofs", "1 while a simulated fault loses every proof.", one[status.HoldProofs])
	gauge("suspended_validators", "The keys on the newest list of the suspended.", float64(len(v.Log().SuspendedAt(v.Log().Registrations()))))
	gauge("entries", "The length of the log.", float64(status.Entries))
	gauge("epoch", "The present epoch.", float64(status.Epoch))
	gauge("fork", "The required fork.", float64(status.Fork))
	gauge("checkpoint_height", "The height of the last anchored block.", float64(status.Checkpoint.Height))
	gauge("unanchored_registrations", "Registrations that are posted and not anchored.", float64(status.Registrations.Posted-status.Registrations.Anchored))
	gauge("overdue_registrations", "Registrations that wait for a fork block.", float64(status.Registrations.Overdue))
	gauge("deadline_timestamp_seconds", "When the fork next rises unless a proof comes first, or 0.", float64(status.NextDeadline)/1000)
	gauge("wall_clock_lead_seconds", "How far the machine's clock has been set ahead of the anchor's own.", v.ClockLead().Seconds())
}

// routeHealth serves outside the limit on requests, and takes no lock, so that a member that is busy or whose disk hangs can still be watched.
func (s *server) routeHealth(mux router) {
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(remote.RoleHeader, string(s.reign.Load().Role))
		write(w, r, map[string]bool{"ok": true})
	})
	// A wait that only the validators can end must not fail it, or a balancer would keep them out.
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if why := s.group.Status().Waiting; why != "" {
			writeError(w, api.Refuse(api.CodeNotReady, "the anchor is waiting for %s", why))
			return
		}
		v := s.latest.Load()
		write(w, r, readiness{Ready: true, Waiting: v.Waiting, Stalled: v.Stalled})
	})
}

type readiness struct {
	Ready   bool   `json:"ready"`
	Waiting string `json:"waiting,omitempty"`
	Stalled string `json:"stalled,omitempty"`
}
