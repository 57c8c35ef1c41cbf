package startup

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// requestEvery is the time between tries, since a request or the anchor's memory of it may be lost.
	requestEvery = time.Second
	// longHalt is how long a chain must stand before less than proof will do.
	longHalt = 15 * time.Second
	// beyondLuck is longer than 20 hostile turns in a row, which a third of the stake draws once in 3 billion.
	beyondLuck = 50 * time.Second
	// longestDrip leaves time for a renewal and its carry, within the 2 minutes in which blocks must anchor.
	longestDrip = 95 * time.Second
)

// requests decides when the node asks the anchor for a fork.
type requests struct {
	considered chain.Time
	// head has been the newest block since headAt.
	head   chain.Header
	headAt chain.Time
	// unsupplied is how long a quorum has been there with a batch lacking, from when stored last changed until counted.
	unsupplied time.Duration
	counted    chain.Time
	stored     uint64
	// scarce is how much of the whole wait has had View.FewHolders.
	scarce time.Duration
	// hopedAt is when the batch last could have come from someone.
	hopedAt chain.Time
}

func (m *Machine) stepRequests(v *View) {
	r := &m.requests
	if !v.Fresh || r.headAt == 0 || r.head != v.Head {
		r.head, r.headAt = v.Head, v.Now
	}
	m.countUnsupplied(v)
	unvouched := m.lacksWords(v)
	if unvouched && r.considered < r.headAt {
		r.considered = 0 // each block that is anchored ends the requests from before it
	}
	// Nodes with no seat ask too, since the anchor goes by the set that it requires, which may have left or be yet to come.
	missed := m.missesSitters(v) || unvouched
	if (!missed && !m.halted(v) && !m.stranded(v)) || !m.reached(v, r.considered.Add(requestEvery)) {
		return
	}
	r.considered = v.Now
	m.reached(v, v.Now.Add(requestEvery))
	if missed || m.stranded(v) || m.forkWouldHelp(v) {
		m.out.Needs = append(m.out.Needs, anchor.NeedFork)
	}
}

// countUnsupplied leaves out the time without a quorum, since the holders may be among the absent.
// It can't go by blocks alone: liars can keep those rare while some voters lack the ledger.
func (m *Machine) countUnsupplied(v *View) {
	r, lacks := &m.requests, v.Fresh && v.LacksBatch
	if !v.Unclaimed || r.unsupplied == 0 {
		r.hopedAt = v.Now
	}
	if passed := v.Now.Sub(r.counted); passed >= requestEvery || !lacks {
		r.counted = v.Now
		if lacks && (v.Now.Sub(r.headAt) <= m.lateBlock() || m.hearsAQuorum(v)) {
			r.unsupplied += min(passed, m.lateBlock())
			if v.FewHolders {
				r.scarce += min(passed, m.lateBlock())
			}
		}
	}
	if !lacks {
		r.scarce = 0
	}
	if !lacks || r.stored != v.Stored {
		r.unsupplied, r.stored, r.hopedAt = 0, v.Stored, v.Now
	}
}

func (m *Machine) hearsAQuorum(v *View) bool {
	own, member := v.Set.Index(m.cfg.Self)
	return member && v.Set.IsQuorum(v.Set.At(own).Stake+m.stakeSaying(v, func(*wire.Status) bool { return true }))
}

// halted does not count a fork block that is missing, since a node that sits out signs that too.
func (m *Machine) halted(v *View) bool {
	return v.Fresh && v.Head.Fork == v.Fork && m.reached(v, m.requests.headAt.Add(m.renewalWait()))
}

func (m *Machine) renewalWait() time.Duration {
	return max(min(m.cfg.Epoch(), longHalt), m.lateBlock())
}

// stranded reports that the batches which the chain has taken do not come, so that no block can be anchored.
// It sets no pace while some holder must be honest, since a renewal would then only bring the same loan again.
func (m *Machine) stranded(v *View) bool {
	r := &m.requests
	late := r.unsupplied > m.lateBlock()+beyondLuck || (v.FewHolders && r.scarce > longestDrip)
	return (late || v.Now.Sub(r.hopedAt) > m.renewalWait()) && v.Set.Has(m.cfg.Self)
}

// forkWouldHelp reports that this validator sits out, or that those who do would make up the quorum.
func (m *Machine) forkWouldHelp(v *View) bool {
	if member := v.Set.Has(m.cfg.Self); !member || m.AwaitsFork(v.Fork, v.Head.Height+1, v.Last.Position) {
		return member
	}
	sound, sittingOut := m.stakePresent(v, func(s *wire.Status) bool { return s.SitsOut })
	// Liars can seem sound and never vote, but only so long a halt shows that.
	tooFew := !v.Set.IsQuorum(sound) || v.Now.Sub(m.requests.headAt) > m.lateBlock()+beyondLuck
	return tooFew && sittingOut > 0 && v.Set.IsQuorum(sound+sittingOut)
}
