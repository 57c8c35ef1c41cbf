// Package startup owns what a node may do since it last started: whether it may
// sign, and by its Health whether it is ready to answer clients, is cut off, or should have a signer's lease.
//
// It takes the anchor's head, peers' answers and a View of the node's own chain.
// It returns messages to send and marks to save. docs/starting.md argues its rules.
package startup

import (
	"iter"
	"log/slog"
	"math"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/signer"
)

// Config is what a Machine is built from.
type Config struct {
	ChainID  chain.Hash
	Self     chain.Key
	Verifier chain.Verifier
	// Challenge must be new and unguessable at every start.
	Challenge            chain.Hash
	BlockInterval, Epoch func() time.Duration
	Log                  *slog.Logger
	// Rebooted says that the record is in doubt only for want of its witness.
	Rebooted bool
	// Leased says that the record came from a signer, at this start.
	Leased bool
	// SignerDown reports that the key is in another process, which does not answer. Another node may be using it.
	SignerDown func() bool
	// Confirmed is as in signer.Queue.
	Confirmed func() bool

	// Closing returns the anchor's, or nil while the chain is open.
	Closing func() *anchor.Closing
	// SetAt returns the validators after so many registrations.
	SetAt func(cursor uint64) *chain.Set
	// SettledAt returns the height up to which a fork's blocks follow from the anchor's log, and need no certificate.
	SettledAt func(chain.Fork) chain.Height
	// Linked lists the peers with a link, always in the same order.
	Linked iter.Seq[chain.Key]
	// Unstarted reports that the anchor's log awaits this key's first start.
	Unstarted func() bool
	// Listed returns the name of the signing record that the log has for this key, or zero.
	Listed func() chain.Hash
	// AwaitsStart reports that the log lacks the entry which lets the key sign by a record.
	AwaitsStart func(record chain.Hash) bool
	// SavedStart returns the record that the log lets a key sign by, if that entry is on disk, and otherwise zero.
	SavedStart func(chain.Key) chain.Hash
}

// A View is the node's own chain at one moment.
type View struct {
	Now  chain.Time
	Fork chain.Fork
	// Fresh says that the anchor's log is at least as new as this start, and NewFork that Fork opened after it.
	Fresh, NewFork bool
	// AnchorAnswered is when a poll last came back, and MayRescue says that the anchor can go on without a quorum.
	AnchorAnswered chain.Time
	MayRescue      bool
	// Echoes says that the anchor logs a challenge if it is asked to.
	Echoes bool
	// Saved is what the disk holds of the anchor's log, if the node inherits anything. Its Noted may be the checkpoint's height.
	Saved signer.Holdings
	// NoVoids says that the node knows of no void that waits, and that its record may say so.
	NoVoids bool
	// Handovers counts the known replacements of the anchor's key.
	Handovers int
	// Head is the newest committed block, and HeadCert its certificate, if the node has that.
	Head     chain.Header
	HeadCert *chain.Certificate
	Tempo    chainstate.Tempo
	// Valid is the best prevote quorum at the next height, if any.
	Valid *chain.Certificate
	// Alone says that a quorum has missed its pulse, and MissedPulse, if it is set, that one peer has.
	Alone       bool
	MissedPulse func(chain.Key) bool
	// RoundEnds is when the last timeout of the present round runs out.
	RoundEnds chain.Time
	// Set decides the next height, and Registrations is the cursor of the set that is coming.
	Set           *chain.Set
	Registrations uint64
	// Required is the cursor of the set that the anchor goes by.
	Required uint64
	// Published is the newest block announced to clients.
	Published, Final, Checkpoint chain.Height
	CheckpointFork               chain.Fork
	// Follows says that the node goes by the tree of followers, and not by its links. Current is then the tree's verdict.
	Follows, Current bool
	// CompletesQuorum reports that a standby is level with validators which lack only its key for a quorum.
	CompletesQuorum func() bool
	// Stuck, Hung and Full are as in Health.
	Stuck, Hung time.Duration
	Full        bool
	// Touched is when a quorum's words last came.
	Touched chain.Time
	// LedgerLevel says that balances are those of the published block.
	LedgerLevel bool
	Carrying    bool
	// LacksBatch says that the node has all that is anchored, but not the batches of the next block.
	// Stored changes whenever one more batch has come.
	LacksBatch bool
	Stored     uint64
	// Unclaimed says that no holder of those batches can be among the absent, and that no peer says it is one.
	Unclaimed bool
	// FewHolders says that they are a carry's, and that all who claim custody of it may be liars.
	FewHolders bool
	// Last, Lock and Marks are from the signing record, as it is on disk.
	Last, Lock chain.Ballot
	Marks      signer.Marks
	// ForkBlock is the height of the fork's first block, or 0 on fork 0.
	ForkBlock chain.Height
}

// validRank is one more than the round of the best prevote quorum, or 0.
func (v *View) validRank() uint64 {
	if v.Valid == nil {
		return 0
	}
	return uint64(v.Valid.Round) + 1
}

// atForkBlock reports that no block has yet followed a reset's fork block.
func (v *View) atForkBlock() bool { return v.Fork > 0 && v.Head.Height <= v.ForkBlock }

// State is what clients are told. It changes as a whole.
type State struct {
	// Ready says that the ledger has caught up, so clients may be answered.
	Ready bool
	// Voting says that the node is in the set, free to sign, and not stuck.
	Voting bool
	// CutOff says that the chain could be going on without this node.
	CutOff bool
	// AllWait says that it is not ready, and that too few validators vote for any other node to do better.
	AllWait bool
}

// Output is what a Step asks of its caller.
type Output struct {
	// Save, if set, must reach the signing record ahead of any later signature.
	Save *signer.Marks
	// Ask lists the peers to send Question to.
	Ask      []chain.Key
	Question wire.Want
	// Unheard lists the peers to tell that nothing is arriving from them.
	Unheard []chain.Key
	// Needs are what to ask the anchor for.
	Needs []anchor.Need
	// Wake is when to step again at the latest.
	Wake chain.Time
}

// A Machine is driven by one goroutine.
type Machine struct {
	cfg      Config
	peers    map[chain.Key]*peer
	overview overview
	// marks run ahead of saved, which is what the caller was last told to save.
	marks, saved signer.Marks
	// lastAtStart is the highest thing that the record showed at this start.
	lastAtStart chain.Position
	// voidsAt is when a void last may have waited.
	voidsAt chain.Time

	survey    survey
	guard     guard
	listing   listing
	readiness readiness
	contact   contact
	backlog   backlog
	held      map[chain.Key]chain.Vote

	Renewals *Renewals

	health Health
	state  State
	out    Output
}

type peer struct {
	// heard is when its last message came, and deaf when it last said that it hears nothing from this node.
	heard, deaf chain.Time
	status      wire.Status
	statusAt    chain.Time
	// freeFrom is the height that was open when it came to say that it may sign.
	freeFrom chain.Height
	// told is when it was last told the same.
	told   chain.Time
	linked bool
	answer *wire.Survey
}

// New starts a machine that trusts nothing on the node's disk yet.
func New(cfg Config, record signer.Record) *Machine {
	m := &Machine{
		cfg: cfg, peers: map[chain.Key]*peer{}, held: map[chain.Key]chain.Vote{},
		marks: record.Marks, saved: record.Marks, lastAtStart: record.Last.Position,
		survey: survey{challenge: cfg.Challenge}, health: Health{Apart: unknown, Outnumbered: unknown, Unanchored: unknown},
	}
	m.Renewals = &Renewals{Machine: m, missed: missed{failed: map[chain.Key]bool{}}}
	m.marks.LostData = m.marks.LostData || m.marks.Recovering
	return m
}

// Inspect compares the record with the best certificate that the data folder holds of each fork.
// It returns the marks to save at once, if that shows the folder to have lost something.
func (m *Machine) Inspect(v *View, record signer.Record, best map[chain.Fork]chain.Position) *signer.Marks {
	// A prevote quorum is saved ahead of the precommit that it leads to, and a commit ahead of any vote above it.
	lacks := func(lock chain.Ballot) bool {
		quorum := lock.Position
		quorum.Step = chain.Prevote
		matters := lock.Fork == v.Fork || (v.Carrying && lock.Fork+1 == v.Fork)
		return matters && lock.Height > m.cfg.SettledAt(lock.Fork) && best[lock.Fork].Compare(quorum) < 0
	}
	last := record.Last
	if last.Fork > v.Fork || (last.Fork == v.Fork && last.Height > v.Head.Height+1) || lacks(record.Lock) || lacks(record.PriorLock) {
		m.marks.LostData = true
	}
	return m.unsaved()
}

func (m *Machine) unsaved() *signer.Marks {
	if m.marks == m.saved {
		return nil
	}
	m.saved = m.marks
	marks := m.marks
	return &marks
}

// Hear takes a peer's message, of any kind.
func (m *Machine) Hear(now chain.Time, from chain.Key, message *wire.Message) {
	p := m.peer(from)
	p.heard = now
	if s := message.Status; s != nil {
		if !p.status.Voting || p.status.Fork != s.Fork {
			p.freeFrom = s.Height + 1
		}
		p.status, p.statusAt = *s, now
		m.overview.sitters = m.overview.sitters || s.SitsOut
		m.readiness.hear(s)
	}
	if message.Unheard {
		p.deaf, m.overview.deaf = now, now
	}
}

// NewlyFree reports that a peer says it may sign, and has had no whole height in which to show it.
func (m *Machine) NewlyFree(key chain.Key, head chain.Height) bool {
	p := m.peers[key]
	return p != nil && p.status.Voting && head <= p.freeFrom && p.freeFrom <= head+1
}

// Step acts on the inputs so far.
func (m *Machine) Step(v *View) Output {
	m.out = Output{Wake: math.MaxInt64}
	m.followListing(v)
	m.countSavers(v)
	m.stepSurvey(v)
	m.stepGuard(v)
	m.stepReadiness(v)
	m.stepContact(v)
	m.askForStart(v)
	m.askForEcho(v)
	m.Renewals.stepRequests(v)
	m.markVoids(v)
	m.settleInheritance(v)
	m.out.Save = m.unsaved()
	return m.out
}

// Publish works out the State anew.
func (m *Machine) Publish(v *View) {
	if v.Follows {
		m.stepReadiness(v)
		// Should it get a seat, it has the usual time to link to the set.
		m.contact.cutOff, m.contact.unsettled = !v.Current && (m.readiness.caughtUp || m.contact.cutOff), v.Touched
	}
	m.health = m.measure(v)
	stranded := v.MayRescue && !v.Follows && m.readiness.caughtUp && m.health.mayBeRescuedFrom()
	if stranded && !m.state.CutOff && !m.contact.cutOff {
		m.cfg.Log.Warn("cut off from a quorum for so long that a rescue may go on without this node: sending clients to other nodes", "fork", v.Fork, "height", v.Published)
	}
	m.state = State{
		Ready:  m.isReady(v),
		Voting: m.MaySign(v.Fork, v.Head.Height+1, v.Last.Position) && v.Set.Has(m.cfg.Self) && m.health.Works(),
		CutOff: m.contact.cutOff || stranded,
	}
	if m.holdsAllThereIs(v) {
		m.state.Ready, m.state.CutOff = true, false
	}
	m.state.AllWait = !m.state.Ready && m.contact.tooFewVoted > m.contact.since()
	if m.state.Ready && (m.state.Voting || !v.Set.Has(m.cfg.Self)) {
		m.readiness.rejoined = true
	}
}

// Rejoined reports that the node has been ready since it started, and free to vote if it then had a seat.
// Until then the chain still does without it, so a rolling restart must not take the next validator away.
func (m *Machine) Rejoined() bool { return m.readiness.rejoined }

// State returns what was last published.
func (m *Machine) State() State { return m.state }

func (m *Machine) peer(key chain.Key) *peer {
	p := m.peers[key]
	if p == nil {
		p = &peer{}
		m.peers[key], m.overview.set = p, nil
	}
	return p
}

// reached reports whether the time has come, and if not asks to be woken then.
func (m *Machine) reached(v *View, t chain.Time) bool {
	if v.Now < t {
		m.out.Wake = min(m.out.Wake, t)
	}
	return v.Now >= t
}
