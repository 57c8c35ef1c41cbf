package store_test

import (
	"fmt"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

func (s *story) signerOf(key chain.Key) chain.Signer {
	for _, wallet := range s.Wallets {
		if wallet.Public() == key {
			return wallet
		}
	}
	return nil
}

// drawTransaction returns one that a wallet might sign. The old fork refuses many.
func (s *story) drawTransaction(from int, account chain.Account) *tx.Signed {
	if len(s.next) > 0 && s.dice.IntN(3) == 0 {
		next := s.next[0]
		s.next = s.next[1:]
		return next
	}
	payer, now := txtest.Payer{Chain: s.ChainID, Signer: s.Wallets[from]}, s.Now.Seconds()
	e, signers := payer.Envelope(fmt.Sprint(s.dice.Int()), now), []chain.Signer{payer.Signer}
	if s.dice.IntN(3) == 0 {
		signers = s.addSponsor(&e, signers)
	}
	left := account.Balance
	step := func() (drawn tx.Step) {
		for range 1 + s.dice.IntN(2) {
			amount := 1 + []uint64{left - min(left, 4), s.dice.Uint64N(left/2 + 1)}[s.dice.IntN(2)]
			drawn.Transfers = append(drawn.Transfers, tx.Transfer{To: s.Wallets[s.dice.IntN(storyWallets)].Public(), Amount: amount})
			left -= min(left, amount)
		}
		return drawn
	}
	mine := slices.IndexFunc(s.grants, func(t *tx.Signed) bool { return t.Payer() == e.Payer.Account })
	switch kind := s.dice.IntN(6); {
	case from < bank || kind == 0: // a converted account takes lasting orders only once it has migrated
		e.Date, e.Made = now, true
	case kind == 1:
		steps := txtest.Sign(e, []tx.Step{step(), step()}, signers...)
		s.next = append(s.next, []*tx.Signed{steps[1], txtest.Sign(e, []tx.Step{{Cancel: true}}, signers...)[0]}[s.dice.IntN(2)])
		return steps[0]
	case kind == 2:
		grant := &tx.Grant{Keyholders: tx.OneKey(s.Wallets[s.dice.IntN(bank)].Public()), End: now + 2*tx.MaxLife, Amount: 500, Period: 86_400}
		s.grants = append(s.grants, txtest.Sign(e, []tx.Step{{Grant: grant}}, signers...)[0])
		return s.grants[len(s.grants)-1]
	case kind == 3 && mine >= 0:
		end := tx.End{Grant: s.grants[mine].Key()}
		s.grants = slices.Delete(s.grants, mine, mine+1)
		return txtest.Sign(e, []tx.Step{{Ends: []tx.End{end}}}, signers...)[0]
	}
	return txtest.Sign(e, []tx.Step{step()}, signers...)[0]
}

// addSponsor names another wallet, which signs for itself or has granted the right.
func (s *story) addSponsor(e *tx.Envelope, signers []chain.Signer) []chain.Signer {
	signer := s.Wallets[s.dice.IntN(storyWallets)].Public()
	sponsor := tx.Authority{Account: signer}
	if len(s.grants) > 0 {
		grant := s.grants[s.dice.IntN(len(s.grants))]
		sponsor = tx.Authority{Account: grant.Payer(), Keyholders: grant.Operations().Grant.Keyholders, Grant: grant.Key()}
		signer = sponsor.Keyholders.Keys[0].Key
	}
	if sponsor.Account == e.Payer.Account || sponsor.Account == s.Wallets[bank].Public() {
		return signers
	}
	e.Sponsor = &sponsor
	return append(signers, s.signerOf(signer))
}

// A hostile old set can put one in an orphan.
func TestATransactionThatItsPayerNeverSignedHoldsNobodyUp(t *testing.T) {
	f := startFork(t)
	thief := txtest.Payer{Chain: f.ChainID, Signer: f.Wallets[1]}
	e := thief.Envelope("theft", f.Now.Seconds())
	e.Payer = tx.Authority{Account: f.Wallets[0].Public(), Keyholders: tx.OneKey(f.Wallets[1].Public())}
	theft := thief.One(e, tx.Step{Transfers: []tx.Transfer{{To: f.Wallets[1].Public(), Amount: 1}}})
	own := f.pay(0, 2, 5, 0)
	f.owe(entry{theft.Handle(), chain.Paid}, paid(own))
	f.owe()
	f.missing[2] = true
	must.Get(f.try(f.instalment(1, 1)))
	f.want(pays, own)
	f.want(waits, theft.Handle())
}
