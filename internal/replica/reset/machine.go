// Package reset owns what a node does about the batches that a reset orphans. It does not start
// the reset: ../reset.go does.
//
// It gathers the old set's reports, chooses the target of the carry, says which
// blocks may be voted for meanwhile and when a wait has run out, and runs the
// fallback for the orphans that the new fork has parted from. It reads the
// anchor's log and the batches' headers, and writes neither. It has no clock,
// socket or goroutine: the caller hands over inputs, calls Step, and does what
// the Output says.
package reset

import (
	"math"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	table "harbor.example/kestrel/internal/replica/peers"
)

const never = chain.Time(math.MaxInt64)

// Anchor is the part of the anchor's log that a Machine reads.
type Anchor interface {
	Base(chain.Fork) chain.Header
	ForkBlock(chain.Fork) (chain.Header, bool)
	Registrations() uint64
	Opening(chain.Fork) anchor.Opening
	SetAt(cursor uint64) *chain.Set
	Time() chain.Time
}

// Batches is what a Machine reads of the node's batches.
type Batches interface {
	// Find returns what is known of a batch.
	Find(id chain.Hash) (Batch, bool)
	// Holds reports whether a batch is checked and on disk, or in the anchored state or a borrowed one.
	Holds(chain.BatchRef) bool
	// Between returns the batches after ancestor up to tip, or else the one whose
	// header is unknown. It returns neither if tip does not extend ancestor.
	Between(ancestor, tip chain.BatchRef) (path []chain.BatchRef, lacks chain.BatchRef)
}

// A Batch is a header, with whether its body is on disk and whether it is on the present chain.
type Batch struct {
	Header            chain.BatchHeader
	Stored, Published bool
	// Borrowed says that it is held, if at all, only by way of a state that peers vouch for.
	Borrowed bool
	// InHand says that its body has come, and is being checked or executed.
	InHand bool
	// Passed says that the anchored state is at its number, or beyond.
	Passed bool
}

// Config is what a Machine is built from.
type Config struct {
	Self chain.Key
	// MaxBatch is the genesis value. The fallback calls a batch full at largestBatch, if that is less.
	MaxBatch int
	// IdlePace is the time between blocks that leave the tip alone.
	IdlePace func() time.Duration
	Anchor   Anchor
	Batches  Batches
	// Peers fetches batches, and draws random numbers.
	Peers *table.Table
	// Latest returns the latest time at which the node has saved a block, though its clock may have fallen back since.
	Latest func() chain.Time
}

// Input is the node's state at a Step.
type Input struct {
	Now         chain.Time
	Head, Final chain.Header
	// Partial says that this node may once have known of better orphans than it does.
	Partial bool
	// Published says that every batch up to the head is on disk, and Level that the ledger is there too,
	// and that the anchor has borne out the clock by which the pool drops payments.
	Published, Level bool
	// OutOfReach is how many of the newest blocks those two leave out, because the disk has no room for their batches.
	OutOfReach chain.Height
	// Full says that the disk has room for no batch.
	Full bool
	// Oldest is the number of the batch that the node's history starts at.
	Oldest uint64
	// Borrowing says that the state at the target is arriving in place of the orphans.
	Borrowing bool
	// Owed is how many of the fallback's payments in the pool could enter a batch, Blocked how many wait for
	// a nonce or an account, and Early how many wait for a hole.
	Owed, Blocked, Early int
	// Unpaying is how many of the Owed may well fail or expire, and so pay no fee.
	Unpaying int
	// Settled are the orphans that the node has deleted, since an anchored state leaves none of their payments open.
	Settled map[chain.Hash]chain.BatchHeader
	// Peers is the number of links.
	Peers int
}

func (in *Input) unsettled() int { return in.Owed + in.Blocked + in.Early }

func (in *Input) paying() int { return in.Owed - in.Unpaying }

// fills reports that owed payments fill the next batch, and that their fees pay for the time.
func (in *Input) fills(full int) bool { return in.Owed >= full && 2*in.paying() >= full }

// Output is what a Step asks the caller to do.
type Output struct {
	// Report goes to every peer.
	Report *wire.Report
	Asks   []Ask
	// Checks are each answered by a call of Checked.
	Checks []Check
	// Feed goes into the pool in order, and is answered by a call of Fed. A batch with no body is on disk.
	Feed []chain.Batch
	// Reserve is like Feed, but the pool only keeps the payments' nonces from rivals, until a Feed has those batches.
	Reserve []chain.Batch
	// Shelve asks the pool to let its newest orphans go until MostBlocked payments are left, and is answered by a call of Shelved.
	Shelve bool
	// GaveUp is a batch that the carry has just stopped waiting for, or zero.
	GaveUp chain.BatchRef
	// Parted is how many more orphans have just become the fallback's.
	Parted int
	Wake   chain.Time
}

// An Ask is a request for one peer.
type Ask struct {
	To   chain.Key
	Want wire.Want
}

// A Check asks that a peer's certificates be verified.
type Check struct {
	From         chain.Key
	Certificates []chain.Certificate
}

// A Machine is one node's knowledge of orphans, and its progress in bringing them back.
type Machine struct {
	cfg  Config
	fork chain.Fork
	in   Input
	out  Output

	// firstLive is the oldest fork that has not expired. holders is nil when it must be worked out again.
	firstLive chain.Fork
	holders   []uint64
	// orphans are in falling order of position. They and peers outlive a reset.
	orphans  []*orphan
	peers    peers
	reports  reports
	carry    carry
	fallback fallback
	credit   credit
}

// New returns the Machine of a node that is on the given fork.
func New(cfg Config, fork chain.Fork, now chain.Time) *Machine {
	cfg.MaxBatch = min(cfg.MaxBatch, largestBatch)
	m := &Machine{cfg: cfg, peers: peers{byKey: map[chain.Key]*peer{}}}
	m.Open(fork, now)
	return m
}

// Open starts the work for a new fork.
func (m *Machine) Open(fork chain.Fork, now chain.Time) {
	m.fork, m.in.Now, m.in.Head = fork, now, m.cfg.Anchor.Base(fork)
	m.reports = reports{recount: true, pulls: map[chain.Ballot]pull{}, sentAt: now}
	m.carry = carry{stale: true, givenUp: map[chain.BatchRef]bool{}}
	m.fallback, m.credit = newFallback(m.cfg.MaxBatch), credit{}
	m.holders = nil
	m.expire()
	for _, o := range m.orphans {
		o.planned = false
	}
	m.peers.open()
}

// Step acts on everything handed over so far.
func (m *Machine) Step(in Input) Output {
	m.carry.stale = m.carry.stale || in.Head != m.in.Head
	m.reports.recount = m.reports.recount || in.Partial != m.in.Partial
	m.in, m.out = in, Output{Wake: never}
	if m.fork > 0 {
		m.expire()
		m.openCredit()
		m.readReports()
		if m.carrying() {
			m.advanceCarry()
		} else {
			m.advanceFallback()
		}
		m.repeatReport()
	}
	return m.out
}

func (m *Machine) carrying() bool { return m.in.Head.Carrying || m.in.Head.Fork < m.fork }

// reached reports whether the time has come, and if not asks to be woken then.
func (m *Machine) reached(t chain.Time) bool {
	if m.in.Now < t {
		m.out.Wake = min(m.out.Wake, t)
	}
	return m.in.Now >= t
}

func (m *Machine) ask(p *peer, want wire.Want) {
	m.out.Asks = append(m.out.Asks, Ask{p.key, want})
}
