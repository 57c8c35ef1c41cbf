package sim

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
)

// The liars are 43% of a set that the next reset discards. They lend a state whose pieces lead to its root, but which
// is no ledger. The joiners are most of the next set, so they must stay up.
func TestALentStateThatIsNoLedgerStopsNoJoiner(t *testing.T) {
	t.Parallel()
	for name, owners := range map[string]func(w *world) []chain.Key{
		"an address twice": func(w *world) []chain.Key { return []chain.Key{w.genesis.FeeAccount, w.genesis.FeeAccount} },
		"no fee account":   func(*world) []chain.Key { return []chain.Key{{1}, {2}} },
	} {
		t.Run(name, func(t *testing.T) {
			onceSuited(t, slowToReplay, func(w *world) bool {
				c := w.coldThirdAfter(10, usualStake)
				w.runFor(time.Second)
				release := w.holdProofs()
				each(c.joiners, func(n *node) { w.register(n.key, 5*usualStake) })
				addresses, tip, served := owners(w), w.model.forks[0].head.Tip, 0
				var run []byte
				for _, address := range addresses {
					run = chain.AppendAccount(append(run, address[:]...), chain.Account{})
				}
				root := chain.LedgerRoot(chain.HashLeaf(chain.HashAddresses(addresses), make([]chain.Account, 2)), 2)
				c.vouchForRoot(root, func(uint64) (*store.SnapshotPiece, error) {
					served++
					return &store.SnapshotPiece{Total: 2, Accounts: run}, nil
				})
				each(c.joiners, (*node).start)
				w.awaitReset()
				release()
				w.within(anchoringLimit, "a fresh batch anchors", func() bool { return w.model.checkpoint().Fork == 2 && !w.model.checkpoint().Carrying })
				w.expect(w.model.batch(w.model.checkpoint().Tip.ID).extends(w.model.batch(tip.ID)), "the true orphans were not carried")
				return served > 0
			})
		})
	}
}

// The old set shows half of the new set, which still follows it, a block whose tip has the wrong number.
// It then reports that batch under its true number, and the other half carries it.
func TestAMisnumberedTipHarmsNoFollower(t *testing.T) {
	t.Parallel()
	for name, misnumber := range map[string]func(o *oldSet) (shown, reported chain.BatchRef){
		"a batch that is yet to come": func(o *oldSet) (shown, reported chain.BatchRef) {
			reported = o.extend(2)
			return chain.BatchRef{ID: reported.ID, Seq: o.tip.Seq + 1}, reported
		},
		"a batch that is stored": func(o *oldSet) (shown, reported chain.BatchRef) {
			return chain.BatchRef{ID: o.tip.ID, Seq: o.tip.Seq + 1}, o.extend(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			shape := func(p *plan) { noWallets(p); p.spares, p.extraWallets, p.rich, p.snapshotEvery = 4, 1, true, 1024 }
			once(t, 0, shape, func(w *world) {
				w.sufferOldSet(t, func(o *oldSet) {
					w.must(w.proveThrough(o.nodes[0], o.base.Height)) // so that the false tip seems to follow the anchored one
					shown, reported := misnumber(o)
					o.report(reported)
					o.showCommit(o.certify(shown, 1), w.nodes[4:6])
				}, false)
			})
		})
	}
}

// showCommit has some nodes that still follow the old fork take a block for its next.
func (o *oldSet) showCommit(cert chain.Certificate, to []*node) {
	z := o.nodes[0]
	o.w.untilHealed(o.w.drop(func(from, asked *node, m *wire.Message) bool {
		if m.Want != nil && m.Want.Kind == wire.WantCommits && asked == z && slices.Contains(to, from) && o.w.model.fork() == 0 {
			o.send(z, from, &wire.Message{Commits: []chain.Certificate{cert}})
		}
		return len(m.Commits) > 0 && !slices.Contains(to, asked) && o.w.model.fork() == 0
	}))
	for range 8 {
		each(to, func(n *node) {
			o.send(z, n, &wire.Message{Status: &wire.Status{Height: cert.Header.Height, Held: cert.Header.Tip.Seq}})
		})
		o.w.runFor(300 * time.Millisecond)
	}
	o.w.expect(statusOf(to[0]).HeadHeight == cert.Header.Height, "the block was not taken")
}
