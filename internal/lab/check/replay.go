package check

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/tx"
)

// beginReplay reads the entries that begin a replay's batch, and returns how many there are.
func (m *model) beginReplay(batch *load.Contents) int {
	head, start := batch.Payments[:min(chain.ReplayEntries, len(batch.Payments))], chain.Batch{}
	for i := range head {
		start.Body = chain.AppendEntry(start.Body, &head[i].Payment, chain.Failed)
	}
	m.charged = append(m.charged, make([]uint64, len(head))...)
	replay, err := chain.ReadReplay(start.Body)
	if err != nil || replay.Arrears.Last.Seq != m.books.seq {
		m.add(Ledger, "batch %s begins with entries that are not those of its replay", batch.ID)
		return len(head)
	}
	m.replay = replay
	m.chargeBy(replay.Fees)
	return len(head)
}

func (m *model) chargeBy(fees chain.Fees) {
	m.rules = m.rules.WithFees(fees)
	m.feeAccount, _ = m.open(fees.Account, false)
}

// feeSaid returns the fee in a transaction's entries if the batch is a replay's, and otherwise 0.
func (m *model) feeSaid(entries []chain.Payment) (fee uint64) {
	for i := 0; i < len(entries) && m.replay != nil; i++ {
		posting, _ := tx.ReadPosting(&entries[i])
		fee += posting.Fee
	}
	return fee
}

// checkReplay lets the last batch be a replay's only after a reset of the fork that it names, and on its protocol.
func (s *inspector) checkReplay(id chain.Hash, fork chain.Fork) {
	replay := s.model.replay
	if replay != nil && (replay.Arrears.Fork >= fork || s.model.books.seq <= anchoredBefore(release.Replays, s.record.Anchor)) {
		s.add(Ledger, "batch %s of fork %d replays fork %d, or comes before protocol %d", id, fork, replay.Arrears.Fork, release.Replays)
	}
}
