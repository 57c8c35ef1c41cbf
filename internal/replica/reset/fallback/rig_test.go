package fallback

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/reports"
	"harbor.example/kestrel/internal/replica/reset/view"
	"harbor.example/kestrel/internal/replica/reset/view/viewtest"
)

type rig struct {
	*viewtest.Rig
	*Machine
	t           *testing.T
	exchange    *reports.Exchange
	in          Input
	clock       alarm.Alarm
	committedAt chain.Time
	// openInEach is how many payments the pool keeps of a reserved batch.
	openInEach int
	// open is an orphan that the pool still has a payment of.
	open chain.Hash
	// These gather the outputs.
	asks           []peers.Ask
	feed, reserves []chain.Batch
}

func newRig(t *testing.T) *rig {
	r := &rig{Rig: viewtest.New(), t: t, openInEach: 1, in: Input{Published: true, Level: true}}
	book, table := orphan.NewBook(r.View), peers.New(r.View.Self, &r.clock, 1)
	roster := reports.NewRoster(r.View, book, table.Draw)
	r.exchange = reports.NewExchange(roster, nil)
	r.Machine = New(Config{View: r.View, Book: book, Roster: roster, Credits: &view.Credits{}, Peers: table, MaxBatch: viewtest.MaxBatch, Owes: r.owes})
	r.cfg.Credits.Present.Open(r.View)
	r.OnStep, r.OnCommit = r.step, func() { r.committedAt = r.Now }
	r.Settle()
	return r
}

func (r *rig) owes(orphan chain.Hash) bool { return orphan == r.open }

func (r *rig) step() {
	r.clock.Set(r.Now)
	for _, p := range r.cfg.Roster.All() {
		r.cfg.Peers.Up(p.Key, false)
	}
	if firstLive, changed := r.book.Expire(); changed {
		r.Expire(firstLive)
	}
	work := r.Step(r.in, r.committedAt.Add(1500*time.Millisecond))
	r.asks, r.feed = slices.Concat(r.asks, r.cfg.Peers.TakeAsks(), r.cfg.Roster.TakeAsks()), append(r.feed, work.Feed...)
	if len(work.Reserve) > 0 {
		r.reserves = append(r.reserves, work.Reserve...)
		open := len(work.Reserve) * r.openInEach
		r.in.Early += open
		r.Fed(open)
	}
}

// include commits a batch of so many owed payments, of which some pay.
func (r *rig) include(count, paid int) {
	header := chain.BatchHeader{Parent: r.Head.Tip.ID, Seq: r.Head.Tip.Seq + 1}
	r.takings.stored[header.Ref()] = paid
	r.in.Owed, r.in.Closed = max(r.in.Owed-count, 0), r.in.Closed+count
	r.Commit(header.Ref())
}

// limitCredit dates the checkpoint's batch so long before the reset.
func (r *rig) limitCredit(left time.Duration) {
	b := r.Known[r.Checkpoint.Tip.ID]
	b.Header.Time = viewtest.Dawn.Add(-left)
	r.Known[r.Checkpoint.Tip.ID], r.cfg.Credits.Present = b, view.Credit{}
	r.cfg.Credits.Present.Open(r.View)
}

func (r *rig) keep(cert *chain.Certificate) {
	r.book.Keep(cert)
	r.BookChanged()
}

func (r *rig) report(from byte, report wire.Report) {
	report.Fork = r.View.Fork
	news, err := r.exchange.Hear(viewtest.Key(from), &report, r.Now)
	must.Pass(r.t, err)
	if news.Serves {
		r.Fetcher.Look()
	}
	r.Settle()
}

// asked takes the requests of one kind that have gathered.
func (r *rig) asked(kind wire.Kind) []peers.Ask {
	asks := slices.DeleteFunc(r.asks, func(a peers.Ask) bool { return a.Want.Kind != kind })
	r.asks = nil
	return asks
}

// part ends the carry short of some orphans, which the node then hears of.
func (r *rig) part(length int, stored bool) (headers []chain.BatchHeader, offer wire.Report) {
	return r.partWith(length, viewtest.MaxBatch, stored)
}

func (r *rig) partWith(length int, count uint32, stored bool) (headers []chain.BatchHeader, offer wire.Report) {
	r.EndCarry()
	headers, cert := r.RunWith(length, count, 1)
	if stored {
		r.Learn(headers, true)
	}
	r.keep(cert)
	r.Settle()
	return headers, wire.Report{Serves: wire.Span{From: headers[0].Seq, To: cert.Header.Tip.Seq}}
}

func (r *rig) sendHeaders(from byte, headers []chain.BatchHeader) {
	headers = slices.Clone(headers)
	slices.Reverse(headers)
	r.Fetcher.OnHeaders(viewtest.Key(from), headers)
	r.Settle()
}

func (r *rig) sendBatch(from chain.Key, header chain.BatchHeader, err error) (taken bool) {
	r.cfg.Peers.Up(from, false)
	if taken = r.Fetcher.OnBatch(from, header.ID()); taken {
		r.Fetcher.BatchChecked(from, &chain.Batch{Header: header, Body: []byte{1}}, err)
	}
	r.Settle()
	return taken
}

// supply has a peer send the batches that it has been asked for.
func (r *rig) supply(from byte, headers []chain.BatchHeader) {
	for _, ask := range r.asked(wire.WantOrphan) {
		if i := slices.IndexFunc(headers, func(h chain.BatchHeader) bool { return h.ID() == ask.Want.ID }); i >= 0 && ask.To == viewtest.Key(from) {
			r.sendBatch(ask.To, headers[i], nil)
		}
	}
}
