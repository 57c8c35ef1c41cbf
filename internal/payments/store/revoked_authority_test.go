package store_test

import (
	"fmt"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// drawByAuthority returns a transaction that changes who may sign for a wallet, or that is valid only after such a change.
func (s *story) drawByAuthority(from int, account chain.Account) *tx.Signed {
	payer, now := txtest.Payer{Chain: s.ChainID, Signer: s.Wallets[from]}, s.Now.Seconds()
	e, heir := payer.Envelope(fmt.Sprint(s.dice.Int()), now), s.Wallets[(from+1)%storyWallets]
	if e.Cutover = s.migrated[from]; s.heirs[from] {
		e.Payer.Keyholders, payer.Signer = tx.OneKey(heir.Public()), heir
	}
	pay := func(most uint64) tx.Step {
		return tx.Step{Transfers: []tx.Transfer{{To: s.Wallets[s.dice.IntN(storyWallets)].Public(), Amount: 1 + s.dice.Uint64N(most+1)}}}
	}
	switch kind := s.dice.IntN(8); {
	case !account.NoPlain() && account.Sent() > 0 && kind < 4:
		e.Cutover, s.migrated[from] = tx.Never, now
		return payer.One(e, tx.Step{Migrate: &tx.Migrate{Count: account.Sent(), Second: now}})
	case kind == 0 && account.NoPlain() && account.Balance > 100:
		s.heirs[from] = true
		return payer.One(e, tx.Step{Control: &tx.Control{Keyholders: tx.OneKey(heir.Public())}})
	case kind < 3:
		hold := &tx.Grant{Keyholders: tx.OneKey(s.Wallets[bank].Public()), End: now + 2*tx.MaxLife, Amount: 1 + account.Balance/2, Period: 86_400 * uint64(kind%2)}
		s.holds = append(s.holds, payer.One(e, tx.Step{Grant: hold}))
		return s.holds[len(s.holds)-1]
	case kind < 6 && len(s.holds) > 0:
		hold := s.holds[len(s.holds)-1-s.dice.IntN(min(len(s.holds), 3))]
		grant := hold.Operations().Grant
		e.Payer, e.Cutover = tx.Authority{Account: hold.Payer(), Keyholders: grant.Keyholders, Grant: hold.Key()}, hold.Envelope().Cutover
		return txtest.Sign(e, []tx.Step{pay(grant.Amount / 2)}, s.Wallets[bank])[0]
	case kind == 6: // a caller's ID, which comes again with another date
		e.ID, e.Date, e.Cutover = tx.HashID(fmt.Sprint(s.dice.IntN(3))), now, 0
	}
	return payer.One(e, pay(account.Balance))
}

// The payment that had opened the shop's account waits behind a gap. The customer can't afford to open it.
func TestATransactionWaitsForThePaymentThatHadOpenedItsPayee(t *testing.T) {
	t.Parallel()
	f, old := startFork(t), startFork(t)
	for _, fork := range []*newFork{f, old} {
		fork.amend(func(rules *chain.LedgerRules) { rules.OpeningFee = 50 })
	}
	gap, opening := f.pay(0, 7, 1, 0), f.payStranger(0, 5, 1)
	purchase := f.payer(1).PayMade("goods", f.Now.Seconds(), tx.Transfer{To: stranger, Amount: balance - 10}).Handle()
	old.Commit(gap)
	f.oweAsCommitted(old.Chain, opening, purchase)
	f.replay(20)
	f.fresh(gap)
	f.replay(2)
	f.want(pays, opening, purchase)
}
