package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/pace"
)

const (
	// drasticFactor is a step that is more likely a slip of the finger than a plan.
	drasticFactor = 100
	// leastSturdySet is the smallest in which one validator can fail.
	leastSturdySet = 4
	// leastBlocksPerEpoch leaves a registration time to be read, included and proved.
	leastBlocksPerEpoch = 4
	leastSafeCloseAfter = 24 * time.Hour
)

// drasticFlag guards against values that some chain could run on, but that would most likely stop this one's payments.
type drasticFlag struct {
	Drastic bool `help:"Go on though the change could stop payments."`
}

// checkMildThroughout also checks some settings beside each change that is still to come.
func (f drasticFlag) checkMildThroughout(rules api.Rules, set chain.Settings) error {
	coming := maps.Clone(rules.InForce)
	err := f.checkMild(coming, set)
	for _, change := range rules.TakingHold {
		maps.Copy(coming, change.Set)
		err = cmp.Or(err, f.checkPace(coming, set))
	}
	for _, change := range rules.Changes {
		if !change.Begun {
			maps.Copy(coming, change.Set)
			err = cmp.Or(err, f.checkPace(coming, set))
		}
	}
	return err
}

// checkPace leaves out the other rules, or the repair of a mistake that is still to come would count as a leap.
func (f drasticFlag) checkPace(coming, set chain.Settings) error {
	timing := maps.Clone(set)
	maps.DeleteFunc(timing, func(name, _ string) bool { return name != "epoch" && name != "block_interval" })
	return f.checkMild(coming, timing)
}

func (f drasticFlag) checkMild(inForce, set chain.Settings) error {
	known := maps.Clone(inForce) // the anchor may run a later release
	maps.DeleteFunc(known, func(name, _ string) bool { return !slices.Contains(chain.RuleNames(), name) })
	before, malformed := chain.Rules{}.Overlay(known)
	after, err := before.Overlay(set)
	if err = cmp.Or(malformed, err); err != nil || f.Drastic {
		return err
	}
	var danger string
	switch {
	case soars(before.Fee, after.Fee):
		danger = fmt.Sprintf("fee would rise from %d to %d, which many could not pay", before.Fee, after.Fee)
	case soars(before.Charge(chain.PaidOpening), after.Charge(chain.PaidOpening)):
		danger = fmt.Sprintf("opening_fee would rise from %d to %d, which many could not pay", before.OpeningFee, after.OpeningFee)
	case after.NewAccounts < before.NewAccounts/drasticFactor:
		danger = fmt.Sprintf("new_accounts would fall from %d to %d, so payments to new accounts could pile up", before.NewAccounts, after.NewAccounts)
	case after.MaxBatch < before.MaxBatch/drasticFactor:
		danger = fmt.Sprintf("max_batch would fall from %d to %d, so payments could pile up", before.MaxBatch, after.MaxBatch)
	case after.OrderTable < before.OrderTable/drasticFactor:
		danger = fmt.Sprintf("order_table would fall from %d to %d, so orders could be too old as soon as they are signed", before.OrderTable, after.OrderTable)
	case after.MaxValidators < min(before.MaxValidators, leastSturdySet):
		danger = fmt.Sprintf("max_validators of %d lets one validator stop the chain", after.MaxValidators)
	case after.Epoch < leastBlocksPerEpoch*pace.Idle(after.BlockInterval) && (after.Epoch < before.Epoch || after.BlockInterval > before.BlockInterval):
		danger = fmt.Sprintf("with an epoch of %s and a block_interval of %s, any registration could bring a reset", after.Epoch, after.BlockInterval)
	case after.CloseAfter != before.CloseAfter && after.CloseAfter != 0 && after.CloseAfter < leastSafeCloseAfter:
		danger = fmt.Sprintf("with a close_after of %s, an outage could end the chain for good before anyone can mend it", after.CloseAfter)
	default:
		return nil
	}
	return fmt.Errorf("%s; pass --drastic if that is meant", danger)
}

func soars(before, after uint64) bool { return float64(after) > drasticFactor*float64(max(before, 1)) }
