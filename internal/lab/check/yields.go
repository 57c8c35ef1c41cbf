package check

import (
	"encoding/json"
	"slices"
	"strconv"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/lab/load"
)

// checkYields lets the last batch fail a covered payment only as a replay may: after a reset, on its protocol, and if it had failed before.
func (s *inspector) checkYields(id chain.Hash, fork chain.Fork) {
	if len(s.model.yielded) == 0 {
		return
	}
	r, first := s.record, s.model.yielded[0].ID
	isThis := func(batch int) bool { return r.Batches[batch].ID == id }
	// A carry lists a batch of the fork before.
	if fork == 0 || slices.ContainsFunc(r.Blocks, func(b load.Block) bool { return b.Fork == 0 && slices.ContainsFunc(b.Batches, isThis) }) {
		s.add(Ledger, "the covered payment %s fails in batch %s, before any reset", first, id)
	}
	if s.model.books.seq <= anchoredBefore(release.Yielding, r.Anchor) {
		s.add(Ledger, "the covered payment %s fails in batch %s, before protocol %d", first, id, release.Yielding)
	}
	// Each of the load's payments that yielded, with its results in other batches.
	type results struct{ paid, failed bool }
	others := map[uint32]results{}
	for _, entry := range s.model.yielded {
		if number, own := r.Number(entry.Payment.Reference); own {
			others[number] = results{}
		}
	}
	for _, batch := range r.Batches {
		for list, numbers := range []load.Numbers{batch.Paid, batch.Failed} {
			for _, number := range numbers {
				if was, yielded := others[number]; yielded && batch.ID != id {
					others[number] = results{was.paid || list == 0, was.failed || list == 1}
				}
			}
		}
	}
	for number, was := range others {
		if was.paid && !was.failed {
			s.add(Ledger, "the covered payment %d fails in batch %s, though it had paid", number, id)
		}
	}
}

// anchoredBefore returns the last batch that a log anchored before it switched a protocol on.
func anchoredBefore(protocol release.Protocol, entries []anchor.Entry) (seq uint64) {
	proposed := map[chain.Hash]string{}
	for _, e := range entries {
		var on string
		var step anchor.RuleStep
		switch {
		case e.Proof != nil:
			seq = e.Proof.Tip.Seq
		case e.Fact != nil && e.Fact.Kind == anchor.FoundingKind:
			on = string(e.Fact.Body)
		case !e.IsRuleStep() || json.Unmarshal(e.Fact.Body, &step) != nil:
		case e.Fact.Kind == anchor.RulesProposed && step.Change != nil:
			proposed[step.ID] = step.Change.Set["protocol"]
		case e.Fact.Kind == anchor.RulesBegun:
			on = proposed[step.ID]
		}
		if version, err := strconv.Atoi(on); err == nil && version >= int(protocol) {
			break
		}
	}
	return seq
}
