package reset

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// A fork's best prevote quorum and best commit are usually all that matter.
	// The rest are there in case a hostile old set has certified data that it hides.
	orphansKeptPerFork = 8
	// orphanLife is how long after a reset one of its payments could still be unexpired.
	orphanLife = chain.MaxExpiry + 10*time.Minute
)

// An orphan is the certificate of an abandoned block, which vouches for its tip and every batch before it.
type orphan struct {
	*chain.Certificate
	// planned says that the fallback knows which of its batches are off the chain, and parted that some are.
	planned, parted bool
	// done says that nothing in it is owed any longer. It is kept so that a replay is not news.
	done bool
}

// rank orders certificates alike at every node. A hostile old set can certify rivals at one
// position, and validators that each preferred the one they saw first would refuse each other's carries for ever.
func rank(a, b *chain.Certificate) int {
	tipA, tipB := a.Header.Tip, b.Header.Tip
	return cmp.Or(a.Position().Compare(b.Position()), cmp.Compare(tipA.Seq, tipB.Seq), bytes.Compare(tipA.ID[:], tipB.ID[:]))
}

// Abandoned reports whether a later fork has cut this block off.
func (m *Machine) Abandoned(block chain.Header) bool {
	return block.Fork < m.fork && block.Height > m.cfg.Anchor.Base(block.Fork+1).Height
}

// Origin returns the checkpoint that the carry began at. A reset can come in
// mid-carry, and then inherits what the fork before had still to carry.
func (m *Machine) Origin() chain.Header {
	origin := m.cfg.Anchor.Base(m.fork)
	for origin.Carrying {
		origin = m.cfg.Anchor.Base(origin.Fork)
	}
	return origin
}

// IsNew reports whether a certificate, if its signatures are sound, would add to the orphans known.
func (m *Machine) IsNew(cert *chain.Certificate) bool {
	higher, unknown := m.placeOf(cert)
	return unknown && (higher < orphansKeptPerFork || (cert.Step == chain.Precommit && higher == orphansKeptPerFork && m.outranksOwn(cert)))
}

// placeOf counts the orphans that outrank a certificate. It reports false if that is no orphan, or its tip is known.
func (m *Machine) placeOf(cert *chain.Certificate) (higher int, unknown bool) {
	header := &cert.Header
	// Keys that the checkpoint had already removed have nothing to lose, so their word is worth nothing.
	if cert.Step == 0 || !m.Abandoned(*header) || header.Cursor > m.cfg.Anchor.Registrations() ||
		header.SetCursor > header.Cursor || header.SetCursor < m.firstCursor(header.Fork) {
		return 0, false
	}
	for _, known := range m.orphans {
		if known.Header.Fork == header.Fork && rank(known.Certificate, cert) >= 0 {
			higher++
			if known.Header.Tip == header.Tip {
				return 0, false
			}
		}
	}
	return higher, true
}

// firstCursor gives the set that signs the first block which a reset cut from a fork.
func (m *Machine) firstCursor(fork chain.Fork) uint64 {
	forkBlock, _ := m.cfg.Anchor.ForkBlock(fork)
	return max(m.cfg.Anchor.Base(fork+1).Cursor, forkBlock.Cursor)
}

// outranksOwn reports whether cert would become its fork's best commit whose batches are here.
func (m *Machine) outranksOwn(cert *chain.Certificate) bool {
	own := m.bestOwn(cert.Header.Fork)
	return m.has(cert.Header.Tip) && (own == nil || rank(own.Certificate, cert) < 0)
}

// bestOwn returns a fork's best commit whose batches are here. This node's receipts depend on it.
func (m *Machine) bestOwn(fork chain.Fork) *orphan {
	return m.best(fork, func(o *orphan) bool { return o.Step == chain.Precommit && m.has(o.Header.Tip) })
}

// has is Holds for a batch that may be off the chain. The anchored state stands in only for the chain's own.
func (m *Machine) has(ref chain.BatchRef) bool {
	b, found := m.cfg.Batches.Find(ref.ID)
	return found && m.cfg.Batches.Holds(ref) && b.Header.Seq == ref.Seq && (b.Stored || !b.Passed)
}

// best returns a fork's highest orphan that matches, or nil. With no test, any matches.
func (m *Machine) best(fork chain.Fork, match func(*orphan) bool) *orphan {
	for _, o := range m.orphans {
		if o.Header.Fork == fork && (match == nil || match(o)) {
			return o
		}
	}
	return nil
}

// Keep files a verified certificate, and reports whether it was new.
func (m *Machine) Keep(cert *chain.Certificate) bool {
	m.carry.others.stale = true
	if !m.IsNew(cert) {
		m.keepDemand(cert)
		m.keepOffer(cert)
		return false
	}
	fork, kept := cert.Header.Fork, &orphan{Certificate: cert}
	// One certificate a tip is enough, but a commit also says that receipts were given.
	m.orphans = slices.DeleteFunc(m.orphans, func(known *orphan) bool {
		if known.Header.Fork != fork || known.Header.Tip != cert.Header.Tip {
			return false
		}
		kept.parted, kept.done = known.parted, known.done
		return known.Step <= cert.Step
	})
	at, _ := slices.BinarySearchFunc(m.orphans, cert,
		func(known *orphan, cert *chain.Certificate) int { return rank(cert, known.Certificate) })
	m.orphans = slices.Insert(m.orphans, at, kept)

	// The best commit that is here has a place beside the others. If it took one of theirs, that one would be news for ever.
	own, places := m.bestOwn(fork), 0
	m.orphans = slices.DeleteFunc(m.orphans, func(o *orphan) bool {
		if o.Header.Fork != fork {
			return false
		}
		places++
		return places > orphansKeptPerFork && o != own
	})
	m.carry.stale, m.reports.recount, m.fallback.replan, m.peers.sets = true, true, true, nil
	return true
}

// raises reports whether a certificate would change its fork's best tip.
func (m *Machine) raises(cert *chain.Certificate) bool {
	best := m.best(cert.Header.Fork, nil)
	return best == nil || (best.Header.Tip != cert.Header.Tip && rank(best.Certificate, cert) < 0)
}

// expired reports that neither the carry nor the fallback can gain anything from a fork's orphans.
// That gives them up, so a clock that the anchor's log does not bear out is not enough.
func (m *Machine) expired(fork chain.Fork) bool {
	return m.expiredAt(fork, min(m.in.Now, m.cfg.Anchor.Time()))
}

func (m *Machine) expiredAt(fork chain.Fork, now chain.Time) bool {
	if fork >= m.fork || (m.carrying() && fork >= m.Origin().Fork) {
		return false
	}
	return now.Sub(m.openedAt(fork+1)) > orphanLife
}

func (m *Machine) openedAt(fork chain.Fork) chain.Time { return m.cfg.Anchor.Opening(fork).Time }

// expire forgets the forks that have expired since it was last called.
func (m *Machine) expire() {
	was := m.firstLive
	for m.expired(m.firstLive) {
		m.firstLive++
	}
	if m.firstLive != was {
		m.orphans = slices.DeleteFunc(m.orphans, func(o *orphan) bool { return o.Header.Fork < m.firstLive })
		m.fallback.expire(m.firstLive)
		m.fallback.replan, m.peers.sets, m.holders = true, nil, nil
	}
}

// Holders returns the cursors of the sets that a reset found at work, for as long as their orphans are of use.
func (m *Machine) Holders() []uint64 {
	if m.holders == nil {
		for fork := m.firstLive; fork < m.fork; fork++ {
			m.holders = append(m.holders, m.firstCursor(fork))
		}
		m.holders = slices.Compact(m.holders)
	}
	return m.holders
}

// Tips returns those of the abandoned blocks with a certificate of at least the given step, highest first.
func (m *Machine) Tips(least chain.Step) (tips []chain.BatchRef) {
	for _, o := range m.orphans {
		if o.Step >= least {
			tips = append(tips, o.Header.Tip)
		}
	}
	return tips
}
