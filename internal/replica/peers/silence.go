package peers

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/patience"
)

const (
	// Pulse is the longest that a validator says nothing while a block is due. pulseGap lengthens it in a large set.
	Pulse, pulseGap = 200 * time.Millisecond, time.Millisecond
	// stallMargin covers a machine that stalls for 300 ms, and a word that comes by a slower way than the last.
	stallMargin = 400 * time.Millisecond
	// silentAfter is one missed heartbeat of a node that keeps no pulse.
	silentAfter = 1500 * time.Millisecond
	// A node that has not listened for stalledAfter was resting or stalled, and that time counts against nobody.
	listenEvery, stalledAfter = 50 * time.Millisecond, 200 * time.Millisecond
	// LastWords is how long after its link has ended a dead validator's messages may still be with others.
	LastWords = 500 * time.Millisecond
	// falseAlarmsKept is how long a validator gets extra time after one.
	falseAlarmsKept = 30 * time.Second
)

// listening is what a node keeps to tell which validators have missed their pulse.
type listening struct {
	// It has listened without a break from since until last.
	since, last chain.Time
	// alone says that it heard nothing then from a quorum, for as long as one of them would be waited for.
	alone bool
	// returned were missed, and have just been heard again.
	returned []chain.Key
	// missed is no less than the number that have yet to.
	missed int
}

// silence is one peer's record.
type silence struct {
	wait patience.Wait
	// missedAt is when it was found silent, or 0 if it has been heard since. It may count as silent until heldUntil even so.
	missedAt, heldUntil chain.Time
	// overdue says that its pulse is late, though not yet by more than a stall explains.
	overdue bool
	// lastWordsBy is when all that it said before its link ended has come.
	lastWordsBy chain.Time
}

// owesPulse is false for a peer that is heard through others, by ways of any length. Its last words don't show that it is.
func (p *Peer) owesPulse() bool { return !p.Indirect || p.Heard < p.silence.lastWordsBy }

func newSilence() silence {
	return silence{wait: patience.Wait{Least: Pulse, Margin: stallMargin, Most: silentAfter, Memory: int(falseAlarmsKept / listenEvery)}}
}

// Pulse returns that of a set's validators.
func (t *Table) Pulse(set *chain.Set) time.Duration { return t.Paced(set, Pulse, pulseGap) }

// Listen is for every step in which a set's validators owe a pulse. Each is measured against the time within which most
// of the stake has been heard. Liars can't lengthen that, and it grows by itself if this node or the whole network is slow.
func (t *Table) Listen(set *chain.Set, fork chain.Fork) {
	l, now, before := &t.listening, t.clock.Now(), t.listening.last
	if !t.clock.Every(&l.last, listenEvery) {
		return
	}
	// Those who have gone on to another fork may have left the set, and then keep no pulse.
	leftBehind := t.IncludeHonest(func(p *Peer) bool { return p.Status.Fork > fork })
	if now.Sub(before) > stalledAfter || t.Remote(set) || leftBehind {
		l.since = now
	}
	age := func(heard chain.Time) time.Duration { return now.Sub(max(heard, l.since)) }
	usual, pulse := age(t.heardSince(set, isMostOf(set))), t.Pulse(set)
	l.alone = age(t.heardSince(set, func(heard chain.Stake) bool { return !set.IsQuorum(set.Total() - heard) })) >= pulse+stallMargin
	var haste time.Duration
	if t.fellSilentTogether(set, func(p *Peer) bool { return age(p.Heard) >= pulse+stallMargin/2 }) {
		haste = stallMargin / 2
	}
	for _, p := range t.Seats(set) {
		if p == nil || !p.Up || !p.owesPulse() {
			continue
		}
		s := &p.silence
		if p.Status.Slow && s.wait.Limit() > pulse+stallMargin && t.Excused(set, p.Key) {
			s.wait.ForgetAlarms() // they were not false, since the others missed it too
		}
		s.wait.Least, s.overdue = pulse, s.overdue || age(p.Heard) >= max(pulse, usual)+pulse/2
		if s.missedAt == 0 && age(p.Heard) >= max(s.wait.Limit()-haste, usual+pulse) {
			s.missedAt = now
			l.missed++
		}
		s.wait.Observe(usual)
	}
}

// fellSilentTogether reports that too many have just stopped for stalls to explain it, since machines stall one by one.
func (t *Table) fellSilentTogether(set *chain.Set, stopped func(*Peer) bool) bool {
	count := 0
	stake := t.StakeOf(set, func(p *Peer) bool {
		justNow := p.Up && p.owesPulse() && stopped(p) && (p.silence.missedAt == 0 || t.clock.Now().Sub(p.silence.missedAt) < Pulse)
		if justNow {
			count++
		}
		return justNow
	})
	return count >= 3 && stake >= set.Total()/5
}

// heardSince returns the latest time since which enough stake has been heard.
func (t *Table) heardSince(set *chain.Set, enough func(chain.Stake) bool) chain.Time {
	return chain.Time(t.reached(set, enough, uint64(t.clock.Now()), func(p *Peer) uint64 { return uint64(p.Heard) }))
}

func isMostOf(set *chain.Set) func(chain.Stake) bool {
	return func(stake chain.Stake) bool { return stake > set.Total()/2 }
}

// hear notes a sign of life. A validator that was only a little late gets longer next time, in case the fault was on the way.
// One that was long away stays silent here until it can have been told so, and have answered.
func (t *Table) hear(p *Peer) {
	s, now := &p.silence, t.clock.Now()
	if s.missedAt != 0 {
		t.listening.returned = append(t.listening.returned, p.Key)
		t.listening.missed--
		if now.Sub(s.missedAt) < stallMargin {
			s.wait.BackOff()
		} else {
			s.heldUntil = now.Add(s.wait.Limit())
		}
	}
	p.Heard, s.missedAt, s.overdue = now, 0, false
}

// HearAsOf runs hear, which takes a word that has waited on its way. That shows only that its sender was alive before the wait.
func (t *Table) HearAsOf(p *Peer, waited time.Duration, hear func()) {
	before := p.Heard
	hear()
	p.Heard = max(before, p.Heard.Add(-waited))
}

// Overdue reports that a validator may be about to miss its pulse. That is cause to prepare, and none to vote against it.
func (t *Table) Overdue(key chain.Key) bool {
	p := t.byKey[key]
	return p != nil && p.silence.overdue
}

// Alone reports that a whole quorum has just missed its pulse, so that the chain could be going on without this node.
func (t *Table) Alone() bool {
	return t.listening.alone && t.clock.Now().Sub(t.listening.last) <= stalledAfter
}

// MissedPulse reports that a validator has, and has not been heard since.
func (t *Table) MissedPulse(key chain.Key) bool {
	p := t.byKey[key]
	return p != nil && p.silence.missedAt != 0
}

// AnyMissedPulse is false only if none has.
func (t *Table) AnyMissedPulse() bool { return t.listening.missed > 0 }

// TakeReturned returns the validators to tell that they were missed.
func (t *Table) TakeReturned() (keys []chain.Key) {
	keys, t.listening.returned = t.listening.returned, nil
	return keys
}

// Unheard reports that a validator has missed its pulse or a heartbeat, though the fault may be with this node.
func (t *Table) Unheard(key chain.Key) bool {
	switch p := t.byKey[key]; {
	case p == nil || key == t.self:
		return key != t.self
	case !p.owesPulse():
		return false
	default:
		return p.silence.missedAt != 0 || t.clock.Reached(p.Heard.Add(silentAfter))
	}
}
