// Package cede owns a validator's word on its first turns. The slower half of the stake cedes those to deputies from
// the quicker half, since one far or stalling proposer delays every payment. See journal/deputies.md.
//
// Only its own word moves a validator's turn. That word is given well ahead, so all have it in time and agree, and a liar
// that tells two stories spoils no turn but its own. Liars may get every ceded turn, so a few heights are never ceded, and
// the word holds only while the heights from one of those to the next take no longer than one hostile turn could.
package cede

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/chainstate"
)

const (
	// A word is given notice ahead, which is over twice as long as a status takes, and at least leastNotice heights.
	notice, leastNotice = 1200 * time.Millisecond, 12
	// The first height of each lap is never ceded.
	lap = 8
	// A lap that lasts slowLap takes the word back, and so does a height that lasts slowHeight, as an idle one does.
	slowLap, slowHeight = 2500 * time.Millisecond, 800 * time.Millisecond
	// leastQuick heights in a row are more than one payment brings to an idle chain.
	leastQuick = 3
	// A node that has not stepped for stalledAfter was stalled itself, and the chain may have gone on meanwhile.
	stalledAfter = 200 * time.Millisecond

	// A turn's slowest work takes about signingsInATurn times the mean of a vote's signing, over the last signingsKept.
	signingsInATurn, signingsKept = 15, 64
	// margin is the least gain that is worth a deputy, in milliseconds.
	margin = 5
)

// A View is where the node stands.
type View struct {
	Fork   chain.Fork
	Height chain.Height
	Set    *chain.Set
	// Interval is the least time between blocks.
	Interval time.Duration
	// RestsUntil is when the height is due if the chain rests, and otherwise zero.
	RestsUntil chain.Time
	// Calm says that the node votes in a set that has deputies, and that no orphans are on their way back.
	Calm bool
	// Slow says that others would pass over its turn.
	Slow bool
}

// Config is all that the machine may touch.
type Config struct {
	Clock *alarm.Alarm
	// QuorumTrip returns the round trip within which a quorum lies, if that is known.
	QuorumTrip func() (time.Duration, bool)
	// Takes is as in wire.Turns, for another validator. It is 0 for one that could not take a turn.
	Takes func(chain.Key) uint64
}

// A Machine is stepped with every pass of the node.
type Machine struct {
	cfg  Config
	word wire.Turns
	// The node has watched this height of this fork from since until stepped.
	fork                 chain.Fork
	height               chain.Height
	since, stepped       chain.Time
	restsUntil, lapBegan chain.Time
	// quick counts the quick heights before it, and prompt those that were quick but for a rest.
	quick, prompt int
	// signing is the mean of the last few, of which signings have been seen.
	signing, signings time.Duration
}

// IsKept reports that a height's first turn stays with the validator that was drawn, whatever that has said.
func IsKept(height chain.Height) bool { return height%lap == 0 }

// New returns one that cedes nothing.
func New(cfg Config) *Machine { return &Machine{cfg: cfg} }

// Word returns the one for a fork.
func (m *Machine) Word(fork chain.Fork) wire.Turns {
	if fork != m.fork {
		return wire.Turns{}
	}
	return m.word
}

// Quick reports that the last few heights were, in a calm set that has deputies. A rest counts
// only against the word, since a deputy that leaves payments out looks just like an idle chain.
func (m *Machine) Quick() bool { return m.prompt >= leastQuick }

// NoteSigning takes how long a vote waited to be signed. That needs the disk and both ends of a lane, so it shows a machine that stalls.
func (m *Machine) NoteSigning(took time.Duration) {
	m.signings = min(m.signings+1, signingsKept)
	m.signing += (min(took, slowHeight) - m.signing) / m.signings
}

// Step extends the word with each quick height, and takes it back in a slow one.
func (m *Machine) Step(v View) {
	now, entered := m.cfg.Clock.Now(), v.Height != m.height
	if v.Fork != m.fork {
		m.fork, m.word, m.quick, m.prompt = v.Fork, wire.Turns{}, 0, 0
	}
	if stall := now.Sub(m.stepped); m.cedesAfterNext() && stall > stalledAfter {
		m.since, m.lapBegan = now, m.lapBegan.Add(stall)
	}
	lapped := v.Height/lap != m.height/lap
	m.height, m.stepped = v.Height, now
	if !v.Calm || now.Sub(max(m.since, m.restsUntil)) >= slowHeight {
		m.prompt = 0
	} else if entered {
		m.prompt++
		m.measure(v)
	}
	switch {
	case !v.Calm || now.Sub(m.since) >= slowHeight:
		m.quick = 0
		m.takeBack()
	case entered:
		m.quick++
		m.extend(v)
	}
	if now.Sub(m.lapBegan) >= slowLap {
		m.takeBack()
	}
	if entered {
		m.since, m.restsUntil = now, v.RestsUntil
	}
	if lapped {
		m.lapBegan = now
	}
	if m.cedesAfterNext() {
		m.cfg.Clock.WakeAt(now.Add(stalledAfter / 2))
	}
}

func (m *Machine) cedesAfterNext() bool { return m.word.Cedes.Until > m.height+2 }

// takeBack leaves the next height alone, since that may begin before its voters could hear.
func (m *Machine) takeBack() {
	m.lapBegan = m.stepped // another lap begins before any new word holds
	if m.cedesAfterNext() {
		m.word.Cedes = wire.Heights{From: min(m.word.Cedes.From, m.height+2), Until: m.height + 2}
	}
}

// measure runs on an idle chain too. Otherwise all would find nobody quicker as a load begins, and offer to serve.
func (m *Machine) measure(v View) {
	trip, known := m.cfg.QuorumTrip()
	if !known {
		m.word.Takes = 0
		return
	}
	takes := trip + signingsInATurn*m.signing
	if v.Slow {
		takes += slowHeight
	}
	m.word.Takes = uint64(takes.Milliseconds()) + 1
}

func (m *Machine) extend(v View) {
	if m.word.Takes == 0 || m.quick < leastQuick {
		return
	}
	quicker := v.Set.StakeOf(func(key chain.Key) bool {
		other := m.cfg.Takes(key)
		return other != 0 && other < m.word.Takes && m.word.Takes-other >= margin
	})
	ahead := max(chainstate.Quickest(v.Interval).BlocksIn(notice), leastNotice)
	if 2*quicker >= v.Set.Whole() {
		m.lengthen(&m.word.Cedes, ahead)
	} else if !v.Slow {
		m.lengthen(&m.word.Serves, ahead)
	}
}

// lengthen changes nothing about the heights that are less than ahead away.
func (m *Machine) lengthen(span *wire.Heights, ahead chain.Height) {
	switch first := m.height + ahead; {
	case span.Until >= first:
		span.Until = first + ahead
	case span.Until < m.height:
		*span = wire.Heights{From: first, Until: first + ahead}
	}
}
