package reset

import (
	"errors"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	table "harbor.example/kestrel/internal/replica/peers"
)

const (
	// fetchWindow is the most parted batches that are on their way at once. It opens from firstWindow as they come: a holder
	// answers a burst in any order, and on a slow link the first batch could come so late that it was taken for a hole.
	fetchWindow = 32
	firstWindow = 2
	maxHeaders  = 1024
	// While other payments are held back, a source gets only retryBatch, and longer for the payments ahead of it.
	retryBatch      = time.Second
	retryPerPayment = 10 * time.Microsecond
	lookEvery       = 100 * time.Millisecond
	// batchesKept is how many full batches of fed orphans stay in memory for peers, and serveOn for how long.
	batchesKept = 4
	serveOn     = 3 * time.Second
	// Each node that serves a batch is at first asked by about fanOut others, and the rest wait for
	// those to serve it too, for up to fanOutWait. Otherwise one holder would send everything to everyone.
	fanOut     = 4
	fanOutWait = time.Second
	// doubt is the failures charged to a peer that is asked among many, until it sends the batch. It turns all requests to the one that does.
	doubt = 4
)

// fetching is the fallback's exchange of batches with peers.
type fetching struct {
	lookAt, headersAt chain.Time
	headerTries       int
	// widenedUntil is when the request that last went to many peers at once runs out.
	widenedUntil chain.Time
	// place is this node's turn in the fan-out, as a random number.
	place  uint64
	onDisk span
	// unread is offered in its place while the node can't plan, and was worked out at unreadAt.
	unread   span
	unreadAt chain.Time
	// gaps are left out of either offer, and were worked out at gapsAt.
	gaps   []wire.Gap
	gapsAt chain.Time
	// heardGaps says that a peer has reported any.
	heardGaps bool
	// arrived counts the batches that have come from peers.
	arrived int
}

// A request is the pull of one parted batch.
type request struct {
	table.Request
	// servedAt is when a peer was first seen to serve it.
	servedAt chain.Time
	// waitingOn was asked last.
	waitingOn *peer
	// checking counts the answers that the caller has yet to judge.
	checking int
	// doubted are those that were asked among many.
	doubted []*peer
}

type span wire.Span

func (s span) with(seq uint64) span {
	if s == (span{}) {
		return span{seq, seq}
	}
	return span{min(s.From, seq), max(s.To, seq)}
}

func (s span) has(seq uint64) bool { return s.From <= seq && seq <= s.To }

// serves returns the parted batches that this node gives out, for as long as it is re-including any itself.
func (m *Machine) serves() wire.Span {
	f := &m.fallback
	if f.unread != (span{}) {
		return wire.Span(f.unread)
	}
	s := f.onDisk
	if !f.sure || (!m.owesFromDisk() && m.in.Now.Sub(f.busyAt) >= serveOn) {
		return wire.Span{}
	}
	for _, b := range f.recent {
		s = s.with(b.header.Seq)
	}
	return wire.Span(s)
}

// fetchParted asks for what the backlog needs next, and works out its supply.
func (m *Machine) fetchParted() {
	f := &m.fallback
	if len(f.queue)+len(f.lacks) == 0 {
		f.supply = f.ownSupply()
		return
	}
	if m.in.Now >= f.lookAt {
		f.lookAt, f.supply = m.in.Now.Add(lookEvery), f.ownSupply()
		servers := m.servers()
		f.sure = f.sure || len(servers) > 0
		m.fetchHeaders(servers)
		m.markGaps(servers)
		m.fetchInOrder(servers)
		if (f.supply != flowing || f.hold.ebbs()) && m.in.Owed < f.full {
			m.fetchAhead(servers)
		}
	}
	if f.supply != dry {
		m.reached(f.lookAt)
	}
}

func (f *fallback) ownSupply() supply {
	return [...]supply{idle: dry, feeding: flowing, reserving: stalled, shelving: dry}[f.reading]
}

func (m *Machine) fetchInOrder(servers []*peer) {
	f := &m.fallback
	offered := func(b *parted) bool { return b.checking > 0 || len(serving(servers, b)) > 0 }
	for b, paymentsAhead := range f.inOrder(min(firstWindow+f.arrived, fetchWindow), offered) {
		f.supply = flowing
		if b.stage == lacked && b.checking == 0 {
			m.fetchBatch(b, serving(servers, b), paymentsAhead)
		}
	}
}

// fetchAhead asks for batches beyond a hole, and only of those who don't claim to fill it.
// Those that there is no room for still count as coming, so that other payments are held back.
func (m *Machine) fetchAhead(servers []*peer) {
	f := &m.fallback
	holes, sources := f.holes(), map[*parted][]*peer{}
	var wanted []*parted
	for _, p := range servers {
		for _, b := range f.beyond(holes, p.gives) {
			sources[b] = append(sources[b], p)
			if len(sources[b]) == 1 {
				wanted = append(wanted, b)
			}
		}
	}
	for _, b := range wanted {
		if b.checking == 0 && m.roomAhead() > 0 {
			m.fetchBatch(b, sources[b], 0)
		}
	}
	if len(wanted) > 0 || slices.ContainsFunc(f.queue, (*parted).isReservable) {
		f.supply = stalled
	}
}

// servers returns the peers that have lately offered parted batches.
func (m *Machine) servers() (servers []*peer) {
	for _, p := range m.peers.list {
		if p.serves != (wire.Span{}) && m.lately(p) {
			servers = append(servers, p)
		}
	}
	return servers
}

func (m *Machine) lately(p *peer) bool { return m.in.Now.Sub(p.heard) < 4*m.reportPeriod() }

func serving(servers []*peer, b *parted) []*peer {
	return slices.DeleteFunc(slices.Clone(servers), func(p *peer) bool { return !p.gives(b) })
}

func (p *peer) gives(b *parted) bool { return span(p.serves).has(b.header.Seq) && !p.gaps.has(b) }

func (m *Machine) fetchHeaders(servers []*peer) {
	f := &m.fallback
	due := len(servers) > 0 && m.in.Now >= f.headersAt
	for _, ref := range f.lacks {
		from := slices.DeleteFunc(slices.Clone(servers), func(p *peer) bool { return !span(p.serves).has(ref.Seq) })
		if len(from) > 0 {
			f.supply = flowing
		} else {
			from = servers // one that is reading the batches in order knows the headers of all
		}
		if due {
			f.headersAt = m.in.Now.Add(retrySmall)
			for _, p := range m.chooseServers(from, f.headerTries) {
				if span(p.serves).has(ref.Seq) {
					p.failures++
				}
				m.ask(p, wire.Want{Kind: wire.WantOrphanHeaders, ID: ref.ID})
			}
		}
	}
	if due && len(f.lacks) > 0 {
		f.headerTries++
	}
}

// chooseServers draws one at first. Servers that are no quorum may nearly all be liars,
// so each further try asks sixteen times as many, and a true one is found before other payments are let past.
func (m *Machine) chooseServers(from []*peer, tries int) []*peer {
	var share float64
	for _, p := range from {
		share += m.share(p)
	}
	if share > 2.0/3 {
		tries = 0
	}
	return m.chooseMany(from, 1+2*tries)
}

func (m *Machine) fetchBatch(b *parted, from []*peer, paymentsAhead int) {
	f, now := &m.fallback, m.in.Now
	if f.place == 0 {
		f.place = m.cfg.Peers.Draw()
	}
	if b.servedAt == 0 {
		b.servedAt = now
	}
	myTurn := f.place%uint64(m.in.Peers+1) <= uint64(fanOut*len(from))
	if !myTurn && now.Sub(b.servedAt) < fanOutWait {
		return
	}
	retry := retryBatch + time.Duration(paymentsAhead+int(b.header.Count))*retryPerPayment
	sources := table.Sources{Claims: m.cfg.Peers.Serves, Bytes: int(b.header.Count) * chain.EntrySize, Draw: func(willing func(*table.Peer) bool) []*table.Peer {
		return m.drawSources(b, slices.DeleteFunc(from, func(p *peer) bool { return !willing(m.cfg.Peers.Get(p.key)) }), retry)
	}}
	if f.hold.lasts() {
		sources.Retry = retry // a liar that drips would otherwise use up the hold
	}
	m.cfg.Peers.Pull(&b.Request, wire.Want{Kind: wire.WantOrphan, ID: b.header.ID()}, sources)
}

// drawSources returns whom to ask for a batch next. The table's own draws would take the old sets' holders for guests.
func (m *Machine) drawSources(b *parted, from []*peer, retry time.Duration) (drawn []*table.Peer) {
	f, now := &m.fallback, m.in.Now
	if len(from) == 0 {
		return nil
	}
	if b.waitingOn != nil {
		b.waitingOn.failures++
	}
	// A wrong body is tried again at once, so only tries that took their time count.
	tries := min(b.Tries(), int(now.Sub(b.servedAt)/retryBatch))
	if now < f.widenedUntil {
		tries = 0 // many copies of one batch are enough
	}
	chosen := m.chooseServers(from, tries)
	b.waitingOn = chosen[0]
	if len(chosen) > 1 {
		f.widenedUntil = now.Add(retry)
	}
	for _, p := range chosen {
		if len(chosen) > 1 && !slices.Contains(b.doubted, p) {
			b.doubted, p.failures = append(b.doubted, p), p.failures+doubt
		}
		drawn = append(drawn, m.cfg.Peers.Get(p.key))
	}
	return drawn
}

// OnHeaders takes batch headers, newest first. Only those that a certificate's hashes lead to are kept.
func (m *Machine) OnHeaders(from chain.Key, headers []chain.BatchHeader) {
	f := &m.fallback
	if len(headers) == 0 || len(f.lacks) == 0 {
		return
	}
	// Known ones may come first, or a liar could spoil each answer by sending its first header sooner.
	headers = headers[:min(len(headers), maxHeaders)]
	id, taken := headers[0].ID(), 0
	for !slices.ContainsFunc(f.lacks, func(ref chain.BatchRef) bool { return ref.ID == id }) {
		if _, known := m.find(id); !known || len(headers) == 1 {
			return
		}
		headers = headers[1:]
		id = headers[0].ID()
	}
	for ; taken < len(headers) && headers[taken].ID() == id; taken++ {
		f.headers[id], id = headers[taken], headers[taken].Parent
	}
	f.replan = true
	if _, placed := m.find(id); !placed && taken < maxHeaders {
		return // a short answer counts as none, or a liar could keep every try to itself
	}
	f.headersAt, f.headerTries = 0, 0
	if p := m.peers.byKey[from]; p != nil && p.failures > 0 {
		p.failures--
	}
}

// OnBatch reports whether a peer was asked for this batch. If so, the caller verifies it and calls
// BatchChecked, unless another body of that batch is found not to be wrong first.
func (m *Machine) OnBatch(from chain.Key, id chain.Hash) bool {
	b, p := m.fallback.known[id], m.cfg.Peers.Get(from)
	if b == nil || b.stage != lacked || !p.Answered(table.Question{Kind: wire.WantOrphan, Batch: id}) {
		return false
	}
	m.cfg.Peers.Land(&b.Request)
	b.checking++
	return true
}

// BatchChecked takes the result of verifying a batch that OnBatch accepted.
func (m *Machine) BatchChecked(from chain.Key, batch *chain.Batch, err error) {
	b, p := m.fallback.known[batch.Header.ID()], m.peers.byKey[from]
	if b == nil || b.checking == 0 {
		return
	}
	b.checking, m.fallback.lookAt = b.checking-1, 0
	switch {
	case errors.Is(err, chain.ErrWrongBody):
		if p == b.waitingOn {
			b.Spoiled(m.in.Now)
		}
		return
	case err == nil:
		b.body = batch
		if slices.Contains(b.doubted, p) {
			p.failures = max(p.failures-doubt, 0)
		}
	}
	// A batch that is invalid in itself is fed with no body, so nothing in it is owed.
	b.stage, b.request = inHand, request{}
	m.fallback.arrived++
}

// Headers returns the headers from a batch down, as far as they are known and off the chain.
func (m *Machine) Headers(id chain.Hash) (headers []chain.BatchHeader) {
	for b, found := m.find(id); found && len(headers) < maxHeaders; b, found = m.find(b.Header.Parent) {
		if headers = append(headers, b.Header); b.Published {
			break
		}
	}
	return headers
}

// Body returns a parted batch that came from a peer, while it is in memory.
func (m *Machine) Body(id chain.Hash) *chain.Batch {
	if b := m.fallback.known[id]; b != nil {
		return b.body
	}
	return nil
}
