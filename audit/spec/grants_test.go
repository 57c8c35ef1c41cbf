package spec

import (
	"errors"
	"testing"
)

func TestRightsAreHeldToTheirTerms(t *testing.T) {
	const second, hour = 7200, 3600
	owner, user, sponsor, phone := Wallet("devnet", 0), Wallet("devnet", 1), Wallet("devnet", 2), NewPasskey()
	l := &Ledger{Order: []Hash{owner.Key(), user.Key(), sponsor.Key()}, Accounts: map[Hash]Account{owner.Key(): {Balance: 1000}, user.Key(): {}, sponsor.Key(): {Balance: 10}}}
	var id byte
	sign := func(e Envelope, amount uint64, change Change, signers ...Signer) *Transaction {
		id++
		e.Payer, e.OrderID, e.Since, e.MaxFee = owner.Key(), Hash{id}, max(e.Since, second), 100
		e.Expiry = e.Since
		return SignAs(e, []Transfer{{To: user.Key(), Amount: amount}}[:min(amount, 1)], change, signers...)
	}
	hot := sign(Envelope{}, 0, Change{Gives: &Grant{Keyholders: AnyOf(1, user), End: Never, Amount: 10, Period: hour}}, owner)
	hold := sign(Envelope{}, 0, Change{Gives: &Grant{Keyholders: AnyOf(1, user), End: second, Amount: 50, Payee: user.Key()}}, owner)
	under := func(made *Transaction, since uint64) Envelope {
		return Envelope{Right: Right{AnyOf(1, user), made.Key()}, Space: made.Gives.Payee, Since: since}
	}
	sponsored, board := under(hold, 0), Envelope{Right: Right{Keyholders: AnyOf(2, phone, user)}}
	sponsored.Sponsor = sponsor.Key()
	for _, step := range []struct {
		name string
		t    *Transaction
		want error
	}{
		{"a limit", hot, nil},
		{"a hold", hold, nil},
		{"the limit with its fee", sign(under(hot, 0), 9, Change{}, user), nil},
		{"more in that period", sign(under(hot, 0), 1, Change{}, user), ErrLimit},
		{"the next period", sign(under(hot, second+hour), 9, Change{}, user), nil},
		{"the earlier period again", sign(under(hot, 0), 1, Change{}, user), ErrLimit},
		{"the end of another grant", sign(under(hot, 0), 0, Change{Ends: new(hold.Key())}, user), ErrNoRight},
		{"a grab", sign(Envelope{}, 0, Change{Ends: new(hold.Key())}, owner), ErrHold},
		{"a late capture", sign(under(hold, second+1), 1, Change{}, user), ErrNoRight},
		{"the whole hold and a fee", sign(under(hold, 0), 50, Change{}, user), ErrLimit},
		{"a sponsored capture", sign(sponsored, 50, Change{Ends: new(hold.Key())}, user, sponsor), nil},
		{"a new controller", sign(Envelope{}, 0, Change{Control: &board.Right.Keyholders}, owner), nil},
		{"the old key", sign(Envelope{}, 1, Change{}, owner), ErrNoRight},
		{"a revocation", sign(board, 0, Change{Ends: new(hot.Key())}, phone, user), nil},
		{"the revoked key", sign(under(hot, second+2*hour), 1, Change{}, user), ErrNoRight},
	} {
		if _, err := l.Transact(Rules{Fee: 1, FeeAccount: user.Key()}, step.t, step.t.Since, 0); !errors.Is(err, step.want) || step.t.Sound() != nil {
			t.Errorf("%s: %v, want %v", step.name, err, step.want)
		}
	}
	if left, its := l.Accounts[owner.Key()].Balance, l.Accounts[sponsor.Key()].Balance; left != 1000-3-20-50-9 || its != 10-3 || l.Records.Held() != 0 {
		t.Errorf("the owner has %d and the sponsor %d", left, its)
	}
	if sign(board, 1, Change{}, phone).Sound() == nil {
		t.Error("one of two keys is enough")
	}
}
