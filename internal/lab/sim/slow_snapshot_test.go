package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/peer/wire"
)

// joinSlowly starts a node on a link that carries a snapshot in the time that its peers take to make some more.
func joinSlowly(t *testing.T, validators, snapshots int) (stuck error) {
	const every = 8
	shape := func(p *plan) {
		p.validators, p.spares, p.lateSpares, p.snapshotEvery, p.extraWallets = validators, 1, 1, every, 1000
	}
	once(t, 0, shape, func(w *world) {
		w.commitBlocks(5 * every)
		joiner, source := w.nodes[validators], w.nodes[0].process.store
		pieces := 0
		for ; ; pieces++ {
			if _, err := source.Piece(uint64(source.Snapshots()[0]), uint64(pieces)); err != nil {
				break
			}
		}
		download, free := time.Duration(snapshots*every)*w.plan.blockInterval, w.now
		var due *wire.Message
		sent := map[[2]uint64]bool{}
		w.drop(func(from, to *node, m *wire.Message) bool {
			if m.Piece == nil || m == due {
				return false
			}
			if piece := [2]uint64{uint64(m.Piece.Height), m.Piece.Index}; !sent[piece] {
				sent[piece], free = true, max(free, w.now).Add(download/time.Duration(pieces))
				w.at(free, func() {
					due = m
					w.transmit(from.process, to, m)
					delete(sent, piece)
				})
			}
			return true
		})
		joiner.start()
		if !w.runUntil(3*download, func() bool { return joiner.process.answers() }) {
			stuck = fmt.Errorf("it is not ready after %s, though its link carries a snapshot in %s", 3*download, download)
		}
	})
	return stuck
}

func TestADownloadOutlastsSeveralSnapshots(t *testing.T) {
	t.Parallel()
	must.Pass(t, joinSlowly(t, 7, 6))
}

func TestADownloadOutlastsSixteenSnapshots(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	must.Pass(t, joinSlowly(t, 4, 16))
}

func TestADownloadResumesAfterACrash(t *testing.T) {
	t.Parallel()
	const pieces = 200
	shape := func(p *plan) { p.spares, p.lateSpares, p.snapshotEvery, p.extraWallets = 1, 1, 8, 16*pieces }
	for name, crash := range map[string]func(*node){"killed": (*node).kill, "power cut": (*node).cutPower} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, shape, func(w *world) {
				w.commitBlocks(20)
				joiner, source, sent := w.nodes[w.plan.validators], w.nodes[0].process.store, map[[2]uint64]bool{}
				heal := w.drop(func(_, _ *node, m *wire.Message) bool {
					if m.Piece != nil && len(sent) < pieces*3/4 {
						sent[[2]uint64{uint64(m.Piece.Height), m.Piece.Index}] = true
						return false
					}
					return m.Piece != nil || (m.Batch != nil && m.Proposal == nil)
				})
				joiner.start()
				w.within(10*time.Second, "most pieces are sent", func() bool { return len(sent) == pieces*3/4 })
				partial := joiner.process.store.PartialSnapshot()
				w.within(20*time.Second, "a newer snapshot", func() bool { return source.NewestSnapshot() > partial })
				w.runFor(time.Second)
				crash(joiner)
				clear(sent)
				joiner.start()
				w.within(10*time.Second, "it has a snapshot", func() bool { return len(joiner.process.store.Snapshots()) > 0 })
				w.expect(len(sent) < pieces/2, "it fetched %d pieces after the crash", len(sent))
				heal()
				crash(joiner)
				joiner.start()
				w.expect(joiner.process.store.Base().Height == partial, "it did not start from the file that it had filled")
				w.awaitLevel(joiner, 15*time.Second)
			})
		})
	}
}

func TestABorrowerFetchesTheCheckpointsStateAsEdits(t *testing.T) {
	t.Parallel()
	play(t, 1, func(p *plan) {
		slowToReplay(p)
		p.bareLast, p.extraWallets = p.spares, 3000
	}, func(w *world) {
		c := w.coldThirdAfter(10, usualStake)
		bytes := map[bool]int{}
		w.drop(func(_, _ *node, m *wire.Message) bool {
			if m.Piece != nil {
				bytes[m.Piece.Height == 0] += len(m.Piece.Accounts)
			}
			return false
		})
		each(c.joiners, (*node).start)
		c.awaitFreshBatch(coldThirdWait)
		each(c.joiners, func(n *node) { w.awaitLevel(n, 15*time.Second) })
		lent, anchored := bytes[true], bytes[false]
		w.expect(anchored > 0 && anchored < lent/4, "the loans took %d bytes, and the snapshots %d", lent, anchored)
	})
}
