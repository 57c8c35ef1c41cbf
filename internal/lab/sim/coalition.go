package sim

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/coalition"
	"harbor.example/kestrel/internal/peer/wire"
)

// A stage carries out a coalition's moves in the simulator. It implements coalition.World and coalition.Fate.
type stage struct {
	*coalition.Coalition
	w *world
	// routed is set while a message that the coalition delayed goes on its way.
	routed bool
}

// withCoalition turns a plan's Byzantine validators into a coalition, as large as the set allows.
func withCoalition(p plan) plan {
	d := newDice(p.seed, 2)
	p.coalition = true
	if p.validators < 4 {
		p.maxValidators, p.validators = p.maxValidators+4-p.validators, 4
	}
	p.byzantine = pick(d, p.validators, p.validators, d.between(1, (p.validators-1)/3))
	p.recruits = pick(d, 0, 0, 0, 0, 0, 0, 3, 8)
	p.spares, p.maxValidators = p.spares+p.recruits, p.maxValidators+p.recruits
	// Its moves need a chain that is moving, so random faults are fewer. Its members keep only the tricks that add to them.
	p.faults = someOf(d, p.faults, pick(d, 0, 0.3, 1))
	p.tricks = slices.DeleteFunc(someOf(d, p.tricks, pick(d, 0, 0, 0.5)), func(trick string) bool {
		return trick == twins || trick == stall || trick == voteForAll
	})
	p.manyLostDisks = d.chance(0.5)
	// With no interval, one large validator would make thousands of blocks in that time.
	p.healedFor, p.blockInterval = 30*time.Second, max(p.blockInterval, chain.DefaultBlockInterval)
	return p
}

func (w *world) formCoalition() *stage {
	s := &stage{w: w}
	s.Coalition = coalition.New(s, w.chainID, newDice(w.plan.seed, 3).Rand)
	for _, n := range w.nodesWhere(func(n *node) bool { return n.byzantine }) {
		s.Enlist(n.key)
	}
	w.drop(s.intercept)
	return s
}

// intercept has the coalition route each message between honest nodes.
func (s *stage) intercept(from, to *node, m *wire.Message) (lost bool) {
	if s.routed {
		return false
	}
	if from.byzantine || to.byzantine {
		return false
	}
	delay, lost := s.Route(from.id, to.id, m)
	if delay > 0 {
		s.holdUp(from, to, m, delay)
	}
	return lost || delay > 0
}

// holdUp sends a message later, without routing it again.
func (s *stage) holdUp(from, to *node, m *wire.Message, delay time.Duration) {
	sender := from.process
	s.w.after(delay, func() {
		s.routed = true
		s.w.transmit(sender, to, m)
		s.routed = false
	})
}

func (s *stage) delivered(from chain.Key, to *process, m *wire.Message) {
	if to.byzantine && !s.w.isByzantine(from) {
		s.Overhear(to.id, from, m)
	}
}

func (s *stage) Now() chain.Time                    { return s.w.now }
func (s *stage) After(d time.Duration, move func()) { s.w.after(d, move) }
func (s *stage) Played(tactic string)               { s.w.counts["coalition: "+tactic]++ }

func (s *stage) Send(from, to chain.Key, m *wire.Message) {
	p := s.w.byKey[from][0].process
	if p == nil {
		return
	}
	s.w.model.sent(p.node, m)
	for _, n := range s.w.byKey[to] {
		s.w.adversary.playTrick(p, n, m)
	}
}

func (s *stage) Contest(fork chain.Fork, height chain.Height) (coalition.Contest, bool) {
	w := s.w
	parent, decided := w.model.decided[slot{fork, height - 1}]
	if !decided || w.anchor.authority == nil {
		return coalition.Contest{}, false
	}
	set := w.members.sets[parent.Cursor]
	return coalition.Contest{Set: set, Rota: w.rotaAfter(parent), Idle: w.anchor.authority.Log().Child(parent, parent.Cursor)}, true
}

func (s *stage) Redraw(member chain.Key, idle chain.Header) (block chain.Header, next chain.Rota, ok bool) {
	w := s.w
	stake := w.members.stakeOf(member)
	if w.wallets.stopped || stake == 0 || !w.register(w.byKey[member][0].key, stake) || w.anchor.authority == nil {
		return block, nil, false
	}
	log := w.anchor.authority.Log()
	block = log.Child(w.model.decided[slot{idle.Fork, idle.Height - 1}], log.Registrations())
	return block, w.rotaAfter(block), true
}

// Batch mostly holds a payment, since only then is there data to withhold. It may be a respend.
func (s *stage) Batch(tip chain.BatchRef) *chain.Batch {
	f := forger{adversary: s.w.adversary}
	if !f.stock(tip.ID) {
		return nil
	}
	var payments []chain.Payment
	if !s.w.wallets.stopped && s.w.dice.chance(0.7) {
		payments = append(payments, s.w.respend(tip).Payment)
	}
	batch := f.batchOn(tip, payments)
	s.w.model.bodies[batch.Header.ID()] = batch
	return batch
}

// recruit registers small stakes, with keys ground to lead the heights after the coming fork block:
// each its own height, or all the first. The checkpoint stands still by then, so those heights are known.
func (s *stage) recruit() {
	w := s.w
	parent, spread := w.model.checkpoint(), w.dice.chance(0.5)
	if w.anchor.authority == nil {
		return
	}
	seed := w.anchor.authority.Log().Seed(w.model.fork(), parent.Cursor) // the coming fork's is unknown
	parent.Height++
	for _, n := range w.nodes[len(w.nodes)-w.plan.recruits:] {
		if !n.unborn || n.byzantine || isMember(n) {
			continue
		}
		set := w.members.latest()
		stake := set.Total() / 150
		key := s.GrindKey(w.newKey, set, stake, func(joined *chain.Set) chain.Rota { return joined.Draw(seed, parent.Height+1) })
		delete(w.byKey, n.id)
		n.key, n.id, n.byzantine, n.signer = key, key.Public(), true, nil
		w.byKey[n.id] = []*node{n}
		if w.register(key, stake) {
			n.start()
		}
		if spread {
			parent.Height++
		}
	}
}

// rotaAfter is the draw for the block after parent.
func (w *world) rotaAfter(parent chain.Header) chain.Rota {
	rota, _ := w.anchor.authority.Log().Turns(parent, parent.Height+1, func(height chain.Height) (chain.Header, bool) {
		block, decided := w.model.decided[slot{parent.Fork, height}]
		return block, decided
	})
	return rota
}
