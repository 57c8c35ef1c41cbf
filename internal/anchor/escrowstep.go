package anchor

import (
	"encoding/json"
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// EscrowKind is the fact whose body is an EscrowStep in JSON.
const EscrowKind Kind = "escrow"

// An EscrowStep is a movement with its number, or else raises one of two counts in the Escrow.
type EscrowStep struct {
	Movement  *chain.Movement `json:"movement,omitempty"`
	Number    uint64          `json:"number,omitempty"`
	Confirmed uint64          `json:"confirmed,omitempty"`
	Settled   uint64          `json:"settled,omitempty"`
}

// Entry returns the step as an unsigned entry.
func (s EscrowStep) Entry() Entry {
	return Entry{Fact: &Fact{Kind: EscrowKind, Body: must.Get(json.Marshal(s)), Binding: true}}
}

// EscrowStep returns the one that the entry holds, or nil.
func (e *Entry) EscrowStep() (*EscrowStep, error) {
	if e.Fact == nil || e.Fact.Kind != EscrowKind {
		return nil, nil
	}
	step := new(EscrowStep)
	return step, json.Unmarshal(e.Fact.Body, step)
}

// checkEscrowSteps keeps the supply within 64 bits whatever the anchor signs, and so every balance.
func (l *Log) checkEscrowSteps(run []Entry) error {
	supply, confirmed := l.escrow.Supply(), l.escrow.Confirmed
	for i := range run {
		step, err := run[i].EscrowStep()
		switch {
		case err != nil || step == nil:
		case step.Movement != nil && step.Number != supply.Movements:
			err = fmt.Errorf("it has movement %d in place of %d", step.Number, supply.Movements)
		case step.Movement != nil:
			if err = step.Movement.Check(); err == nil {
				supply, err = supply.After(new(step.Movement.Entry(supply.Movements)))
			}
		case step.Confirmed > supply.Movements || step.Settled > confirmed:
			err = errors.New("it counts movements that the log does not have")
		default:
			confirmed = max(confirmed, step.Confirmed)
		}
		if err != nil {
			return fmt.Errorf("entry %d is a bad step of the escrow: %w", run[i].Index, err)
		}
	}
	return nil
}

// TellSupply returns a validator's word on its final ledger, unsigned. Before the first movement, only the supply's Total is set.
func TellSupply(key chain.Key, supply chain.Supply) Request {
	return Request{Need: NeedSupply, Key: key, Supply: supply}
}
