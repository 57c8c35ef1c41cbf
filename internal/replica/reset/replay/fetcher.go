package replay

import (
	"cmp"
	"errors"
	"maps"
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
	// Small batches may be up to peers.MostOrphansOwed, until they have fewPayments. That keeps the cores busy over a long round trip.
	fewPayments = 1 << 14
	// An orphan that arrives repays a look at so many others, and at one more for each of its payments.
	looksRepaid = 32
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
	// awaited is how many the last look wanted next, and landed how many have come since.
	awaited, landed int
	// news has the arrivals that are not in stock, the first of which came at newsAt.
	news   load
	newsAt chain.Time
}

type load struct{ batches, payments int }

func (l load) with(b *parted) load { return load{l.batches + 1, l.payments + b.unread()} }

// step asks for what there is room for next.
func (f *Fetcher) step() {
	f.stockArrivals()
	f.memory.fit()
	if len(f.memory.lacked)+len(f.lacks) == 0 {
		f.coming = false
	} else if f.view.Now >= f.lookAt {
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
	f.stockArrivals()
}

// stockArrivals waits, while more are coming, until they repay a look at all the orphans. So their cost is linear.
func (f *Fetcher) stockArrivals() {
	if f.news.batches > 0 && (!f.coming || f.news.payments+looksRepaid*f.news.batches >= len(f.known) || f.view.Reached(f.newsAt.Add(lookEvery))) {
		f.news, f.newsAt = load{}, 0
		if !f.coming {
			f.lookAt = 0 // they may have seemed to fill the room
		}
		f.restock()
	}
}

// fetchNext asks for the first few that each source offers, so a liar that offers a hole crowds out no honest holder of what follows.
// Each fork has its own few, since a holder of one seems to offer another's batches with the same numbers.
func (f *Fetcher) fetchNext(servers []*reports.Reporter) {
	type source struct {
		span
		fork chain.Fork
	}
	var spans []span
	for _, p := range servers {
		if !slices.Contains(spans, span(p.Serves)) {
			spans = append(spans, span(p.Serves))
		}
	}
	loads := map[source]load{}
	f.awaited, f.landed = 0, 0
	for _, run := range f.memory.lacked {
		ahead := map[int]int{} // payments, by the place of each batch that is next
		for _, offered := range spans {
			its := loads[source{offered, run[0].fork}]
			at, _ := slices.BinarySearchFunc(run, offered.From, func(b wanted, seq uint64) int { return cmp.Compare(b.header.Seq, seq) })
			for ; at < len(run) && offered.has(run[at].header.Seq) && f.hasRoom(its, run[at]); at++ {
				if b := run[at]; !b.isInHand() {
					ahead[at] = max(ahead[at], its.payments)
					if b.Tries() <= vainTries || f.table.IsComing(b.Want()) {
						its = its.with(b.parted)
					}
				}
			}
			loads[source{offered, run[0].fork}] = its
		}
		f.coming, f.awaited = f.coming || len(ahead) > 0, f.awaited+len(ahead)
		for _, at := range slices.Sorted(maps.Keys(ahead)) {
			if b := run[at].parted; b.checking == 0 {
				f.fetchBatch(b, serving(servers, b), ahead[at])
			}
		}
	}
}

// hasRoom reports that a source which owes so much may be asked for a batch. Beyond the memory's room, it would be dropped on arrival.
func (f *Fetcher) hasRoom(owed load, b wanted) bool {
	window := fetchWindow
	if f.in.Queues && owed.payments < fewPayments {
		window = peers.MostOrphansOwed
	}
	return owed.batches < min(firstWindow+f.arrived, window) && owed.payments < min(2*largestBatch, b.room-f.news.payments)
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
func (f *Fetcher) BatchChecked(from chain.Key, batch Body, err error) {
	b, p := f.known[batch.Header.ID()], f.roster.Get(from)
	if b == nil || b.checking == 0 {
		return
	}
	b.checking, f.landed = b.checking-1, f.landed+1
	if err != nil || 4*f.landed >= f.awaited {
		f.lookAt = 0
	}
	switch {
	case errors.Is(err, chain.ErrWrongBody):
		if p == b.waitingOn {
			b.Spoiled(f.view.Now)
		}
		return
	case err == nil:
		b.body, b.size = &batch, max(b.size, batch.Size())
		if slices.Contains(b.doubted, p) {
			p.Failures = max(p.Failures-doubt, 0)
		}
	}
	b.settled, b.request = b.settled || err != nil, request{} // nothing is owed of a batch that is invalid in itself
	f.arrived, f.news, f.newsAt = f.arrived+1, f.news.with(b), cmp.Or(f.newsAt, f.view.Now)
}
