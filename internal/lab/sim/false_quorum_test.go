package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// certifiedBy signs a certificate for every member of the new set, each with the key of the node that signer names, if any.
func (z *puppets) certifiedBy(cert chain.Certificate, signer func(member *node) *node) *chain.Certificate {
	for i, v := range z.w.members.sets[cert.Header.SetCursor].Members() {
		if n := signer(z.w.nodeOf(v.Key)); n != nil {
			cert.Signers = append(cert.Signers, uint16(i))
			cert.Signatures = append(cert.Signatures, n.key.Sign(cert.Ballot().Digest(z.w.chainID)))
		}
	}
	return &cert
}

// Two liars and three joiners without a ledger are a quorum of seven. The liars vote for a batch that nobody made,
// and show the joiners something like a prevote quorum for it. The control has the honest keys, and shows that one would do.
func TestAVoterWithoutTheLedgerTakesNoFalsePrevoteQuorum(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for _, kind := range []string{"too few", "forged", "of another block", "of another round", "control"} {
		for name, carrying := range map[string]bool{"carry": true, "fresh": false} {
			t.Run(kind+" "+name, func(t *testing.T) {
				once(t, 0, slowToReplay, func(w *world) { w.showFalseQuorums(kind, carrying) })
			})
		}
	}
}

func (w *world) showFalseQuorums(kind string, carrying bool) {
	c := w.coldThirdAfter(10, usualStake)
	liars, unmade, taken := c.warm[:2], map[chain.Hash]bool{}, false
	z := c.alter(liars, func(_ *node, m wire.Message) *wire.Message { return &m })
	w.drop(func(from, to *node, m *wire.Message) bool {
		if from.honest() && slices.ContainsFunc(m.Votes, func(v chain.Vote) bool { return unmade[v.Value] }) {
			taken = true
		}
		return slices.Contains(c.joiners, to) && (m.Batch != nil || m.Piece != nil)
	})
	each(c.joiners, (*node).start)
	w.within(commitLimit, "the fork block", func() bool { return w.model.head().Fork == 1 })
	signer := func(member *node) *node {
		switch {
		case kind == "control" && slices.Contains(c.joiners[:2], member):
			return nil // one that is shown a signature of its own which it never made sits out
		case member.byzantine || (kind != "too few" && kind != "forged"):
			return member
		case kind == "forged":
			return liars[0]
		}
		return nil
	}
	for shown := chain.Height(0); !taken && shown < c.model.forks[1].base.Height+12; w.runFor(20 * time.Millisecond) {
		head := w.model.head()
		if head.Height == shown {
			continue
		}
		shown = head.Height
		w.runFor(200 * time.Millisecond)
		idle := w.anchor.authority.Log().Child(head, head.Cursor)
		block := idle
		block.Tip, block.Carrying = chain.BatchRef{ID: chain.Hash{1}, Seq: head.Tip.Seq + 1}, carrying
		unmade[block.Hash()] = true
		w.model.sawHeader(block)
		signed := chain.Certificate{Header: block, Step: chain.Prevote}
		switch kind {
		case "of another block":
			signed.Header = idle
		case "of another round":
			signed.Round = 1
		}
		cert := z.certifiedBy(signed, signer)
		cert.Header, cert.Round = block, 0
		if kind == "control" { // this quorum is real, so the lock rule must know of it
			each(w.nodesWhere((*node).honest), func(n *node) { w.model.count(n, cert.Ballot()) })
		}
		each(liars, func(liar *node) { each(c.joiners, func(n *node) { z.send(liar, n, &wire.Message{Valid: cert}) }) })
		z.vote(c.joiners, cert.Position(), block.Hash())
	}
	w.expect(taken == (kind == "control"), "a joiner voted for the batch: %t", taken)
}
