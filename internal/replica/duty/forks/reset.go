package forks

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/duty/publish"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/network"
)

// relayedTail is enough of the log for a peer that was in step to switch without asking.
const relayedTail = 4

// reset leaves the old fork. It touches no account and no batch: the discarded
// blocks' batches stay on disk, and the head state stays at their tip, ready for the carry.
func (s *Switch) reset() {
	old, cut := s.Fork(), s.Anchor.Base(s.Fork()+1)
	s.enterFork()
	s.requireOnChain(cut)
	s.Log.Warn("reset: the anchor requires a new fork", "old_fork", old, "fork", s.Fork(),
		"checkpoint", cut.Height, "blocks_discarded", max(s.Chain.Head().Height, cut.Height)-cut.Height)
	s.Resets++

	for _, cert := range []*chain.Certificate{s.Chain.HeadCert(), s.Height.Evidence.Valid()} {
		if cert != nil && s.Orphans.View.Abandoned(cert.Header) {
			s.Orphans.Keep(cert)
		}
	}
	if s.Orphans.View.Abandoned(s.Chain.Published()) {
		s.keepPublishedOrphan()
		s.Chain.Unpublish(cut)
	}
	s.Chain.Discard(s.Orphans.View.Abandoned)
	s.Publish.Hold(publish.Reset{Old: old, Fork: s.Fork(), Cut: cut})
	s.jumpTo(s.Anchor.Checkpoint())

	if s.Carrying() {
		s.Signing.OnceConfirmed(s.announceReset)
	}
}

func (s *Switch) enterFork() {
	s.SetFork(s.Anchor.Fork())
	s.Prove.EnterFork()
	s.Orphans.EnterFork()
	s.Admit.EnterFork()
}

// keepPublishedOrphan matters when the ledger trails the head. If the head's
// batches can't be had, the ones that this node gave receipts for can still be carried.
func (s *Switch) keepPublishedOrphan() {
	if s.Chain.Published() == s.Chain.Head() {
		return
	}
	read, _ := s.BlockLog.Commits(s.Chain.Published().Height, 1)
	var certs []chain.Certificate
	s.Jobs.Run(jobs.Durable, "read an orphan's certificate", func() (err error) {
		certs, err = read()
		return err
	}, func() {
		for i := range certs {
			s.Orphans.Keep(&certs[i])
		}
	})
}

// announceReset sends the first report, behind the entries that make a peer switch too.
func (s *Switch) announceReset() {
	news, report := wire.News{}, s.Orphans.Own.Report(s.Start.LostData(), false)
	// In a large set only the first to switch send the entries, since each copy reaches everyone.
	told := s.Net.Gatherer.InUse() && slices.ContainsFunc(s.Net.Connected(), func(p *network.Peer) bool { return p.Status.Fork == s.Fork() })
	if s.Relays && !told {
		news.Entries = s.Anchor.Entries(max(s.Anchor.Len(), relayedTail)-relayedTail, relayedTail)
	}
	s.Heart.Broadcast(news, report)
	s.Orphans.SendWholeReports()
}
