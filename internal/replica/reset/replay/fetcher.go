package replay

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset/reports"
)

const (
	// fetchWindow is the most parted batches that are on their way at once. It opens from firstWindow as they come: a holder
	// answers a burst in any order, and on a slow link the first batch could come so late that it was taken for a hole.
	fetchWindow = 32
	firstWindow = 2
	// While other payments are held back, a source gets only retryBatch, and longer for the payments ahead of it.
	retryBatch      = time.Second
	retryPerPayment = 10 * time.Microsecond
	lookEvery       = 100 * time.Millisecond
	// Each node that serves a batch is at first asked by about fanOut others, and the rest wait for
	// those to serve it too, for up to fanOutWait. Otherwise one holder would send everything to everyone.
	fanOut     = 4
	fanOutWait = time.Second
	// doubt is the failures charged to a peer that is asked among many, until it sends the batch. It turns all requests to the one that does.
	doubt = 4
	// After vainTries a batch takes no place in the window, since its holder's copy may be damaged.
	vainTries = 2
	// firstHurry is how long the first orphan is asked for as if payments were held back already.
	firstHurry = 4 * time.Second
)

// A request is the pull of one parted batch.
type request struct {
	peers.Request
	// servedAt is when a peer was first seen to serve it.
	servedAt chain.Time
	// waitingOn was asked last.
	waitingOn *reports.Reporter
	// checking counts the answers that the caller has yet to judge.
	checking int
	// doubted are those that were asked among many.
	doubted []*reports.Reporter
}

// A Fetcher gets parted batches and their headers from peers.
type Fetcher struct {
	*plan
	memory *memory
	table  *peers.Table
	roster *reports.Roster

	// coming says that a peer offers something that is wanted, which was first so at offeredAt.
	coming            bool
	offeredAt         chain.Time
	lookAt, headersAt chain.Time
	headerTries       int
	// widenedUntil is when the request that last went to many peers at once runs out.
	widenedUntil chain.Time
	// place is this node's turn in the fan-out, as a random number.
	place uint64
	// arrived counts the batches that have come from peers.
	arrived int
}

// step asks for what there is room for next.
func (f *Fetcher) step() {
	f.memory.fit()
	if len(f.memory.wanted)+len(f.lacks) == 0 {
		f.coming = false
		return
	}
	if f.view.Now >= f.lookAt {
		f.lookAt, f.coming = f.view.Now.Add(lookEvery), false
		servers := servers(f.roster)
		f.sure = f.sure || len(servers) > 0
		f.fetchHeaders(servers)
		f.fetchNext(servers)
	}
	if f.coming {
		f.offeredAt = cmp.Or(f.offeredAt, f.view.Now)
		f.view.Reached(f.lookAt)
	}
}

// fetchNext asks for the first few that each source offers, so a liar that offers a hole crowds out no honest holder of what follows.
// Each fork has its own few, since a holder of one seems to offer another's batches with the same numbers.
func (f *Fetcher) fetchNext(servers []*reports.Reporter) {
	type source struct {
		span
		fork chain.Fork
	}
	type load struct{ batches, payments int }
	var spans []span
	for _, p := range servers {
		if !slices.Contains(spans, span(p.Serves)) {
			spans = append(spans, span(p.Serves))
		}
	}
	loads, window := map[source]load{}, min(firstWindow+f.arrived, fetchWindow)
	for _, b := range f.memory.wanted {
		next, ahead := false, 0
		for _, offered := range spans {
			its := loads[source{offered, b.fork}]
			if b.isInHand() || !offered.has(b.header.Seq) || its.batches == window || its.payments >= min(2*largestBatch, b.room) { // beyond the room, it would be dropped on arrival
				continue
			}
			if next, ahead = true, max(ahead, its.payments); b.Tries() <= vainTries || f.table.IsComing(b.Want()) {
				loads[source{offered, b.fork}] = load{its.batches + 1, its.payments + int(b.header.Count)}
			}
		}
		f.coming = f.coming || next
		if next && b.checking == 0 {
			f.fetchBatch(b.parted, serving(servers, b.parted), ahead)
		}
	}
}

func (f *Fetcher) fetchHeaders(servers []*reports.Reporter) {
	due := len(servers) > 0 && f.view.Now >= f.headersAt
	for _, ref := range f.lacks {
		from := slices.DeleteFunc(slices.Clone(servers), func(p *reports.Reporter) bool { return !span(p.Serves).has(ref.Seq) })
		if len(from) > 0 {
			f.coming = true
		} else {
			from = servers // one that is reading the batches in order knows the headers of all
		}
		if due {
			f.headersAt = f.view.Now.Add(peers.RetrySmall)
			for _, p := range chooseServers(f.roster, from, f.headerTries) {
				if span(p.Serves).has(ref.Seq) {
					p.Failures++
				}
				f.roster.Ask(p, wire.Want{Kind: wire.WantOrphanHeaders, ID: ref.ID})
			}
		}
	}
	if due && len(f.lacks) > 0 {
		f.headerTries++
	}
}

func (f *Fetcher) fetchBatch(b *parted, from []*reports.Reporter, paymentsAhead int) {
	now := f.view.Now
	if f.place == 0 {
		f.place = f.table.Draw()
	}
	if b.servedAt == 0 {
		b.servedAt = now
	}
	myTurn := f.place%uint64(f.view.Links+1) <= uint64(fanOut*len(from))
	if !myTurn && now.Sub(b.servedAt) < fanOutWait {
		return
	}
	retry := retryBatch + time.Duration(paymentsAhead+int(b.header.Count))*retryPerPayment
	sources := peers.Sources{Claims: f.table.Serves, Bytes: b.size, Draw: func(willing func(*peers.Peer) bool) []*peers.Peer {
		return f.drawSources(b, slices.DeleteFunc(from, func(p *reports.Reporter) bool { return !willing(f.table.Get(p.Key)) }), retry)
	}}
	if f.ledger.Owed.Pauses() || (f.arrived == 0 && now.Sub(cmp.Or(f.offeredAt, now)) < firstHurry) {
		sources.Retry = retry // a liar that drips would otherwise outlast the pause
	}
	f.table.Pull(&b.Request, wire.Want{Kind: wire.WantOrphan, ID: b.id}, sources)
}

// drawSources returns whom to ask for a batch next. The table's own draws would take the old sets' holders for guests.
func (f *Fetcher) drawSources(b *parted, from []*reports.Reporter, retry time.Duration) (drawn []*peers.Peer) {
	now := f.view.Now
	if len(from) == 0 {
		return nil
	}
	if b.waitingOn != nil {
		b.waitingOn.Failures++
	}
	// A wrong body is tried again at once, so only tries that took their time count.
	tries := min(b.Tries(), int(now.Sub(b.servedAt)/retryBatch))
	if now < f.widenedUntil {
		tries = 0 // many copies of one batch are enough
	}
	chosen := chooseServers(f.roster, from, tries)
	b.waitingOn = chosen[0]
	if len(chosen) > 1 {
		f.widenedUntil = now.Add(retry)
	}
	for _, p := range chosen {
		if len(chosen) > 1 && !slices.Contains(b.doubted, p) {
			b.doubted, p.Failures = append(b.doubted, p), p.Failures+doubt
		}
		drawn = append(drawn, f.table.Get(p.Key))
	}
	return drawn
}

// OnHeaders takes a peer's batch headers, newest first.
func (f *Fetcher) OnHeaders(from chain.Key, headers []chain.BatchHeader) {
	if !f.learn(headers) {
		return
	}
	f.headersAt, f.headerTries = 0, 0
	if p := f.roster.Get(from); p != nil && p.Failures > 0 {
		p.Failures--
	}
}

// OnBatch reports whether a peer was asked for this batch. If so, the caller verifies it and calls
// BatchChecked, unless another body of that batch is found not to be wrong first.
func (f *Fetcher) OnBatch(from chain.Key, id chain.Hash) bool {
	b, p := f.known[id], f.table.Get(from)
	if b == nil || b.isInHand() || !p.Answered(peers.Question{Kind: wire.WantOrphan, Batch: id}) {
		return false
	}
	f.table.Land(&b.Request)
	b.checking++
	return true
}

// BatchChecked takes the result of verifying a batch that OnBatch accepted.
func (f *Fetcher) BatchChecked(from chain.Key, batch *chain.Batch, err error) {
	b, p := f.known[batch.Header.ID()], f.roster.Get(from)
	if b == nil || b.checking == 0 {
		return
	}
	b.checking, f.lookAt = b.checking-1, 0
	switch {
	case errors.Is(err, chain.ErrWrongBody):
		if p == b.waitingOn {
			b.Spoiled(f.view.Now)
		}
		return
	case err == nil:
		b.body, b.size = batch, max(b.size, batch.Size())
		if slices.Contains(b.doubted, p) {
			p.Failures = max(p.Failures-doubt, 0)
		}
	}
	b.settled, b.request = b.settled || err != nil, request{} // nothing is owed of a batch that is invalid in itself
	f.arrived, f.version = f.arrived+1, f.version+1
}
