// Package replay gets a node what it needs to bring revoked payments back. The ledger says what is owed, and makes each
// batch. This package finds the orphans that a fork has parted from, keeps the next of them in memory, says which
// instalments a proposer may try, and gives a voter the orphans of a proposed one.
package replay

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/reports"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// recallTime is how long a node gives the holders, once it finds that it lacks payments which wait.
const recallTime = 4 * time.Second

// Config is what a Machine reads, and whom it asks.
type Config struct {
	View    *view.View
	Book    *orphan.Book
	Roster  *reports.Roster
	Credits *view.Credits
	Peers   *peers.Table
}

// Input is the state of the node's disk and ledger at a Step.
type Input struct {
	Final chain.Header
	// Published says that every batch up to the head is on disk.
	Published bool
	// OutOfReach is how many of the newest blocks that leaves out, because the disk has no room for their batches.
	OutOfReach chain.Height
	// Ledger is nil unless the head state rests at the last of them.
	Ledger *Ledger
	// Full says that the disk has room for no batch.
	Full bool
	// Oldest is the number of the batch that the node's history starts at.
	Oldest uint64
	// Settled are the orphans that the node has deleted, since an anchored state leaves none of their payments open.
	Settled map[chain.Hash]chain.BatchHeader
	// Enacted are the changes of the ledger's rules in the anchor's log.
	Enacted []chain.LedgerChange
	// Plain says that the chain's protocol has no arrears.
	Plain bool
	// Resumes says that it has returning holders.
	Resumes bool
	// Queues says that peers keep requests for orphans in line.
	Queues bool
}

// A Ledger is what the state after a batch says.
type Ledger struct {
	Tip  chain.BatchRef
	Owed ledger.Owed
	Book *chain.RuleBook
}

// Work is what a Step leaves for jobs.
type Work struct {
	Read   *Reading
	Review *Review
	// Parted is how many more orphans have just been found to be off the chain.
	Parted int
}

// A Machine steps the parts. Callers put their questions to those.
type Machine struct {
	Fetcher Fetcher
	Offer   Offer
	Keeper  Keeper
	Turn    Turn
	Voter   Voter

	plan
	cfg    Config
	memory memory
	// recalls is as of the batch recalledAt, and ends for good at recallBy.
	recalls    bool
	recalledAt chain.BatchRef
	recallBy   chain.Time
}

// New returns the replay of the view's fork.
func New(cfg Config) *Machine {
	m := &Machine{cfg: cfg, plan: plan{onChain: map[chain.BatchRef]chain.Fork{}}}
	m.startAfresh()
	return m
}

func (m *Machine) startAfresh() {
	cfg := m.cfg
	*m = Machine{
		cfg: cfg,
		plan: plan{
			view: cfg.View, book: cfg.Book, in: m.in, ledger: m.ledger, onChain: m.onChain, replan: true,
			known: map[chain.Hash]*parted{}, headers: map[chain.Hash]chain.BatchHeader{},
		},
		memory:  memory{plan: &m.plan, dirty: m.memory.reserves, reserves: m.memory.reserves},
		Fetcher: Fetcher{plan: &m.plan, memory: &m.memory, table: cfg.Peers, roster: cfg.Roster},
		Offer:   Offer{plan: &m.plan, keeper: &m.Keeper},
		Keeper:  Keeper{plan: &m.plan},
		Voter:   Voter{plan: &m.plan, roster: cfg.Roster, credits: cfg.Credits},
		Turn:    Turn{Voter: &m.Voter},
	}
}

// Open starts on a new fork. What has been read stays read, since the carry nearly always keeps the batches that it was read after.
func (m *Machine) Open() {
	m.forgetMeetings()
	if !m.owes() {
		m.startAfresh()
		return
	}
	m.unsure, m.replan, m.proposed = true, true, nil
	m.Keeper.settledBy, m.changed = 0, true // the two forks' heights don't compare
	clear(m.headers)                        // their limit is for each reset
}

// BookChanged says that a certificate has come or expired.
func (m *Machine) BookChanged() { m.replan = true }

// Proposed takes the verified certificate of a proposal, which may have no place in the book.
func (m *Machine) Proposed(cert *chain.Certificate) {
	if m.WantsProposed(cert) {
		m.proposed, m.replan = append(m.proposed[max(len(m.proposed)-3, 0):], cert), true
	}
}

// WantsProposed reports that such a certificate would be news.
func (m *Machine) WantsProposed(cert *chain.Certificate) bool {
	return !m.view.Carrying() && m.book.Admits(cert) && !m.certifies(cert.Header.Fork, cert.Header.Tip)
}

// Heard says that a peer's report has changed.
func (m *Machine) Heard() { m.Fetcher.lookAt, m.version = 0, m.version+1 }

// Step acts on everything handed over so far. Nothing is read before a carry has ended.
func (m *Machine) Step(in Input) (work Work) {
	m.in = in
	if in.Ledger != nil && in.Ledger.Tip != m.ledger.Tip {
		m.follow(*in.Ledger)
	}
	if m.recalls || in.Ledger != nil && m.recalledAt != m.ledger.Tip {
		m.recalledAt = m.ledger.Tip
		m.recall()
	}
	if m.view.Fork == 0 || m.view.Carrying() {
		return work
	}
	if m.unsure && in.Published {
		if last, _ := m.view.Batches.Find(m.settledAt.ID); last.Published || m.settledAt.Seq <= m.view.Origin().Tip.Seq {
			m.unsure = false
		} else {
			m.startAfresh()
		}
	}
	if m.replan && in.Published {
		m.trace()
		m.Fetcher.lookAt = 0
	}
	m.Offer.offerUnread()
	if m.unsure {
		return work
	}
	if in.Ledger != nil {
		m.settleByArrears()
	}
	m.Fetcher.step()
	work.Read, work.Review = m.memory.nextReading(), m.memory.nextReview()
	if m.sure {
		work.Parted, m.untold = m.untold, 0
	}
	m.Keeper.step()
	m.Offer.step(m.Fetcher.coming)
	return work
}

func (m *Machine) follow(next Ledger) {
	sameTips := slices.EqualFunc(next.Owed, m.ledger.Owed, func(a, b chain.Arrears) bool { return a.Tip == b.Tip })
	if !slices.Equal(next.Owed, m.ledger.Owed) {
		m.unmatched, m.memory.dirty = true, true
		m.restock()
	}
	m.ledger, m.replan, m.version = next, m.replan || !sameTips, m.version+1
}

// Pauses reports that the ledger held payments back when it last rested.
func (m *Machine) Pauses() bool { return m.ledger.Owed.Pauses() }

// MayOwe reports that only the ledger at the head can tell whether an instalment comes next.
func (m *Machine) MayOwe() bool { return m.Pauses() || m.recalls || m.memory.held > 0 }

// RunsShort reports that the orphans which are read would not fill the present instalment and the next.
func (m *Machine) RunsShort() bool { return m.memory.ahead < 2*largestBatch }

// Held counts the revoked payments that are in memory.
func (m *Machine) Held() int { return m.memory.held }

// Busy reports that revoked payments are coming back, or that more orphans are on their way.
func (m *Machine) Busy() bool {
	return !m.view.Carrying() && (m.Pauses() || (m.sure && (m.Fetcher.coming || m.memory.reading)))
}

// LacksOrphans reports that some certified batch is off the chain, and that this node can't tell which payments it holds.
func (m *Machine) LacksOrphans() bool {
	return m.replan || (m.LacksHeaders() && slices.ContainsFunc(m.lines, m.mayOweUntraced)) || m.count().lacks || m.count().unread || m.memory.reading
}

// mayOweUntraced reports that a line lacks headers, and that the arrears have not settled their numbers. Nobody need serve those of settled orphans.
func (m *Machine) mayOweUntraced(l *line) bool {
	a := m.ledger.Owed.Of(l.fork)
	return !l.whole && (a == nil || a.FirstOwed(a.From) < l.first())
}

// LacksHeaders reports that some certificate's batches can't be listed yet.
func (m *Machine) LacksHeaders() bool { return len(m.lacks) > 0 }

// AwaitsReview reports that the pool has yet to hear which payments wait, so that a fresh batch could hold their rivals.
func (m *Machine) AwaitsReview() bool { return m.memory.awaitsReview() }

// HasReviewedAll reports that this node has read every orphan, and that the pool knows which of their payments still wait.
func (m *Machine) HasReviewedAll() bool {
	poolTrails := m.memory.held > 0 && (m.memory.dirty || m.memory.reviewing)
	return !m.view.Carrying() && !m.unsure && !m.LacksOrphans() && !poolTrails
}

// Recalls reports that the ledger lists payments that wait, which this node has had no time to read again since it started.
// Its fresh batches must then be empty, since it can't tell their rivals.
func (m *Machine) Recalls() bool { return m.recalls }

func (m *Machine) recall() {
	if m.recallBy != 0 && m.view.Now >= m.recallBy {
		m.recalls = false
		return
	}
	m.recalls = slices.ContainsFunc(m.ledger.Owed, func(a chain.Arrears) bool {
		l := m.lineThrough(a.Fork, a.Tip)
		return !m.book.Expired(a.Fork) && slices.ContainsFunc(a.Owed(a.From, a.Next-1), func(seq uint64) bool { return l == nil || !l.isRead(seq) })
	})
	if m.recalls && m.recallBy == 0 && m.in.Ledger != nil && !m.view.Carrying() {
		m.recallBy = m.view.Now.Add(recallTime)
	}
}

// ReservedLately reports that runs may hold rivals of waiting payments, since their owners had yet to hear of those.
func (m *Machine) ReservedLately() bool {
	return m.memory.reserves && m.view.Now.Sub(m.memory.reservedAt) < runsLast
}
