package receiptproof_test

import (
	"fmt"
	"math"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// unsignedEntries has every kind of entry that no sender signs. Calls with different amounts give pairs with one sender and nonce.
func (s *story) unsignedEntries(amount uint64) map[string]chain.Payment {
	payer, payee := s.payer.Public(), chain.Key{9}
	paid := txtest.Payer{Chain: s.ChainID, Signer: s.payer}.Pay(fmt.Sprint("invoice-", amount), day, tx.Transfer{To: payee, Amount: amount})
	body := chain.Batch{Body: paid.AppendBody(nil, tx.Effect{Count: 1})}
	return map[string]chain.Payment{
		"lead": body.Payment(0), "posting": body.Payment(1), "transfer": body.Payment(2),
		"deposit": chain.Movement{Kind: chain.MovementDeposit, ID: "wire", To: payee, Amount: amount}.Entry(1),
		"claim":   chain.Movement{Kind: chain.MovementClaim, To: payee, Amount: amount}.Entry(1),
		"opening": chain.Movement{Kind: chain.MovementOpening, Amount: amount}.Entry(0),
		"forced":  chain.Movement{Kind: chain.MovementForced, To: payee, Amount: amount, Forcing: chain.Forcing{From: payer}}.Entry(1),
		"change":  {Nonce: 1<<50 + 1, Reference: amount},
		"owed":    {Nonce: chain.SpareNonce(chain.SpareOwed, 0), Reference: amount},
	}
}

// tellOfSplices puts the parts of honest proofs together anew. All the entries have paid, so nothing may show one dropped.
func (s *story) tellOfSplices() {
	kinds := []string{"lead", "posting", "transfer", "deposit", "claim", "opening", "forced", "change", "owed"}
	ones, twins := s.unsignedEntries(1), s.unsignedEntries(2)
	var all []chain.Payment
	var body []byte
	// The ledger lets a hostile proposer open an account for any address, also one that stands in an entry for no sender.
	var wallets []ledger.Wallet
	listed := map[chain.Key]bool{}
	for _, kind := range kinds {
		for _, entry := range []chain.Payment{ones[kind], twins[kind]} {
			all, body = append(all, entry), chain.AppendEntry(body, &entry, chain.Paid)
			if !listed[entry.From] {
				listed[entry.From], wallets = true, append(wallets, ledger.Wallet{Address: entry.From})
			}
		}
	}
	state := must.Get(ledger.Open(ledger.Wallets(wallets), chain.LedgerRules{OrderTable: chain.DefaultOrderTable}, chain.BatchRef{}))
	const pastEveryExpiry = (math.MaxUint32 + 1) * 1000
	s.batches = append(s.batches, chain.NewBatch(s.ChainID, s.tip().Ref(), pastEveryExpiry, body, state.Root()))

	for _, kind := range kinds {
		entry := ones[kind]
		account, _ := state.Prove(entry.From)
		s.receipt("an entry of the kind "+kind, "final/", s.byInclusion(entry, entry))
		s.receipt("a rival of the kind "+kind, refused, s.byInclusion(entry, twins[kind]))
		s.receipt("the account behind the kind "+kind, refused, receiptproof.Proof{Payment: entry, Account: &account, Batches: []chain.BatchHeader{*s.tip()}})
	}
	for _, kind := range []string{"posting", "transfer"} {
		blanked := s.byInclusion(ones[kind], ones[kind])
		blanked.Payment.Signature = chain.Signature{}
		s.receipt("a "+kind+" without what its signature's field held", refused, blanked)
	}
	for _, batch := range s.batches[1 : len(s.batches)-1] {
		all = append(all, batch.Payment(0), batch.Payment(int(batch.Header.Count)-1))
	}
	for _, entry := range all {
		for _, other := range all {
			if proof := s.byInclusion(entry, other); entry != other && s.verdict(&proof) != refused {
				s.Errorf("an entry of the kind %s passes for the rival of one of the kind %s, which has entered", other.Kind(), entry.Kind())
			}
		}
	}
}
