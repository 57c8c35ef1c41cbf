package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// hidePrevoteQuorum fails one round unseen by a node, and returns the prevote quorum that a liar could have put together.
func (w *world) hidePrevoteQuorum(from *node) chain.Certificate {
	w.awaitTurn(func(t turn) bool { return t.proposer != from })
	cert, votes := chain.Certificate{Step: chain.Prevote}, map[chain.Key]chain.Vote{}
	height := w.model.head().Height + 1
	others := w.nodesWhere(func(n *node) bool { return n != from && n.running() })
	heal := w.drop(func(sender, to *node, m *wire.Message) bool {
		for _, vote := range m.Votes {
			if vote.Height == height && vote.Round == 0 && vote.Step == chain.Prevote && !vote.Value.IsZero() {
				votes[sender.id], cert.Header = vote, w.model.headers[vote.Value]
				return to != others[(slices.Index(others, sender)+1)%len(others)] // each then has two of the three
			}
		}
		return to == from || m.Envelope != nil
	})
	w.within(commitLimit, "a prevote quorum", func() bool { return len(votes) == 3 })
	w.within(commitLimit, "a later round commits", func() bool { return w.model.head().Height == height })
	heal()
	for i, v := range w.members.sets[cert.Header.SetCursor].Members() {
		if vote, voted := votes[v.Key]; voted {
			cert.Signers, cert.Signatures = append(cert.Signers, uint16(i)), append(cert.Signatures, vote.Signature)
		}
	}
	return cert
}

// As in TestHiddenLastBlocksRevokeNoEarlierReceipt, a liar reports last blocks that nobody serves, and an honest holder of the earlier
// ones is heard 2 s later. Either a second reset has come, or the liar adds an early batch that was only prevoted, and serves at most its header.
func TestHiddenBlocksRevokeNoReceiptWithARivalOrASecondReset(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for _, c := range []struct {
		hidden                  chain.Height
		rival, header, twoForks bool
		runs                    int
	}{
		{hidden: 3, runs: 1}, {hidden: 3, rival: true, header: true, runs: 1}, {hidden: 6, rival: true, runs: 12},
		{hidden: 3, twoForks: true, runs: 1}, {hidden: 12, twoForks: true, runs: 1},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			runs := 0
			onceSuited(t, func(p *plan) { p.spares, p.lateSpares, p.snapshotEvery = 4, 4, 1024 }, func(w *world) bool {
				liar, holder, joiners := w.nodes[0], w.nodes[1], w.nodes[4:]
				w.commitBlocks(3)
				release := w.holdProofs()
				w.commitBlocks(2)
				rival := w.hidePrevoteQuorum(holder)
				if w.model.batch(rival.Header.Tip.ID).header.Count == 0 {
					return false // it has no body to hide
				}
				w.commitBlocks(9)
				holder.kill()
				held := w.model.forks[0].blocks[w.model.head().Height-3]
				w.expect(!w.model.batch(held.Tip.ID).extends(w.model.batch(rival.Header.Tip.ID)), "the rival was committed")
				w.commitBlocks(9)
				each(joiners, func(n *node) { w.post(n.key, 5*usualStake) })
				each(w.nodes[:4], func(n *node) { w.post(n.key, 0) })
				w.awaitReset()
				var certs []chain.Certificate
				for back := range c.hidden {
					read, _ := liar.process.replica.Report.Certificate(statusOf(liar).HeadHeight - back)
					cert, err := read()
					w.must(err)
					certs = append(certs, *cert)
				}
				if c.rival {
					certs = append(certs, rival)
				}
				each(w.nodes[2:4], (*node).kill)
				if c.twoForks {
					w.post(joiners[0].key, 6*usualStake)
					w.awaitReset()
				}
				fork := w.model.fork()
				z := w.takeOver([]*node{liar}, func() bool { return false })
				w.drop(func(from, to *node, m *wire.Message) bool {
					if from == liar && !z.allowed[m] && m.Status != nil {
						z.send(liar, to, &wire.Message{Status: &wire.Status{Fork: fork, Oldest: 1, Held: certs[0].Header.Tip.Seq}, Report: &wire.Report{Fork: fork, Orphans: certs}})
					}
					if want := m.Want; c.header && want != nil && want.Kind == wire.WantBatchHeaders && want.ID == rival.Header.Tip.ID {
						var headers []chain.BatchHeader
						for b := w.model.batch(want.ID); b.header.Seq > 0; b = b.parent {
							headers = append(headers, b.header)
						}
						z.send(liar, from, &wire.Message{BatchHeaders: headers})
					}
					return from == liar && !z.allowed[m]
				})
				release()
				w.plan.latency = 150 * time.Millisecond
				each(joiners, (*node).start)
				w.runFor(2 * time.Second)
				holder.start()
				w.within(time.Minute, "a fresh batch", func() bool { return w.model.head().Fork == fork && !w.model.head().Carrying })
				w.expect(held.Tip.Seq > rival.Header.Tip.Seq, "the holder has no orphan above the rival")
				w.expect(!held.revoked, "the receipts of %s were revoked", describeBlock(held.Header))
				runs++
				return runs == c.runs
			})
		})
	}
}

// An honest validator has missed the last 40 blocks, and a liar with 30% joins it in vouching for its tip. The holder of the rest
// is heard 2 s later, and serves them faster than they were made. The liar votes for any fresh batch. In the control it vouches for nothing.
func TestALoanBelowTheTargetRevokesNoReceipt(t *testing.T) {
	t.Parallel()
	for _, vouches := range []bool{false, true} {
		t.Run(fmt.Sprint("vouches=", vouches), func(t *testing.T) {
			once(t, 0, func(p *plan) { p.spares, p.lateSpares, p.snapshotEvery = 2, 2, 1024 }, func(w *world) {
				c := &coldThird{world: w, warm: w.nodes[:4], joiners: w.nodes[4:]}
				liar, laggard, holder := w.nodes[0], w.nodes[1], w.nodes[2]
				w.commitBlocks(12)
				release := w.holdProofs()
				w.commitBlocks(50)
				w.runFor(300 * time.Millisecond)
				laggard.kill()
				lent := w.model.head().Tip
				w.commitBlocks(40)
				for _, change := range [][2]int{{4, 32}, {5, 31}, {0, 30}, {1, 5}, {2, 2}, {3, 0}} {
					w.expect(w.post(w.nodes[change[0]].key, chain.Stake(change[1])*usualStake), "the anchor refused a stake")
				}
				w.awaitReset()
				each(w.nodes[2:4], (*node).kill)
				release()
				z := w.takeOver([]*node{liar}, func() bool { return false })
				began, base := w.now, w.model.checkpoint().Tip.Seq
				w.drop(func(from, to *node, m *wire.Message) bool {
					if b := m.Batch; b != nil && from != liar && b.Header.Time < began && b.Header.Seq > base {
						place := b.Header.Seq - base
						if b.Header.Seq > lent.Seq {
							place = b.Header.Seq - lent.Seq
						}
						if due := began.Add(time.Duration(place) * 600 * time.Millisecond); due > w.now {
							w.at(due, func() { w.transmit(from.process, to, m) })
							return true
						}
					}
					if p := m.Proposal; p != nil && to == liar && p.Header.Fork == 1 && !p.Header.Carrying {
						at, value := p.Vote().Position, p.Header.Hash()
						for _, at.Step = range []chain.Step{chain.Prevote, chain.Precommit} {
							z.vote(c.joiners, at, value)
						}
					}
					if from != liar || z.allowed[m] {
						return false
					}
					if m.Status != nil {
						status := *m.Status
						if status.Held, status.Voting, status.Vouches = 0, false, nil; vouches {
							status.Vouches = []chain.BatchRef{lent}
						}
						z.send(liar, to, &wire.Message{Status: &status})
					}
					return true
				})
				laggard.start()
				each(c.joiners, (*node).start)
				w.runFor(2 * time.Second)
				holder.start()
				w.runFor(5 * time.Second)
				w.expect(!slices.ContainsFunc(c.joiners, func(n *node) bool {
					loan, _ := n.process.store.Loan()
					return (loan.Ref() == lent) != vouches
				}), "the loans are not as planned")
				c.awaitFreshBatch(anchoringLimit)
				w.expectNoneRevoked()
			})
		})
	}
}
