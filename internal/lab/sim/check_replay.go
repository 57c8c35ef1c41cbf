package sim

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
)

const (
	checkPause  = "no other payment enters in a pause"
	checkReplay = "a replay brings back only what was revoked, as it had ended"
)

// beginReplay reads the entries that begin a replay's batch.
func (m *model) beginReplay(state *batchState) {
	replay, err := state.body.Replay()
	if err != nil || m.w.anchor.authority.Log().Protocol() < release.Replays || replay.Arrears.Fork >= m.fork() {
		m.w.fail("batches are valid", "batch %d has a replay that is malformed, or comes before its protocol or its reset: %v", state.header.Seq, err)
	}
	state.replay, state.charged = replay, state.rules.WithFees(replay.Fees)
	if replay.Arrears.IsCensus() {
		m.w.counts["a census was taken"]++
		return
	}
	state.pauses = slices.DeleteFunc(slices.Clone(state.pauses), func(fork chain.Fork) bool { return fork == replay.Arrears.Fork })
	if replay.Arrears.Pauses {
		state.pauses = append(state.pauses, replay.Arrears.Fork)
	}
	m.w.counts["a batch replayed"]++
	if replay.Fees != state.rules.Fees() {
		m.w.counts["a replay restated its fees"]++
	}
}

// feeSaid returns the fee that a replay's batch gives the transaction at an index, or 0 in another batch.
func (b *batchState) feeSaid(lead int) uint64 {
	if b.replay == nil {
		return 0
	}
	return place{b, lead}.fee()
}

// checkReplayed holds the fresh batch of a committed block against those that had its entries before.
func (m *model) checkReplayed(block chain.Header) {
	state := m.batch(block.Tip.ID)
	if block.Carrying || state.replay == nil {
		return
	}
	ids := state.body.IDs(m.w.chainID)
	for i := chain.ReplayEntries; i < state.body.Len(); i++ {
		if entry := state.body.Payment(i); !entry.Signed() && !entry.IsLead() {
			continue
		}
		pay, forced := m.w.wallets.byID[ids[i]], slices.Contains(state.forced, i)
		revoked, failed := m.hadEntered(pay, state, forced)
		if !revoked || (forced && !failed) {
			m.w.fail(checkReplay, "payment %s is in batch %d; it was revoked: %t, and had failed: %t", short(pay.id), state.header.Seq, revoked, failed)
		}
		if m.w.counts["payment replayed"]++; forced {
			m.w.counts["payment forced to fail"]++
		}
	}
}

// hadEntered looks for a payment in every other batch that may have been certified.
func (m *model) hadEntered(pay *payment, but *batchState, untilFailed bool) (entered, failed bool) {
	for _, at := range pay.places {
		if at.batch != but && !m.invented[at.batch.header.ID()] {
			entered, failed = true, failed || !at.paid()
		}
	}
	if entered && (failed || !untilFailed) {
		return entered, failed
	}
	for id, body := range m.bodies { // no honest node has executed a hostile old set's
		for i := 0; i < body.Len() && id != but.header.ID() && !m.invented[id]; i++ {
			if entry := body.Payment(i); entry == pay.Payment || (entry.IsLead() && entry.ID(m.w.chainID) == pay.id) {
				entered, failed = true, failed || !body.Paid(i)
			}
		}
	}
	return entered, failed
}
