package reset

import (
	"cmp"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	table "harbor.example/kestrel/internal/replica/peers"
)

const (
	// guestShare is the weight of all peers with no stake together, when one peer is drawn to be asked.
	guestShare = 0.02
	// These bound the memory that passing guests can take.
	forgetGuestAfter = 10 * time.Second
	guestsKept       = 64
)

// A peer is a node that has sent a report.
type peer struct {
	key   chain.Key
	heard chain.Time
	// report is its newest, until all that it claims is known here.
	report *wire.Report
	// whole are the certificates that it has sent, until they are checked.
	whole       []chain.Certificate
	wholeFork   chain.Fork
	serves      wire.Span
	gaps        gaps
	owes, holds bool
	// latest is how far it says that its clock has been.
	latest chain.Time
	// demand is the target that it claims to insist on, or nil.
	demand *chain.Certificate
	// offers are the lowest commit that it reports of each fork, which it may be alone in holding.
	offers map[chain.Fork]*chain.Certificate
	// told is the most that its reports for this fork have been worth.
	told weight
	// lied says that it sent a bad certificate.
	lied bool
	// failures counts the requests that it has left unanswered. A good batch clears none, or a liar would answer every other time.
	failures int
}

type peers struct {
	list  []*peer
	byKey map[chain.Key]*peer
	// sets are those whose members may hold orphans. It is nil when it must be worked out again.
	sets []*chain.Set
}

func (ps *peers) open() {
	ps.sets = nil
	for _, p := range ps.list {
		*p = peer{key: p.key, heard: p.heard, report: p.report, whole: p.whole, wholeFork: p.wholeFork}
	}
}

func (ps *peers) putLast(p *peer) {
	if i := slices.Index(ps.list, p); i >= 0 {
		ps.list = append(slices.Delete(ps.list, i, i+1), p)
	}
}

func (m *Machine) peer(key chain.Key, now chain.Time) *peer {
	ps := &m.peers
	if ps.byKey[key] == nil {
		m.forgetGuests(now)
		ps.byKey[key] = &peer{key: key}
		ps.list = append(ps.list, ps.byKey[key])
	}
	return ps.byKey[key]
}

// forgetGuests makes room for one more. A guest that stays repeats its report, so the longest silent go first.
func (m *Machine) forgetGuests(now chain.Time) {
	ps := &m.peers
	guests := slices.DeleteFunc(slices.Clone(ps.list), func(p *peer) bool { return m.share(p) > 0 })
	slices.SortStableFunc(guests, func(a, b *peer) int { return cmp.Compare(b.heard, a.heard) })
	for i, p := range guests {
		if i+1 >= guestsKept || now.Sub(p.heard) > forgetGuestAfter {
			delete(ps.byKey, p.key)
		}
	}
	ps.list = slices.DeleteFunc(ps.list, func(p *peer) bool { return ps.byKey[p.key] == nil })
}

// share returns a peer's greatest part of the stake of the new set or an old one. A guest has none.
func (m *Machine) share(p *peer) (share float64) {
	if m.peers.sets == nil {
		cursors := append(m.oldCursors(), m.firstNewCursor())
		for _, o := range m.orphans {
			cursors = append(cursors, o.Header.SetCursor)
		}
		slices.Sort(cursors)
		for _, cursor := range slices.Compact(cursors) {
			m.peers.sets = append(m.peers.sets, m.cfg.Anchor.SetAt(cursor))
		}
	}
	for _, set := range m.peers.sets {
		if i, ok := set.Index(p.key); ok {
			share = max(share, float64(set.At(i).Stake)/float64(set.Total()))
		}
	}
	return share
}

func (m *Machine) firstNewCursor() uint64 {
	forkBlock, _ := m.cfg.Anchor.ForkBlock(m.fork)
	return forkBlock.Cursor
}

// choose draws a peer to ask. It goes by stake, so that many small seats or guests
// gain nothing, and each failure to answer leaves a peer a sixteenth of its chance.
func (m *Machine) choose(candidates []*peer) (chosen *peer) {
	shares, guests := make([]float64, len(candidates)), 0.0
	for i, p := range candidates {
		shares[i] = m.share(p)
		if shares[i] == 0 {
			guests++
		}
	}
	var total float64
	for i, p := range candidates {
		if shares[i] == 0 {
			shares[i] = guestShare / guests
		}
		weight := math.Ldexp(shares[i], -4*min(p.failures, 16))
		if total += weight; math.Ldexp(float64(m.cfg.Peers.Draw()>>11), -53) < weight/total {
			chosen = p
		}
	}
	return chosen
}

// chooseMany draws the peers to ask for a small thing after so many tries. They grow so fast that
// the one honest peer among any number of liars is reached well within the carry's waits.
func (m *Machine) chooseMany(candidates []*peer, tries int) (chosen []*peer) {
	count := table.Widened(tries)
	if count >= len(candidates) {
		return candidates
	}
	for left := slices.Clone(candidates); len(chosen) < count; {
		p := m.choose(left)
		chosen, left = append(chosen, p), slices.DeleteFunc(left, func(other *peer) bool { return other == p })
	}
	return chosen
}
