package server

import (
	"net/http"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
)

// replacement returns the entry that was signed in place of the end of a reader's log, when the reader missed a
// roll call. It returns nil unless the reader can drop that end and keep all its blocks, and all its final ones final.
func (s *server) replacement(r *http.Request, h *remote.Holding, page *remote.HandBack) *anchor.Entry {
	log := s.latest.Load().log
	kept, parted := log.Lineage().Parting(page.Lineage)
	needs := page.Footing.Needs(footingFor(log, page))
	if page.Refill || page.Summary != nil || !parted || kept >= h.Len || kept < needs || log.Lineage().Parts(page.Lineage, kept) {
		return nil
	}
	if page.Newest != nil && page.Newest.Proof.Index >= kept {
		// Its notice was handed back, so it is the first block that this history went on to log.
		if proof, err := s.nextProof(r, log, kept, log.Len()); err != nil || proof == nil || *proof.Proof != s.checkpointOf(page) {
			return nil
		}
	}
	next, err := s.entries(r, log, kept, 1)
	if err != nil {
		return nil
	}
	return &next[0]
}

func footingFor(log *anchor.Log, page *remote.HandBack) chain.Hash {
	return log.Footing(page.Footing.Fork, page.Footing.Cursor).Hash
}

// isLatecomer reports that a reader's page answers the roll call, which its waiver must wait for. next is its replacement.
// One that has seen a start or a notice that this log lacks may hold the true history.
func (s *server) isLatecomer(h *remote.Holding, page *remote.HandBack, next *anchor.Entry) bool {
	return next != nil && !s.start.over && len(page.Lineage.Within(next.Index)) == len(page.Lineage) && h.Noted <= s.start.roll.Noted()
}

func (s *server) checkpointOf(page *remote.HandBack) chain.Header {
	if page.Newest == nil {
		return s.genesis.Header()
	}
	return *page.Newest.Proof.Proof
}

// passLostReset waits for a quorum, since an anchor that signs alone may be the one on a second history.
func (s *service) passLostReset(now chain.Time) error {
	lost := s.start.roll.LostReset()
	if lost == nil || s.start.alone {
		return nil
	}
	err := s.authority.Pass(now, lost)
	if s.start.roll.LostReset() == nil {
		s.log.Warn("posted a renewal: a node has shown a reset that a restore lost", "lost_fork", lost.Block.Fork, "fork", s.authority.Log().Fork())
	}
	return err
}
