package spec

import "testing"

func TestAChangeOfRulesHasTheChainsHashAndItsFees(t *testing.T) {
	g, payer, collector := &Genesis{Fee: 1, FeeAccount: Hash{1}}, Hash{2}, Hash{7}
	l := &Ledger{Accounts: map[Hash]Account{}}
	l.Credit(payer, 111)
	entry := Payment{Nonce: 1<<50 + 3, Reference: 1000, Signature: Signature{0: 7, 39: 5, 47: 100, 51: 8, 55: 9, 59: 10}}
	batch := Batch{Payments: []Result{{Payment: entry}}}
	if early, due, again := l.Amend(batch, 4, 999), l.Amend(batch, 4, 2000), l.Amend(batch, 5, 2000); early == nil || due != nil || again == nil {
		t.Fatalf("early: %v; due: %v; again: %v", early, due, again)
	}
	if got := l.amended.hash.String(); got != "17e932b8b2c9ba233c0e95dd575dd0dc44490066db93ef0bf5f53899879c343b" {
		t.Errorf("its hash is %s", got)
	}
	for nonce, want := range []uint64{105, 110, 110} {
		if _, err := l.Apply(g, Result{Payment: Payment{From: payer, To: Hash{3}, Nonce: uint64(nonce)}, Paid: true}, 2, Yields{}); err != nil || l.Accounts[collector].Balance != want {
			t.Errorf("after payment %d the fees are %d, want %d: %v", nonce, l.Accounts[collector].Balance, want, err)
		}
	}
}
