package spec

import (
	"cmp"
	"encoding/binary"
	"fmt"
)

// Rules are the ledger's, as far as they decide whether a batch is valid.
type Rules struct {
	FeeAccount                            Hash
	Fee, OpeningFee, MaxBatch, OrderTable uint64
}

// amended is what a ledger keeps of its changes of rules. It is zero until the first.
type amended struct {
	rules  Rules
	number uint64
	hash   Hash
	// change is the last one's entry, with no ID.
	change   Result
	restated restated
}

func amend(before Hash, change Result, seq, millis uint64) Hash {
	body, _ := Batch{Payments: []Result{change}}.Hashes()
	return H("kestrel/amendments/v1", []Hash{before, body}, seq, millis)
}

// Rules are those of the ledger's next batch.
func (l *Ledger) Rules(g *Genesis) Rules {
	rules := cmp.Or(l.amended.rules, Rules{g.FeeAccount, g.Fee, 0, g.MaxBatch, cmp.Or(g.OrderTable, 1<<24)})
	if l.replay != nil {
		return l.replay.Restate(rules)
	}
	return rules
}

// Charge is what a payment with this result has paid besides its amount.
func (r Rules) Charge(result Result) uint64 {
	return flag(result.Paid) * (r.Fee + flag(result.Opened)*r.OpeningFee)
}

const firstChangeNonce, changeNumbers = 1 << 50, 1 << 48

// ChangesRules says whether the batch's one entry is a change of rules, and no payment.
func (b Batch) ChangesRules() bool {
	return len(b.Payments) == 1 && b.ChangeNumber() < changeNumbers
}

// ChangeNumber is that of the change in a batch that ChangesRules.
func (b Batch) ChangeNumber() uint64 { return b.Payments[0].Nonce - firstChangeNonce }

// Amend executes a batch that ChangesRules.
func (l *Ledger) Amend(b Batch, seq, millis uint64) error {
	entry, be := b.Payments[0], binary.BigEndian
	number, packed := b.ChangeNumber(), entry.Signature[:]
	if number <= l.amended.number || millis < entry.Reference {
		return fmt.Errorf("change %d is dated %d, and follows change %d", number, entry.Reference, l.amended.number)
	}
	l.amended = amended{
		Rules{Hash(packed), be.Uint64(packed[32:]), be.Uint64(packed[40:]), uint64(be.Uint32(packed[52:])), uint64(be.Uint32(packed[56:]))},
		number, amend(l.amended.hash, entry, seq, millis), Result{Payment: entry.Payment}, restated{},
	}
	l.Credit(l.amended.rules.FeeAccount, 0)
	return nil
}
