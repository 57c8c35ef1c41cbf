package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/spread"
)

// A heavyTurn is a hostile proposer's, with a full batch that nobody has seen.
type heavyTurn struct {
	*puppets
	leader   *node
	proposal *wire.Proposal
	batch    *chain.Batch
	payments []chain.Payment
}

// A full batch takes these nodes 7.9 s to check.
func slowCores(p *plan) {
	p.maxBatch, p.signatureTime, p.rich, p.snapshotEvery, p.paymentGap = 1<<19, 15*time.Microsecond, true, 1024, 100*time.Millisecond
	p.extraWallets = 1
}

// awaitHeavyTurn returns just after the commit before that turn.
func (w *world) awaitHeavyTurn(alter func([]chain.Payment)) *heavyTurn {
	w.commitBlocks(2)
	height := w.model.head().Height + 2
	z := w.takeOver([]*node{w.nodeOf(w.rota(0, height)[0])}, func() bool { return w.model.head().Height+1 == height })
	w.commitBlocks(1)
	parent := w.model.head()
	h := &heavyTurn{puppets: z, leader: z.nodes[0], proposal: &wire.Proposal{Header: w.anchor.authority.Log().Child(parent, parent.Cursor)}}
	const sender = payingWallets // no honest client uses it
	for nonce := range uint64(w.plan.maxBatch) {
		h.payments = append(h.payments, w.smallPayment(sender, nonce).Payment)
	}
	alter(h.payments)
	built := z.as(h.leader).freshBatch(h.proposal, h.payments)
	w.expect(built.Len() == len(h.payments), "the batch holds only %d", built.Len())
	h.batch = &chain.Batch{Header: built.Header, Body: built.Body}
	h.proposal.Header.Tip, h.proposal.Batch = h.batch.Header.Ref(), &h.batch.Header
	return h
}

func (h *heavyTurn) sendAll(m *wire.Message) {
	each(h.w.nodesWhere((*node).honest), func(n *node) { h.send(h.leader, n, m) })
}

func (h *heavyTurn) packed(payments []chain.Payment) []byte {
	packed, _ := h.leader.process.store.Pack(nil, payments, 0)
	return packed
}

func (h *heavyTurn) sendWhole() {
	h.sendAll(&wire.Message{Proposal: h.signed(h.leader, h.proposal), Batch: h.batch})
}

func (h *heavyTurn) sendSpelled() { h.sendPart(&pack.Step{Spelled: h.packed(h.payments)}) }

// sendRuns spreads half of the payments as the proposer's own runs, which its allowance has room for.
func (h *heavyTurn) sendRuns() (picks []pack.Pick) {
	for some := range slices.Chunk(h.payments[:len(h.payments)/2], spread.MaxRun/4) {
		run := h.packed(some)
		picks = append(picks, pack.Pick{Run: pack.Name(run)})
		h.sendAll(&wire.Message{Run: run})
	}
	return picks
}

func (h *heavyTurn) sendPart(step *pack.Step) {
	step.Parent, step.Time, step.Last = h.batch.Header.ParentRef(), h.batch.Header.Time, true
	layout, shards := shard.Split(step.Encode(), 1)
	part := &wire.Part{Streamer: h.leader.id, Height: h.proposal.Header.Height, Shards: layout}
	part.Signature = h.leader.key.Sign(part.Claim(h.w.chainID).Digest)
	h.sendAll(&wire.Message{Part: part, Shard: &shards[0]})
	h.proposal.Parts = []shard.Layout{layout}
	h.sendAll(&wire.Message{Proposal: h.signed(h.leader, h.proposal)})
}

// The batch's fault shows only once all of it is checked. Honest payments wait meanwhile, enough of them that the next proposer's batch needs the voters' cores too.
func TestABatchOfUnseenPaymentsCostsOneHostileTurn(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	for name, send := range map[string]func(*heavyTurn){
		"whole":      (*heavyTurn).sendWhole,
		"spelled":    (*heavyTurn).sendSpelled,
		"in runs":    func(h *heavyTurn) { h.sendPart(&pack.Step{Picks: h.sendRuns()}) },
		"runs alone": func(h *heavyTurn) { h.sendRuns() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			once(t, 0, slowCores, func(w *world) {
				h := w.awaitHeavyTurn(func([]chain.Payment) {})
				h.batch.Header.LedgerRoot[0]++
				h.proposal.Header.Tip = h.batch.Header.Ref()
				h.payments = h.payments[1:] // behind a gap, no honest proposer can use them
				w.wallets.stopped = true
				w.runFor(500 * time.Millisecond)
				send(h)
				w.runFor(400 * time.Millisecond)
				due, last := w.now, w.payThrough(w.nodesWhere((*node).honest)[0], 2, 2000)
				w.runUntil(time.Minute, func() bool { return w.roundReached(h.proposal.Header.Height) > 0 })
				turn := w.now.Sub(due)
				w.runUntil(time.Minute, func() bool { return w.hasCommitted(last) })
				took := w.now.Sub(due)
				t.Logf("the turn took %s, and the honest payments committed after %s", turn, took)
				w.expect(turn <= hostileTurnLimit, "the turn took %s", turn)
				w.expect(took <= turn+w.plan.blockInterval, "honest payments waited %s", took)
			})
		})
	}
}

// payThrough gives a node a sender's next payments, and returns the last.
func (w *world) payThrough(n *node, sender, count int) (last *payment) {
	next, _ := n.process.store.HeadNonce(w.wallets.keys[sender].Public())
	for i := range uint64(count) {
		last = w.smallPayment(sender, next+i)
		n.process.submit(last)
	}
	return last
}

func (w *world) hasCommitted(p *payment) bool {
	return w.model.batch(w.model.head().Tip.ID).accounts[p.From].Nonce > p.Nonce
}

func (w *world) smallPayment(sender int, nonce uint64) *payment {
	return w.signPayment(sender, chain.Payment{To: w.genesis.FeeAccount, Amount: 1, Nonce: nonce, Expires: w.now.Add(longLife).Seconds()})
}

// The voters get no cores until 3 s into the round, as when many nodes share a machine.
func TestVotersThatAreShortOfCoresStillWaitForAnHonestBatch(t *testing.T) {
	t.Parallel()
	shape := func(p *plan) { slowCores(p); p.signatureTime = 100 * time.Microsecond }
	once(t, 0, shape, func(w *world) {
		w.commitBlocks(2)
		w.wallets.stopped = true
		w.commitBlocks(2)
		height := w.model.head().Height + 1
		leader := w.nodeOf(w.rota(0, height)[0])
		each(w.nodes, func(n *node) {
			if n != leader {
				n.process.cores.busyUntil = w.now.Add(4 * time.Second)
			}
		})
		last := w.payThrough(leader, payingWallets, 4000)
		w.commitBlocks(1)
		w.expect(w.hasCommitted(last) && w.roundReached(height) == 0, "the honest proposer lost its round")
	})
}

func TestABatchOfSeveralLotsCommitsOnlyIfTheLastIsSoundToo(t *testing.T) {
	t.Parallel()
	for name, send := range map[string]func(*heavyTurn){"whole": (*heavyTurn).sendWhole, "spelled": (*heavyTurn).sendSpelled} {
		for _, forged := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, forged %t", name, forged), func(t *testing.T) {
				once(t, 0, func(p *plan) { slowCores(p); p.maxBatch = 2*spread.Lot + 1 }, func(w *world) {
					h := w.awaitHeavyTurn(func(payments []chain.Payment) {
						if forged {
							payments[len(payments)-1].Signature[0]++
						}
					})
					w.model.bodies[h.batch.Header.ID()] = h.batch
					send(h)
					w.commitBlocks(1)
					w.expect((w.model.head() == h.proposal.Header) != forged, "the wrong block committed")
				})
			})
		}
	}
}
