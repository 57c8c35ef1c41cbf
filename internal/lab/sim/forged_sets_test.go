package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// Working out a set takes 2 ms with 5,000 stakes. A guest names another in each of its forged certificates, and the
// loop must work out none. The log keeps only the last few, so the one that was asked for first shows whether it has.
func TestForgedCertificatesMakeTheLoopWorkOutNoSet(t *testing.T) {
	t.Parallel()
	for name, message := range map[string]func([]chain.Certificate) *wire.Message{
		"commits": func(certs []chain.Certificate) *wire.Message {
			for i := range certs {
				certs[i].Header.Fork = 1
			}
			return &wire.Message{Commits: certs}
		},
		"a report": func(certs []chain.Certificate) *wire.Message {
			return &wire.Message{Report: &wire.Report{Fork: 1, Orphans: certs}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			once(t, 0, nil, func(w *world) {
				release := w.holdProofs()
				w.flood(80)
				w.awaitReset()
				release()
				w.commitBlocks(20)
				n, certs := w.nodes[0], make([]chain.Certificate, 16)
				for i := range certs {
					header := chain.Header{Height: 1 << 40, Cursor: uint64(i + 2), SetCursor: uint64(i + 2), Tip: chain.BatchRef{Seq: 1 << 40}}
					certs[i] = chain.Certificate{Header: header, Step: chain.Precommit, Signers: []uint16{0}, Signatures: make([]chain.Signature, 1)}
				}
				forged, log := message(certs), n.process.replica.Anchor()
				first := log.SetAt(1)
				asGuest(n, 0, nil)
				for range 20 {
					asGuest(n, 0, &wire.Message{Status: &wire.Status{Fork: 1, Height: 1 << 60}})
					asGuest(n, 0, forged)
					w.runFor(100 * time.Millisecond)
				}
				w.expect(log.SetAt(1) == first, "the loop worked out a set for each certificate")
			})
		})
	}
}
