package group

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/release"
)

// TickEvery is how often a member must be told the time.
const TickEvery = 50 * time.Millisecond

// Config is what a member is built from.
type Config struct {
	Chain chain.Hash
	Name  string
	// Roster counts until the member's log or another member shows a newer one. It is empty for one that waits to be added.
	Roster Roster
	// Dir holds Raft's log and nothing else.
	Dir disk.Dir
	// Token is a hash of the operator's token. Members only compare it, so that one with another can be named.
	Token chain.Hash
	// Build is this process's, unless a test names another.
	Build release.Build
	// Protocol, if set, returns the version that is on in the Machine's log. It must not wait.
	Protocol func() release.Protocol
	// Keys, if set, names the anchor's keys that this member holds and has not retired. It must not wait.
	Keys func() []chain.Key
	// Condition, if set, must not wait.
	Condition func() Condition
	// Rand must differ at each start.
	Rand *rand.Rand
	Log  *slog.Logger
	// Keep is how many applied entries Raft's log keeps for members that lag. It is for tests, and 0 is the default.
	Keep uint64
}

// A phase is how far a ticket has come.
type phase uint8

const (
	// surveying waits for the Machine to say what the disk holds.
	surveying phase = iota
	// stray belongs to no group. Its log stands still, to be compared with others.
	stray
	// calling has asked other strays to found a group on its log.
	calling
	// founding has all their promises, and waits for the Machine to make the first base.
	founding
	// promising has accepted a call, and waits for its disk.
	promising
	// joining runs Raft with an empty log, and keeps its old one until a base comes.
	joining
	// seated runs Raft on the log that is on its disk.
	seated
)

// A Member decides. It waits for nothing: its caller saves its writes, runs its tasks and sends its messages, and
// reports back. So it goes on talking while its disk hangs. It is not safe for concurrent use.
type Member struct {
	cfg Config
	now time.Time
	// log is what the disk holds once all writes are saved.
	log      *raftLog
	promised uint64
	// known is the newest roster that any group is known to have committed, and copied the newest that a roll call would find.
	known  Roster
	copied uint64
	// sure is known, but for any hearsay.
	sure Roster
	// survey is the Machine as it was when this member last became a stray.
	survey survey
	turns  Turn
	// stuckSince is since when a majority has been in touch with no leader, or zero.
	stuckSince time.Time
	resigned   bool
	// moves counts the times that it has passed the lead to a member that is nearer to the validators.
	moves int
	// soughtSince is when it came to know the roster, until it first hears a majority of that.
	soughtSince time.Time

	stint
	contacts contacts
	silences map[string]*silence
	chores   chores
	mending  mending
	out      Output
}

// A stint is all that ends with a ticket.
type stint struct {
	ticket ticket
	phase  phase
	// since is when the phase began.
	since  time.Time
	group  ID
	lineup lineup
	// called holds those whose promise a founder needs, and founder is the ticket whose call this member accepted.
	called  map[string]ticket
	founder ticket
	// node is nil until the member is joining.
	node *node
}

// Output is what a member asks of its caller. The three can go on side by side.
type Output struct {
	Messages []Message
	// Writes go to Store.Save in order, and then to Saved.
	Writes []Write
	// Tasks are done in order, and their results go to Done.
	Tasks []Task
}

// Open reads a member's disk. It calls only the Machine's State, Want and Length.
// Every process begins as a stray, since nothing on its machine can show that no copy of its home has run elsewhere.
func Open(cfg Config, machine Machine, now time.Time) (*Member, *Store, error) {
	if err := errors.Join(CheckName(cfg.Name), cfg.Roster.Check()); err != nil {
		return nil, nil, err
	}
	cfg.Log, cfg.Keep = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)), cmp.Or(cfg.Keep, defaultKeep)
	cfg.Build = cmp.Or(cfg.Build, release.Running())
	store, found, err := openStore(cfg)
	if err != nil {
		return nil, nil, err
	}
	m := &Member{cfg: cfg, now: now, log: &found.log, promised: found.promised, soughtSince: now, silences: map[string]*silence{}}
	m.contacts = contacts{life: m.draw(), born: now, peers: map[string]*peer{}}
	m.stint = stint{ticket: m.draw(), since: now}
	m.adopt(found.log.agreed())
	m.adopt(cfg.Roster)
	// A single anchor has acknowledged nothing that its published log lacks, and that log may have been restored.
	if m.log.Unshared {
		m.log = &raftLog{}
	}
	m.surveyed(surveyOf(machine, m.log.Base))
	return m, store, nil
}

// draw returns a random number that is neither 0 nor one of the few that Raft reserves.
func (m *Member) draw() uint64 { return 1 + m.cfg.Rand.Uint64N(1<<63) }

func (m *Member) enter(p phase) { m.phase, m.since = p, m.now }

// Receive takes a message from another member.
func (m *Member) Receive(now time.Time, msg Message) {
	if m.setTime(now); msg.To != m.cfg.Name || msg.From == m.cfg.Name {
		return
	}
	m.noteGap(msg)
	switch {
	case msg.Hello != nil:
		m.Learn(msg.Hello.Known)
		m.contacts.hear(now, msg.From, msg.Hello)
	case msg.Raft != nil && m.node != nil && msg.Raft.Group == m.group:
		m.receiveRaft(msg.From, msg.Raft.Data)
	case msg.Synced != nil && m.node != nil && msg.Synced.Group == m.group:
		m.node.leaderSynced.raise(*msg.Synced)
	case msg.Request != nil:
		m.do(supplyTask{to: msg.From, request: *msg.Request})
	case msg.Piece != nil && msg.Piece.Nonce == gapNonce:
		m.mending.from = msg.From
		m.do(gapTask{msg.Piece.Data})
	case msg.Piece != nil && m.node != nil:
		m.receivePiece(msg.From, *msg.Piece)
	}
}

// Tick tells the time.
func (m *Member) Tick(now time.Time) {
	m.setTime(now)
	if m.isLeader() {
		m.node.Tick()
		m.retryBases()
	}
	if now.Sub(m.contacts.greeted) >= helloEvery {
		m.greet()
	}
	m.retryMending()
}

// Copied implements Port.
func (m *Member) Copied(version uint64) { m.copied = max(m.copied, version) }

// Output acts on all that has happened since the last call, and returns what must now be done.
func (m *Member) Output(now time.Time) Output {
	m.setTime(now)
	m.dropHearsay()
	m.noteStuck()
	if m.known.IsMajority(m.isInTouch) {
		m.soughtSince = time.Time{}
	}
	if why := m.reasonToLeave(); why != "" {
		m.leave(why)
	}
	if m.phase == stray {
		m.seekGroup()
	}
	if m.phase == calling {
		m.countPromises()
	}
	if m.node != nil {
		m.runRaft()
	}
	out := m.out
	m.out = Output{}
	return out
}

func (m *Member) send(to string, msg Message) {
	msg.From, msg.To, msg.URL, msg.Unanswered = m.cfg.Name, to, m.urlOf(to), m.helloOf(to) == nil
	m.out.Messages = append(m.out.Messages, msg)
}

// urlOf also finds a member that has lost its seat, and must still vote or be told so.
func (m *Member) urlOf(name string) string {
	url := cmp.Or(m.known.Seat(name).URL, m.lineup.Roster.Seat(name).URL, m.lineup.holder(name).URL, m.contacts.urlOf(name))
	if m.known.Hearsay {
		return cmp.Or(m.sureURL(name), url, m.sure.Seat(name).URL)
	}
	return url
}
