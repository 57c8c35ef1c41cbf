package catchup

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
)

const snapshotPieces = 30

// puzzle is a snapshot whose first piece tells of the others.
type puzzle struct {
	block chain.Header
	held  map[uint64]bool
}

func (s puzzle) Block() chain.Header                 { return s.block }
func (s puzzle) Like() chain.BatchRef                { return s.block.Tip }
func (s puzzle) Done() bool                          { return len(s.held) == snapshotPieces }
func (s puzzle) Accept(p *store.SnapshotPiece) error { s.held[p.Index] = true; return nil }

func (s puzzle) Missing(int) (missing []uint64) {
	for i := range uint64(snapshotPieces) {
		if !s.held[i] && (i == 0 || s.held[0]) {
			missing = append(missing, i)
		}
	}
	return missing
}

// getsSnapshot reports whether all pieces come in time. The liars send none.
func getsSnapshot(j joiner, limit time.Duration) bool {
	const tick = 50 * time.Millisecond
	r := newRig(100, 1+j.sources+j.others)
	r.NewSnapshot = func(block chain.Header) Snapshot { return &puzzle{block, map[uint64]bool{}} }
	serves := map[chain.Key]bool{}
	for i := range j.sources {
		serves[r.net.Say(i+1, listsOnly(95)).Key] = i >= j.liars
	}
	var link sharedLink
	for range limit / tick {
		r.Clock.Set(r.Clock.Now().Add(tick))
		for _, p := range r.net.Connected() {
			if !j.deafened || !slices.ContainsFunc(link, func(a *answer) bool { return a.To == p.Key }) {
				r.net.Hear(p.Key, nil)
			}
		}
		if r.Step(r.goal).Install != nil {
			return true
		}
		for _, ask := range r.net.TakeAsks() {
			if ask.Want.Kind == wire.WantPiece && serves[ask.To] {
				link.send(ask, pieceBytes)
			}
		}
		for _, ask := range link.carry(r.Peers, j.megabits*125*int(tick.Milliseconds())) {
			piece := &store.SnapshotPiece{Height: 95, Index: ask.Want.Count}
			if snapshot := r.OnPiece(r.net.Get(ask.To), piece); snapshot != nil {
				r.PieceChecked(snapshot, piece.Index, snapshot.Accept(piece) == nil)
			}
		}
	}
	return false
}

func TestASlowLinkGetsASnapshotInTwiceTheTimeThatItNeeds(t *testing.T) {
	slow.Test(t)
	for _, j := range []joiner{{sources: 1, others: 5}, {sources: 4}, {sources: 30}, {sources: 12, liars: 4}} {
		for _, j.megabits = range []int{1, 2, 4, 8, 20} {
			if limit := 2 * snapshotPieces * pieceBytes * 8 * time.Microsecond / time.Duration(j.megabits); !getsSnapshot(j, limit) {
				t.Errorf("%d sources, %d of them liars, at %d Mbit/s: no snapshot in %s", j.sources, j.liars, j.megabits, limit)
			}
		}
	}
}

// A source's statuses wait behind its piece, so only the piece's frames show that it is there.
func TestAFullLinkDoesNotHideASnapshotsSources(t *testing.T) {
	if limit := 4 * time.Minute; !getsSnapshot(joiner{megabits: 1, sources: 4, deafened: true}, limit) {
		t.Errorf("no snapshot in %s, where the link needs about 3 minutes", limit)
	}
}
