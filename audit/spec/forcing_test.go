package spec

import (
	"errors"
	"testing"
)

func TestAForcedWithdrawalIsItsOrder(t *testing.T) {
	payer, to, rules := Wallet("devnet", 0), Hash{7}, Rules{Fee: 1, FeeAccount: Hash{9}}
	ordinary := SignSteps(Envelope{OrderID: Hash{1}, Since: 1, Expiry: 1, MaxFee: 1}, payer, []Transfer{{To: ExitOf(to), Amount: 5}})[0]
	forced := Movement{Kind: Forced, To: to, Amount: 5, Forcing: Forcing{From: payer.Key(), Controller: payer.Key(), Order: ordinary.Key(), MaxFee: 1}}
	logged := []Movement{{Kind: Opening, Amount: 100}, forced, forced, forced}
	l := &Ledger{Order: []Hash{payer.Key()}, Accounts: map[Hash]Account{payer.Key(): {Balance: 100}}}
	for number, pays := range []bool{true, false, true, false} {
		entry := Result{Payment: logged[number].Entry(uint64(number)), Paid: !pays}
		if number == 1 {
			entry.Signature[staleByte] = 1
		}
		if l.Clone().Move(rules, entry, logged, 0) == nil {
			t.Errorf("movement %d may have the wrong result", number)
		}
		if entry.Paid = pays; l.Move(rules, entry, logged, 0) != nil {
			t.Errorf("movement %d may not have the right result", number)
		}
	}
	if err := l.Closes(ordinary); !errors.Is(err, ErrOrderOver) || l.Accounts[payer.Key()].Balance != 94 || l.Supply.Total != 100 {
		t.Errorf("the ordinary one gets %v, in %+v", err, l)
	}
}
