package sim

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A trickOfLiars adds to what the liars of a script do.
type trickOfLiars func(*puppets)

// junkAhead has the liars that were asked for a batch save their answers. Whenever an honest answer is
// about to arrive, one of them gets a wrong body in just before it. No honest message is lost or slowed.
func junkAhead(z *puppets) {
	type question struct {
		by    *node
		batch chain.Hash
	}
	w, owing := z.w, map[question][]*node{}
	w.drop(func(from, to *node, m *wire.Message) bool {
		if want := m.Want; want != nil && to.byzantine && (want.Kind == wire.WantBatch || want.Kind == wire.WantOrphan) {
			q := question{from, want.ID}
			owing[q] = append([]*node{to}, owing[q]...)
		}
		if m.Batch == nil || m.Proposal != nil || from.byzantine || to.byzantine {
			return false
		}
		q := question{to, m.Batch.Header.ID()}
		if len(owing[q]) == 0 || !to.running() {
			return false
		}
		liar, receiver := owing[q][0], to.process
		owing[q] = owing[q][1:]
		junk := &wire.Message{Batch: &chain.Batch{Header: m.Batch.Header, Body: z.as(liar).flip(m.Batch.Body)}}
		receiver.later(w.delay(), func() {
			receiver.receive(liar.id, junk)
			receiver.receive(from.id, m)
		})
		return true
	})
}

func TestWrongBodiesDoNotCrowdOutTheOnlyHolder(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	t.Run("in the carry", func(t *testing.T) { hideOrphans(t, 24, 400, true, nil, junkAhead) })
	t.Run("in the fallback", func(t *testing.T) { raceARespend(t, junkAhead) })
}
