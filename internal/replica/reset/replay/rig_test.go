package replay

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/reports"
	"harbor.example/kestrel/internal/replica/reset/view"
	"harbor.example/kestrel/internal/replica/reset/view/viewtest"
)

// noPayments stands in for those of every orphan, since the machine only counts them.
var noPayments = make([]chain.Payment, largestBatch)

// A rig does each job at once.
type rig struct {
	*viewtest.Rig
	*Machine
	t        *testing.T
	exchange *reports.Exchange
	in       Input
	clock    alarm.Alarm
	owed     ledger.Owed
	rules    chain.RuleBook
	// closed has the numbers of the orphans in which the ledger leaves nothing open.
	closed map[uint64]bool
	// items, if set, are those of every orphan.
	items []chain.Payment
	// These gather the outputs.
	asks     []peers.Ask
	read     []uint64
	reserved int
}

func newRig(t *testing.T) *rig {
	r := &rig{Rig: viewtest.New(), t: t, in: Input{Published: true}, closed: map[uint64]bool{}}
	book, table := orphan.NewBook(r.View), peers.New(r.View.Self, &r.clock, 1)
	roster := reports.NewRoster(r.View, book, table.Draw)
	r.exchange = reports.NewExchange(roster, nil)
	r.Machine = New(Config{View: r.View, Book: book, Roster: roster, Credits: &view.Credits{}, Peers: table})
	r.OnStep = r.step
	r.Settle()
	r.EndCarry()
	return r
}

func (r *rig) step() {
	r.clock.Set(r.Now)
	for _, p := range r.cfg.Roster.All() {
		r.cfg.Peers.Up(p.Key, false)
	}
	if _, changed := r.book.Expire(); changed {
		r.BookChanged()
	}
	r.in.Ledger = &Ledger{Tip: r.Head.Tip, Owed: slices.Clone(r.owed), Book: &r.rules}
	for busy := true; busy; {
		work := r.Step(r.in)
		r.asks, busy = slices.Concat(r.asks, r.cfg.Peers.TakeAsks(), r.cfg.Roster.TakeAsks()), work.Read != nil || work.Review != nil
		if work.Read != nil {
			r.doReading(work.Read)
		}
		if work.Review != nil {
			r.doReview(work.Review)
		}
	}
}

func (r *rig) doReading(reading *Reading) {
	var reads []Read
	for _, b := range reading.Batches {
		r.read = append(r.read, b.Header.Seq)
		items := r.items
		if items == nil {
			items = noPayments[:b.Header.Count]
		}
		reads = append(reads, Read{Orphan: &ledger.Orphan{Seq: b.Header.Seq, Lot: ledger.Lot{Payments: items}}})
	}
	reading.Done(reads)
}

func (r *rig) doReview(review *Review) {
	left, open := slices.Clone(review.Orphans), 0
	for i, o := range left {
		if r.closed[o.Seq] {
			left[i] = &ledger.Orphan{Seq: o.Seq}
		}
	}
	for _, o := range review.Reserved(left) {
		open += o.Len()
	}
	if review.Reserves {
		r.reserved = open
	}
	review.Done(left)
}

// block commits a fresh batch.
func (r *rig) block() {
	header := chain.BatchHeader{Parent: r.Head.Tip.ID, Seq: r.Head.Tip.Seq + 1, Time: r.Now}
	r.Known[header.ID()] = view.Batch{Header: header, Stored: true, Published: true}
	r.Commit(header.Ref())
}

// owe commits arrears for some orphans, of which none has been read.
func (r *rig) owe(headers []chain.BatchHeader, change func(*chain.Arrears)) {
	first, now := headers[0].Seq, chain.Moment{Seq: r.Head.Tip.Seq + 1, Time: r.Now}
	r.owed = ledger.Owed{{Tip: headers[len(headers)-1].Ref(), From: first, Next: first, Window: first, Allowance: ledger.LeastAllowance, Last: now, Came: now}}
	change(&r.owed[0])
	r.block()
}

func pausing(a *chain.Arrears) { a.Pauses = true }

func (r *rig) keep(cert *chain.Certificate) {
	r.book.Keep(cert)
	r.BookChanged()
	r.Settle()
}

func (r *rig) report(from byte, report wire.Report) {
	report.Fork = r.View.Fork
	news, err := r.exchange.Hear(viewtest.Key(from), &report, r.Now)
	must.Pass(r.t, err)
	if news.Holdings {
		r.Heard()
	}
	r.Settle()
}

// quorumReads has two more of the four validators say that they have read a line up to a number.
func (r *rig) quorumReads(headers []chain.BatchHeader, through uint64) {
	for _, from := range []byte{12, 13} {
		r.report(from, wire.Report{Read: []wire.Read{{Tip: headers[len(headers)-1].ID(), To: through}}})
	}
}

// asked takes the requests of one kind that have gathered.
func (r *rig) asked(kind wire.Kind) []peers.Ask {
	asks := slices.DeleteFunc(r.asks, func(a peers.Ask) bool { return a.Want.Kind != kind })
	r.asks = nil
	return asks
}

// part has the node hear of orphans that the carry has left out.
func (r *rig) part(length int, count uint32, stored bool) (headers []chain.BatchHeader, offer wire.Report) {
	headers, cert := r.RunWith(length, count, 1)
	if stored {
		r.Learn(headers, true)
	}
	r.keep(cert)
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
		r.Fetcher.BatchChecked(from, Body{Batch: &chain.Batch{Header: header, Body: []byte{1}}}, err)
	}
	r.Settle()
	return taken
}

// tried returns the instalments that a proposer would try.
func (r *rig) tried(round Round) (instalments []chain.Instalment) {
	for _, try := range r.Turn.Tries(round) {
		instalments = append(instalments, try.Instalment)
	}
	return instalments
}
