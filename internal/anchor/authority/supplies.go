package authority

import (
	"maps"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// supplies has what each validator has said of its final ledger. It is not saved, since they keep saying it until the log shows it.
type supplies map[chain.Key]chain.Supply

func (s *supplies) note(log *anchor.Log, key chain.Key, supply chain.Supply) {
	if *s == nil {
		*s = supplies{}
	}
	if log.Approvers().Has(key) && supply.Movements >= (*s)[key].Movements {
		(*s)[key] = supply
	}
}

// step opens the escrow, since the anchor has no accounts to add up, or settles more of its movements. It returns nil if no quorum's word calls for either.
func (s supplies) step(log *anchor.Log) (step *anchor.EscrowStep) {
	set, escrow := log.Approvers(), log.Escrow()
	maps.DeleteFunc(s, func(key chain.Key, said chain.Supply) bool {
		logged, _ := escrow.SupplyAt(said.Movements)
		return !set.Has(key) || said.Movements > escrow.Confirmed || (escrow.IsOpen() && said != logged)
	})
	settled, counted := escrow.Settled, map[chain.Supply]bool{}
	for _, said := range s {
		if counted[said] {
			continue
		}
		counted[said] = true
		if !escrow.IsOpen() && log.Rules().Escrow && set.IsQuorum(s.stakeOf(set, func(other chain.Supply) bool { return other == said })) {
			return &anchor.EscrowStep{Movement: &chain.Movement{Kind: chain.MovementOpening, Amount: said.Total}}
		}
		if said.Movements > settled && set.IsQuorum(s.stakeOf(set, func(other chain.Supply) bool { return other.Movements >= said.Movements })) {
			settled, step = said.Movements, &anchor.EscrowStep{Settled: said.Movements}
		}
	}
	return step
}

func (s supplies) stakeOf(set *chain.Set, counts func(chain.Supply) bool) chain.Stake {
	return set.StakeOf(func(key chain.Key) bool {
		said, spoke := s[key]
		return spoke && counts(said)
	})
}
