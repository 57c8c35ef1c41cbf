package ledger

import (
	"fmt"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// BenchmarkVoter does a voter's share of a batch, from the bytes that it is sent: reading, checking the signatures,
// executing, and hashing the entries and the ledger. Run it with -cpu 1 to compare the kinds' CPU time.
func BenchmarkVoter(b *testing.B) {
	const payers, rows = 4096, 100_000
	var signers []txtest.Payer
	wallets := manyWallets(rows)
	for i := range payers {
		signers = append(signers, txtest.Payer{Signer: keys.TestWallet("voter", i)})
		wallets = append(wallets, Wallet{signers[i].Signer.Public(), 1 << 40})
	}
	second, to := now.Seconds(), func(i int) tx.Transfer { return tx.Transfer{To: wallets[i*7%rows].Address, Amount: 1} }
	each := func(sign func(p txtest.Payer, id string, t tx.Transfer) []byte) (sent [][]byte) {
		for i, p := range signers {
			sent = append(sent, sign(p, fmt.Sprint(i), to(i)))
		}
		return sent
	}
	var sheet []tx.Transfer
	var payroll [][]byte
	for i := range rows {
		sheet = append(sheet, to(i))
	}
	for _, step := range signers[0].Payroll("wages", second, sheet) {
		payroll = append(payroll, step.Bytes())
	}
	for _, c := range []struct {
		name      string
		transfers int
		sent      [][]byte
	}{
		{"plain", payers, each(func(p txtest.Payer, id string, t tx.Transfer) []byte {
			payment := chain.Order{Payer: p.Signer.Public(), ID: id, Placed: second}.Pay(t.To, t.Amount, 0, second)
			payment.Sign(p.Chain, p.Signer)
			return payment.Append(nil)
		})},
		{"made", payers, each(func(p txtest.Payer, id string, t tx.Transfer) []byte { return p.PayMade(id, second, t).Bytes() })},
		{"dated", payers, each(func(p txtest.Payer, id string, t tx.Transfer) []byte {
			return p.PayDated(id, second, second, t).Bytes()
		})},
		{"lasting", payers, each(func(p txtest.Payer, id string, t tx.Transfer) []byte { return p.Pay(id, second, t).Bytes() })},
		{"payroll", rows, payroll},
	} {
		b.Run(c.name, func(b *testing.B) {
			s := must.Get(Open(Wallets(wallets), chain.LedgerRules{Fee: 1, FeeAccount: chain.Key{9}, OrderTable: chain.DefaultOrderTable}, chain.BatchRef{}))
			b.ReportAllocs()
			for b.Loop() {
				vote(b, s, c.sent)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*c.transfers), "ns/transfer")
		})
	}
}

func vote(b *testing.B, s *State, sent [][]byte) {
	payments, paymentIDs, claims := make([]chain.Payment, len(sent)), make([]chain.Hash, len(sent)), make([]chain.Claim, 0, len(sent))
	entries := 0
	for i, encoded := range sent {
		if len(encoded) == chain.PaymentSize {
			payments[i].Decode(encoded)
		} else {
			payments[i] = must.Get(tx.Decode(chain.Hash{}, encoded)).Handle()
			claims = tx.Of(&payments[i]).AppendClaims(claims)
		}
		entries += payments[i].Room()
	}
	if len(claims) == 0 {
		chain.PaymentIDs(chain.Hash{}, payments, paymentIDs)
		for i, p := range payments {
			claims = append(claims, chain.Claim{Key: p.From, Digest: paymentIDs[i], Signature: p.Signature})
		}
	}
	if len(keys.Verifier{}.Forged(claims)) > 0 {
		b.Fatal("a signature is forged")
	}
	e, body, ids := s.Begin(now), make([]byte, 0, entries*chain.EntrySize), make([]chain.Hash, 0, entries)
	e.Run(s, payments, nil, func(i int, result chain.Result, refusal string) bool {
		if p := &payments[i]; result != chain.Paid {
			b.Fatal(refusal)
		} else if p.Attached != nil {
			body, ids = tx.Of(p).AppendEntries(body, ids, e.Effect())
		} else {
			body, ids = chain.AppendEntry(body, p, result), append(ids, paymentIDs[i])
		}
		return true
	})
	new(chain.Sealer).Seal(s.At(), now, body, ids, s.Preview(e.End(now)).Root)
}
