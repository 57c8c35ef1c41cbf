package carry

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/reports"
	"harbor.example/kestrel/internal/replica/reset/view"
	"harbor.example/kestrel/internal/replica/reset/view/viewtest"
)

type rig struct {
	*viewtest.Rig
	*Machine
	t        *testing.T
	exchange *reports.Exchange
	latest   chain.Time
}

func newRig(t *testing.T) *rig {
	r, credit := &rig{Rig: viewtest.New(), t: t}, &view.Credit{}
	book := orphan.NewBook(r.View)
	roster := reports.NewRoster(r.View, book, func() uint64 { return 0 })
	r.exchange = reports.NewExchange(roster, func(*reports.Reporter, *chain.Certificate) bool { return false })
	r.Machine = New(Config{
		View: r.View, Book: book, Roster: roster, Credit: credit, Told: r.exchange.QuorumTold,
		IdlePace: func() time.Duration { return time.Second }, Latest: func() chain.Time { return r.latest },
	})
	r.OnCommit, r.OnChange = func() { r.Committing(r.Now) }, r.Changed
	r.OnStep = func() {
		r.exchange.Step(false)
		r.Step(false)
	}
	credit.Open(r.View)
	r.OnCommit()
	r.Settle()
	return r
}

func (r *rig) keep(cert *chain.Certificate) {
	r.book.Keep(cert)
	r.Changed()
}

func (r *rig) report(from byte, report wire.Report) {
	report.Fork = 1
	_, err := r.exchange.Hear(viewtest.Key(from), &report, r.Now)
	must.Pass(r.t, err)
	r.Settle()
}

func (r *rig) expectFresh(want view.Verdict, when string) {
	r.t.Helper()
	if got := r.Judge(chain.Header{Tip: chain.BatchRef{ID: chain.Hash{9}, Seq: r.Head.Tip.Seq + 1}}); got != want {
		r.t.Fatalf("%s, the verdict on a fresh batch is %d, want %d", when, got, want)
	}
}
