// Package peers owns what a node knows of the others, and how it gets things from them. Links, statuses,
// refusals and counts of bytes go in. Out come who is present, who holds what, and whom to ask when.
// Anyone can open a link or fill a cheap seat, so every choice here counts stake.
package peers

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/chainstate"
)

const (
	// goneAfter is two missed heartbeats.
	goneAfter = 2500 * time.Millisecond
	// snapshotsHeard is as many as an honest node keeps.
	snapshotsHeard = 4
	// VouchesHeard is as many states as an honest node vouches for.
	VouchesHeard = 3
)

// A Peer is another node. Only the Table changes it.
type Peer struct {
	Key chain.Key
	Up  bool
	// Indirect says that its messages come through others, so it can't send or take bulk.
	Indirect bool
	Heard    chain.Time
	Status   wire.Status
	// HasStatus says that one has come since it was linked.
	HasStatus bool
	StatusAt  chain.Time
	word      word
	// Voted is when it was linked, or last said that it votes.
	Voted chain.Time
	// Link changes whenever it may have missed messages, or restarted.
	Link uint64

	weight          uint64
	passedOverUntil chain.Time
	// doubtedUntil passes it over too, unless it sends a batch that it was asked for.
	doubtedUntil chain.Time
	// asked has the answers that this peer may send.
	asked map[Question]asked
	// silentAt is when the bytes that it has sent stop counting as a sign of more.
	silentAt chain.Time
	// sentAtTotal is the gauge's total after its last bytes.
	sentAtTotal int64
	silence     silence
}

// A Table holds the linked peers, and the validators that once were.
type Table struct {
	self      chain.Key
	clock     *alarm.Alarm
	dice      *rand.Rand
	byKey     map[chain.Key]*Peer
	connected []*Peer
	changes   changes
	relinks   uint64
	indirect  Census[struct{}]
	sets      []*chain.Set
	seats     map[*chain.Set][]*Peer
	breadth   breadth
	errands   []*Errand
	asks      []Ask
	questions uint64
	// widenedUntil is when the request that last went to many peers at once runs out.
	widenedUntil chain.Time
	flight       flight
	gauge        gauge
	tempo        chainstate.Tempo
	slow         bool
	swamped      bool
	speed        uint64
	listening    listening
	probation    probation
}

// New returns an empty table. Others must not know the seed, or they could tell whom it will ask.
func New(self chain.Key, clock *alarm.Alarm, seed uint64) *Table {
	return &Table{
		self: self, clock: clock, dice: rand.New(rand.NewPCG(seed, 0)), byKey: map[chain.Key]*Peer{},
		flight: flight{room: leastRoom, open: map[*Request]*Peer{}, owed: map[*Peer]int{}}, gauge: gauge{slowness: 1},
		probation: newProbation(),
	}
}

// Up notes a link, or that a peer has become direct or indirect.
func (t *Table) Up(key chain.Key, indirect bool) *Peer {
	p := t.byKey[key]
	if p == nil {
		p = &Peer{Key: key, weight: t.weigh(key), silence: newSilence()}
		t.byKey[key] = p
		t.seat(key, p)
	}
	if !p.Up {
		t.connected = append(t.connected, p)
		p.Voted = t.clock.Now()
	}
	if p.Up && !p.Indirect && indirect {
		p.silence.lastWordsBy = t.clock.Now().Add(LastWords)
	}
	p.Up, p.Indirect = true, indirect
	t.hear(p)
	p.Link++
	t.relinks++
	t.changes.note(p)
	return p
}

// Down notes a lost link. A guest is forgotten.
func (t *Table) Down(key chain.Key) {
	p := t.byKey[key]
	if p == nil {
		return
	}
	p.Up, p.Status, p.HasStatus = false, wire.Status{}, false
	t.connected = slices.DeleteFunc(t.connected, func(other *Peer) bool { return other == p })
	t.relinks++
	t.changes.note(p)
	if p.Guest() {
		delete(t.byKey, key)
		t.seat(key, nil)
	}
}

// Hear notes a message, and the status in it if there is one. It returns nil if the sender is not up.
func (t *Table) Hear(from chain.Key, status *wire.Status) *Peer {
	p := t.byKey[from]
	if p == nil || !p.Up {
		return nil
	}
	t.hear(p)
	if status != nil {
		p.Status, p.HasStatus, p.StatusAt = *status, true, p.Heard
		p.word = word{status.Fork, status.Turns}
		t.changes.note(p)
		if status.Voting {
			p.Voted = p.Heard
		}
		if extra := len(status.Snapshots) - snapshotsHeard; extra > 0 {
			p.Status.Snapshots = slices.Clone(status.Snapshots[extra:])
		}
		if len(status.Vouches) > VouchesHeard {
			p.Status.Vouches = nil
		}
	}
	return p
}

// NoteVote raises a peer's status to the height that a vote shows it to have reached. Collectors bring votes more often than statuses.
// p may be nil.
func (t *Table) NoteVote(p *Peer, at chain.Position) {
	if p != nil && p.HasStatus && p.Status.Fork == at.Fork && at.Height > 0 && p.Status.Height < at.Height-1 {
		p.Status.Height, p.Status.Wish, p.Status.Valid = at.Height-1, 0, 0
		t.changes.note(p)
	}
}

// Follow names the sets whose stake counts. A peer in none of them is a guest.
func (t *Table) Follow(sets ...*chain.Set) {
	t.sets, t.seats = nil, nil
	for _, set := range sets {
		if !slices.Contains(t.sets, set) {
			t.sets = append(t.sets, set)
		}
	}
	maps.DeleteFunc(t.byKey, func(key chain.Key, p *Peer) bool {
		p.weight = t.weigh(key)
		t.changes.note(p)
		return p.Guest() && !p.Up
	})
}

// Get returns nil for a key that has had no link.
func (t *Table) Get(key chain.Key) *Peer { return t.byKey[key] }

// Connected returns the peers that are up, oldest link first. The caller must not change the slice.
func (t *Table) Connected() []*Peer { return t.connected }

// Relinks counts the links that have come or gone.
func (t *Table) Relinks() uint64 { return t.relinks }

// Live reports that a peer is heard, even if only through others.
func (t *Table) Live(p *Peer) bool {
	return p != nil && p.Up && t.clock.Now().Sub(p.Heard) <= goneAfter
}

// Serves reports that bulk could be asked of a peer now.
func (t *Table) Serves(p *Peer) bool { return t.Live(p) && !p.Indirect }

// Draw returns a number that others can't foresee.
func (t *Table) Draw() uint64 { return t.dice.Uint64() }

// Become takes the key of a standby that has taken over.
func (t *Table) Become(self chain.Key) { t.self = self }
