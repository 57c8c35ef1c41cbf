package sim

import (
	"math"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/lab/rules"
	"harbor.example/kestrel/internal/payments/ledger"
)

// The names of the checks on the five promises.
const (
	checkAgreement   = "one block a height"
	checkForkOrder   = "no signature for a lower fork"
	checkFinality    = "anchored blocks stay"
	checkOverdue     = "proofs include overdue registrations"
	checkAppliedOnce = "a payment applies once"
	checkSettlement  = "re-included or dropped"
	checkCommits     = "commits within 10 s"
	checkAnchoring   = "anchoring within 2 minutes"
)

// The model is the truth of a run, worked out from what nodes and the anchor
// show to the outside. It shares no rule with the code that it judges.
type model struct {
	w *world
	// outcomesOnly lets a second vote, or one that breaks the lock rule, go on to do its harm.
	outcomesOnly bool

	headers map[chain.Hash]chain.Header
	streams map[turnOf]*stream
	// decided has the one block that can be certified at each height of each fork.
	decided map[slot]chain.Header
	tallies map[chain.Ballot]*tally
	forks   []*forkState

	bodies map[chain.Hash]*chain.Batch
	// invented are the replays that a liar has made up, and that no quorum has certified.
	invented map[chain.Hash]bool
	batches  map[chain.Hash]*batchState

	// The anchor's log, as far as it was shown.
	entries uint64
	log     []anchor.Entry
	epoch   uint64
	// postedIn has each registration's epoch.
	postedIn []uint64
	// anchored is the final chain, by height.
	anchored []chain.Header
	rules    rulesModel
	money    moneyModel
	closing  closingModel
}

type slot struct {
	fork   chain.Fork
	height chain.Height
}

type forkState struct {
	opened chain.Time
	base   chain.Header
	cutoff uint64
	// movements were confirmed when it opened.
	movements int
	// saved says that a quorum of its first set has had the reset on disk.
	saved bool
	// calmFrom is the height from which a quorum of every set that may hold orphans was up and connected.
	calmFrom chain.Height
	// blocks are the ones above base that an honest node has announced.
	blocks []*committedBlock
	head   chain.Header
	// reached also counts commits by nodes that hold only the headers, and so announce nothing yet.
	reached   chain.Height
	reachedAt chain.Time
}

type committedBlock struct {
	chain.Header
	at        chain.Time
	witnesses []witness
	revoked   bool
}

// A witness is a node, as long as it keeps the disk that it had.
type witness struct {
	node   *node
	losses int
}

func (s witness) intact() bool { return s.node.losses == s.losses }

func newModel(w *world, opening []ledger.Wallet) *model {
	genesis := w.genesis.Header()
	first := &batchState{header: w.genesis.Batch(), accounts: map[chain.Key]chain.Account{w.genesis.FeeAccount: {}}}
	first.orders, first.rules = rules.NewOrders(w.genesis.OrderTable), w.genesis.LedgerRules()
	first.lasting = rules.NewTransactions()
	var supply uint64
	for _, wallet := range opening {
		supply += wallet.Balance
		if wallet.Balance >= openingBalance {
			first.accounts[wallet.Address] = chain.Account{Balance: wallet.Balance}
		}
	}
	return &model{
		w: w, headers: map[chain.Hash]chain.Header{}, streams: map[turnOf]*stream{}, decided: map[slot]chain.Header{}, tallies: map[chain.Ballot]*tally{},
		forks:  []*forkState{{opened: dawn, base: genesis, head: genesis, calmFrom: math.MaxUint64}},
		bodies: map[chain.Hash]*chain.Batch{}, invented: map[chain.Hash]bool{}, batches: map[chain.Hash]*batchState{genesis.Tip.ID: first},
		anchored: []chain.Header{genesis}, money: moneyModel{genesis: supply},
	}
}

func (m *model) fork() chain.Fork         { return chain.Fork(len(m.forks) - 1) }
func (m *model) current() *forkState      { return m.forks[m.fork()] }
func (m *model) head() chain.Header       { return m.current().head }
func (m *model) checkpoint() chain.Header { return m.anchored[len(m.anchored)-1] }

func (m *model) isAnchored(block chain.Header) bool {
	return block.Height < chain.Height(len(m.anchored)) && m.anchored[block.Height] == block
}

func (m *model) sawHeader(block chain.Header) { m.headers[block.Hash()] = block }

// decide records that a block has, or could be given, a commit certificate.
func (m *model) decide(block chain.Header) {
	at := slot{block.Fork, block.Height}
	if other, ok := m.decided[at]; ok && other != block {
		m.w.fail(checkAgreement, "%s and %s", describeBlock(other), describeBlock(block))
	}
	m.decided[at] = block
}

// commit records that an honest node announced a block.
func (m *model) commit(n *node, block chain.Header) {
	if block.Fork > m.fork() {
		m.w.fail("no fork before its deadline", "%s committed %s", n, describeBlock(block))
	}
	for len(n.leftFork) < int(block.Fork) {
		n.leftFork = append(n.leftFork, m.w.now)
	}
	m.decide(block)
	fork := m.forks[block.Fork]
	at := int(block.Height - fork.base.Height - 1)
	for len(fork.blocks) <= at {
		fork.blocks = append(fork.blocks, nil)
	}
	if fork.blocks[at] == nil {
		fork.blocks[at] = &committedBlock{Header: block, at: m.w.now}
		m.checkMembership(block)
		m.checkMovedFirst(block)
		m.checkReplayed(block)
		m.w.note("block committed")
		if block.Height > fork.head.Height {
			fork.head = block
			m.reach(block.Fork, block.Height)
		}
		m.checkCarry()
	}
	fork.blocks[at].witnesses = append(fork.blocks[at].witnesses, witness{n, n.losses})
}

func (m *model) reach(f chain.Fork, height chain.Height) {
	if _, decided := m.decided[slot{f, height}]; decided && height > m.forks[f].reached {
		m.forks[f].reached, m.forks[f].reachedAt = height, m.w.now
	}
}

func (m *model) checkMembership(block chain.Header) {
	sets := m.w.members.sets
	if block.Cursor >= uint64(len(sets)) || block.SetHash != sets[block.SetCursor].Hash() {
		m.w.fail("blocks follow the registrations", "%s, with %d registrations posted", describeBlock(block), len(sets)-1)
	}
}
