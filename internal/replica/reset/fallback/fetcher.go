package fallback

import (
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
)

// A Fetcher gets parted batches and their headers from peers.
type Fetcher struct {
	*plan
	table   *peers.Table
	sources *sources
	hold    *hold

	supply            supply
	lookAt, headersAt chain.Time
	headerTries       int
	// widenedUntil is when the request that last went to many peers at once runs out.
	widenedUntil chain.Time
	// place is this node's turn in the fan-out, as a random number.
	place uint64
	// arrived counts the batches that have come from peers.
	arrived  int
	transfer transfer
}

// A supply is what can be had of the backlog, here or from peers.
type supply uint8

const (
	dry supply = iota
	// flowing batches come in order, and in time.
	flowing
	// stalled ones come late, or only from beyond a hole. They are then read in any order, for their nonces.
	stalled
)

// Look has the next step look at what peers offer, without waiting for its turn.
func (f *Fetcher) Look() { f.lookAt = 0 }

// step asks for what the backlog needs next, and works out its supply.
func (f *Fetcher) step() {
	if len(f.queue)+len(f.lacks) == 0 {
		f.supply = f.ownSupply()
		return
	}
	if f.view.Now >= f.lookAt {
		f.lookAt, f.supply = f.view.Now.Add(lookEvery), f.ownSupply()
		servers := f.sources.servers()
		f.sure = f.sure || len(servers) > 0
		f.fetchHeaders(servers)
		f.sources.markGaps(&f.backlog, servers)
		f.watchTransfer()
		f.fetchInOrder(servers)
		if (f.supply != flowing || f.hold.ebbs()) && f.in.Owed < f.full {
			f.fetchAhead(servers)
		}
	}
	if f.supply != dry {
		f.view.Reached(f.lookAt)
	}
}

func (f *Fetcher) ownSupply() supply {
	return [...]supply{idle: dry, feeding: flowing, reserving: stalled, shelving: dry}[f.reading]
}

func (f *Fetcher) window() int { return min(firstWindow+f.arrived, fetchWindow) }

func (f *Fetcher) fetchInOrder(servers []*reports.Reporter) {
	offered := func(b *parted) bool { return b.checking > 0 || len(f.sources.serving(servers, b)) > 0 }
	for b, paymentsAhead := range f.inOrder(f.window(), offered) {
		f.supply = flowing
		if b.stage == lacked && b.checking == 0 {
			f.fetchBatch(b, f.sources.serving(servers, b), paymentsAhead)
		}
	}
}

// fetchAhead asks for batches beyond a hole, and only of those who don't claim to fill it.
// Those that there is no room for still count as coming, so that other payments are held back.
func (f *Fetcher) fetchAhead(servers []*reports.Reporter) {
	holes, sources := f.holes(), map[*parted][]*reports.Reporter{}
	var wanted []*parted
	for _, p := range servers {
		for _, b := range f.beyond(holes, f.window(), func(b *parted) bool { return f.sources.gives(p, b) }) {
			sources[b] = append(sources[b], p)
			if len(sources[b]) == 1 {
				wanted = append(wanted, b)
			}
		}
	}
	for _, b := range wanted {
		if b.checking == 0 && f.roomAhead() > 0 {
			f.fetchBatch(b, sources[b], 0)
		}
	}
	if len(wanted) > 0 || slices.ContainsFunc(f.queue, (*parted).isReservable) {
		f.supply = stalled
	}
}

// roomAhead is how many more payments may be read ahead of a hole.
func (f *Fetcher) roomAhead() int {
	if f.in.Owed >= f.full {
		return 0
	}
	return mostReserved - f.in.Early
}

func (f *Fetcher) fetchHeaders(servers []*reports.Reporter) {
	due := len(servers) > 0 && f.view.Now >= f.headersAt
	for _, ref := range f.lacks {
		from := slices.DeleteFunc(slices.Clone(servers), func(p *reports.Reporter) bool { return !span(p.Serves).has(ref.Seq) })
		if len(from) > 0 {
			f.supply = flowing
		} else {
			from = servers // one that is reading the batches in order knows the headers of all
		}
		if due {
			f.headersAt = f.view.Now.Add(peers.RetrySmall)
			for _, p := range f.sources.chooseServers(from, f.headerTries) {
				if span(p.Serves).has(ref.Seq) {
					p.Failures++
				}
				f.sources.Ask(p, wire.Want{Kind: wire.WantOrphanHeaders, ID: ref.ID})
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
	sources := peers.Sources{Claims: f.table.Serves, Bytes: b.bytes(), Draw: func(willing func(*peers.Peer) bool) []*peers.Peer {
		return f.drawSources(b, slices.DeleteFunc(from, func(p *reports.Reporter) bool { return !willing(f.table.Get(p.Key)) }), retry)
	}}
	if f.hold.lasts() {
		sources.Retry = retry // a liar that drips would otherwise use up the hold
	}
	f.table.Pull(&b.Request, wire.Want{Kind: wire.WantOrphan, ID: b.header.ID()}, sources)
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
	chosen := f.sources.chooseServers(from, tries)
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
	if p := f.sources.Get(from); p != nil && p.Failures > 0 {
		p.Failures--
	}
}

// OnBatch reports whether a peer was asked for this batch. If so, the caller verifies it and calls
// BatchChecked, unless another body of that batch is found not to be wrong first.
func (f *Fetcher) OnBatch(from chain.Key, id chain.Hash) bool {
	b, p := f.known[id], f.table.Get(from)
	if b == nil || b.stage != lacked || !p.Answered(peers.Question{Kind: wire.WantOrphan, Batch: id}) {
		return false
	}
	f.table.Land(&b.Request)
	b.checking++
	return true
}

// BatchChecked takes the result of verifying a batch that OnBatch accepted.
func (f *Fetcher) BatchChecked(from chain.Key, batch *chain.Batch, err error) {
	b, p := f.known[batch.Header.ID()], f.sources.Get(from)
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
		b.body = batch
		if slices.Contains(b.doubted, p) {
			p.Failures = max(p.Failures-doubt, 0)
		}
	}
	// A batch that is invalid in itself is fed with no body, so nothing in it is owed.
	b.stage, b.request = inHand, request{}
	f.arrived, f.transfer.began = f.arrived+1, 0
}
