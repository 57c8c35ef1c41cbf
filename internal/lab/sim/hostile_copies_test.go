package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

// A quick liar brings a node a true proposal first, with one signature of its evidence spoiled. Were that copy kept,
// the node would lack the quorum that frees its lock, and would hand the spoiled copy to others.
func TestLiarCannotSpoilAProposalsEvidence(t *testing.T) {
	t.Parallel()
	once(t, 0, noWallets, func(w *world) {
		turn := w.awaitTurn(anyTurn)
		others := w.nodesWhere(func(n *node) bool { return n != turn.standIn })
		liar, victim := others[0], others[1]
		var spoiled, served *wire.Proposal
		w.drop(func(from, to *node, m *wire.Message) bool {
			switch p := m.Proposal; {
			case p == nil || p.Evidence == nil:
			case from == victim:
				served = p
			case to == victim && spoiled == nil:
				spoiled = new(*p)
				spoiled.Evidence = new(*p.Evidence)
				spoiled.Evidence.Signatures = slices.Clone(p.Evidence.Signatures)
				spoiled.Evidence.Signatures[0][0] ^= 1
				w.after(time.Millisecond, func() { victim.process.receive(liar.id, &wire.Message{Proposal: spoiled}) })
			}
			// All lock, and each hears that the others wish for round 1, but nothing commits.
			if !slices.ContainsFunc(m.Votes, func(v chain.Vote) bool { return v.Height == turn.height && v.Step == chain.Precommit }) {
				return false
			}
			wish := &wire.Message{Status: &wire.Status{Height: turn.height - 1, Held: w.model.head().Tip.Seq, Wish: 1, Voting: true}}
			w.after(5*w.plan.latency, func() { to.process.receive(from.id, wish) })
			return true
		})
		w.within(commitLimit, "the block is proposed again", func() bool { return spoiled != nil })
		w.runFor(2 * w.plan.latency)
		victim.process.receive(liar.id, &wire.Message{Want: &wire.Want{Kind: wire.WantRound, From: uint64(turn.height), Count: uint64(spoiled.Round)}})
		w.within(time.Second, "the node shows its copy", func() bool { return served != nil })
		w.expect(served.Evidence.Verify(w.chainID, w.members.latest(), w.verifier()) == nil, "it kept the spoiled copy")
	})
}

// These announcements are checked on the deciding loop, so each forgery holds up the node's votes.
func TestForgedAnnouncementsCostAPeerFewChecks(t *testing.T) {
	t.Parallel()
	const flood = 500
	var failed int
	once(t, 0, func(p *plan) { noWallets(p); p.spares, p.scheme.failed = 1, &failed }, func(w *world) {
		layout, shards := shard.Split([]byte{1}, 1)
		w.linkAsGuest(w.nodes[4], w.nodes[0])
		for _, liar := range w.nodes[3:] { // a validator and a guest
			for _, kind := range []string{"proposal", "proposal on another parent", "part", "bundle"} {
				w.runFor(time.Second)
				turn := w.awaitTurn(func(t turn) bool { return t.proposer.index > 0 })
				w.runFor(2 * w.plan.latency)
				m, head := &wire.Message{Shard: &shards[0]}, w.model.head()
				switch kind {
				case "part":
					m.Part = &wire.Part{Streamer: turn.proposer.id, Height: turn.height, Shards: layout}
				case "bundle":
					m.Bundle = &wire.Bundle{Origin: turn.proposer.id, Height: turn.height, Shards: layout}
				default:
					m.Proposal = &wire.Proposal{Header: w.anchor.authority.Log().Child(head, head.Cursor)}
					if kind != "proposal" {
						m.Proposal.Header.Parent[0] ^= 1
					}
				}
				failed = 0
				for range flood {
					w.nodes[0].process.receive(liar.id, m)
				}
				w.runFor(100 * time.Millisecond)
				w.expect(failed <= 1 && (failed == 1 || m.Proposal != nil && kind != "proposal"), "%d forgeries of a %s from %s cost %d checks", flood, kind, liar, failed)
			}
		}
	})
}
