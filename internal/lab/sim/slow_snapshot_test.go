package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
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

func TestOpenADownloadThatOutlastsTenSnapshotsNeverEnds(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, joinSlowly(t, 4, 16))
}
