package sim

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

// The adversary runs the Byzantine validators. Each is production code, so that
// it keeps up with the chain, behind a layer that rewrites what it sends and
// hears, and signs what it likes with its own key.
type adversary struct {
	w *world
	// uses has the plan's tricks.
	uses map[string]bool
	// rewrites are those of them that change an outgoing message.
	rewrites []string
	// forge builds batches for the adversary's own proposals.
	forge *store.Store
	// variants remembers the rival of each proposal, so that enough peers get the same one.
	variants map[chain.Signature]*wire.Message
	shards   map[*wire.Proposal][]shard.Shard
	endorsed map[endorsement]bool
	// certificates are all that it has overheard, from any fork.
	certificates []chain.Certificate
	// stage is set if the Byzantine validators are a coalition.
	stage *stage
}

type endorsement struct {
	by *node
	chain.Ballot
}

// The tricks that are not rewrites.
const (
	twins          = "twins"
	voteForAll     = "vote for every proposal"
	extendOldFork  = "extend the old fork"
	stall          = "stall"
	submitBadProof = "submit bad proofs"
)

// corruptValidators turns as many nodes Byzantine as the plan asks and the budget allows.
func (w *world) corruptValidators() *adversary {
	a := &adversary{
		w: w, uses: map[string]bool{}, endorsed: map[endorsement]bool{},
		variants: map[chain.Signature]*wire.Message{}, shards: map[*wire.Proposal][]shard.Shard{},
	}
	for _, name := range w.plan.tricks {
		if a.uses[name] = true; rewrites[name] != nil {
			a.rewrites = append(a.rewrites, name)
		}
	}
	wanted := w.plan.byzantine
	for _, n := range shuffled(w.dice, w.nodes[:w.plan.validators]) {
		if wanted == 0 || !w.affords(&n.byzantine) {
			continue
		}
		wanted--
		n.byzantine = true
		w.note("Byzantine validator", n)
		if a.uses[twins] {
			a.addTwin(n)
		}
	}
	if w.plan.coalition {
		a.stage = w.formCoalition()
	}
	return a
}

func (w *world) isByzantine(key chain.Key) bool {
	nodes := w.byKey[key]
	return len(nodes) > 0 && nodes[0].byzantine
}

func (a *adversary) played(trick string) { a.w.counts["trick: "+trick]++ }

// addTwin runs a second node with n's key. Each peer hears only one of the two
// at a time, so both act honestly and yet they equivocate.
func (a *adversary) addTwin(n *node) {
	w := a.w
	a.played(twins)
	twin := w.addNode(n.key)
	twin.byzantine = true
	salt := w.dice.Uint64()
	w.drop(func(from, to *node, _ *wire.Message) bool {
		if from != n && from != twin {
			return false
		}
		hearsTwin := (salt>>((uint64(to.index)+uint64(w.now/4000))%64))&1 == 1
		return hearsTwin != (from == twin)
	})
}

// observe shows a coalition each message that an honest node sends.
func (a *adversary) observe(p *process, m *wire.Message) {
	if a.stage != nil && p.honest() {
		a.stage.Observe(p.id, m)
	}
}

// rewrite sends one peer its own version of a message.
func (a *adversary) rewrite(p *process, to *node, m *wire.Message) {
	if a.stage != nil && to.honest() {
		a.stage.Censor(p.id, to.id, m)
	} else {
		a.playTrick(p, to, m)
	}
}

func (a *adversary) playTrick(p *process, to *node, m *wire.Message) {
	if a.uses[stall] {
		// It looks alive, never votes, and proposes a batch that it never hands over.
		a.played(stall)
		m = &wire.Message{Status: m.Status, Proposal: m.Proposal}
	} else if len(a.rewrites) > 0 && (m.Proposal != nil || a.w.dice.chance(0.5)) {
		// The first trick that fits the message is played.
		first := a.w.dice.IntN(len(a.rewrites))
		for i := range min(len(a.rewrites), 3) {
			name, forged := a.rewrites[(first+i)%len(a.rewrites)], *m
			if rewrites[name](forger{a, p}, &forged) {
				a.played(name)
				m = &forged
				break
			}
		}
	}
	a.w.transmit(p, to, m)
}

// overhear lets the adversary act on a message, and returns what its node gets to see.
func (a *adversary) overhear(p *process, m *wire.Message) *wire.Message {
	if a.uses[voteForAll] && m.Proposal != nil {
		a.endorse(p, m.Proposal.Header, m.Proposal.Round)
	}
	a.certificates = append(a.certificates, m.Commits...)
	if a.ignoresDeadline(p) && m.Entries != nil {
		blind := *m
		blind.Entries = nil
		return &blind
	}
	return m
}

// ignoresDeadline keeps the anchor's log from a node for an epoch after each reset.
func (a *adversary) ignoresDeadline(p *process) bool {
	m := a.w.model
	return p.byzantine && a.uses[extendOldFork] && m.fork() > 0 && a.w.now.Sub(m.current().opened) < a.w.plan.epoch
}

// onReset has each Byzantine validator sign the fork block, whatever its node goes on to sign for the old fork.
func (a *adversary) onReset(forkBlock chain.Header) {
	for _, n := range a.w.nodes {
		if a.uses[extendOldFork] && n.byzantine && n.running() {
			a.played(extendOldFork)
			a.endorse(n.process, forkBlock, 0)
		}
	}
}

// endorse prevotes and precommits a block at once, to most peers.
func (a *adversary) endorse(p *process, block chain.Header, round chain.Round) {
	ballot := chain.Ballot{Position: chain.Position{Fork: block.Fork, Height: block.Height, Round: round}, Value: block.Hash()}
	if a.endorsed[endorsement{p.node, ballot}] {
		return
	}
	a.endorsed[endorsement{p.node, ballot}] = true
	a.played(voteForAll)
	for _, ballot.Step = range []chain.Step{chain.Prevote, chain.Precommit} {
		m := &wire.Message{Votes: []chain.Vote{forger{a, p}.sign(ballot)}}
		for _, peer := range a.w.nodes {
			if a.w.dice.chance(0.7) {
				a.w.transmit(p, peer, m)
			}
		}
	}
}

// sawProof may follow an honest proof with a late, cut, spliced or under-signed one.
func (a *adversary) sawProof(run []chain.Certificate) {
	w := a.w
	if !a.uses[submitBadProof] || len(run) == 0 || !w.dice.chance(0.5) {
		return
	}
	a.certificates = append(a.certificates, run[len(run)-1])
	run = slices.Clone(run)
	last := &run[len(run)-1]
	switch w.dice.IntN(5) {
	case 0:
		run = run[:w.dice.between(1, len(run))]
	case 1:
		run = append(run, pick(w.dice, a.certificates...))
	case 2:
		last.Signers, last.Signatures = last.Signers[1:], last.Signatures[1:]
	case 3:
		last.Header.Cursor = uint64(len(w.model.postedIn))
	}
	w.after(w.dice.span(0, 2*w.plan.epoch+time.Second), func() {
		a.played(submitBadProof)
		_ = w.prove(run) // the model judges what the anchor accepts
	})
}
