package test

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/genesis"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

// orderVectors are those that every wallet must reproduce.
type orderVectors struct {
	Genesis string
	Orders  []struct {
		orderTerms
		Pay chain.Payment
	}
	Forms []struct {
		Payment chain.Payment
		Kind    string
	}
	Views []struct {
		Proof json.RawMessage
		Finds []struct {
			Order   orderTerms
			Outcome string
		}
	}
	Receipts []struct {
		ID    chain.Hash
		Proof json.RawMessage
	}
	Balance struct{ Proof json.RawMessage }
}

type orderTerms struct {
	Series    string    `json:"series"`
	ID        string    `json:"id"`
	Placed    uint64    `json:"placed"`
	To        chain.Key `json:"to"`
	Amount    uint64    `json:"amount,string"`
	Reference uint64    `json:"reference,string"`
}

func keyText(key chain.OrderKey) string { return fmt.Sprintf("%d-%d", key.Series, key.Number) }

// The Go side's own test holds it to the vectors' verdicts. Each of their proofs is also spoilt in every way.
func TestTheSharedVectorsOfOrders(t *testing.T) {
	t.Parallel()
	v := read[orderVectors](string(must.Get(os.ReadFile("../../../chain/testdata/orders.json"))))
	g := must.Get(genesis.Read(writeFile(t, "genesis.toml", v.Genesis)))
	s, payer := &story{checker: receiptproof.NewChecker(g, keys.Verifier{})}, v.Orders[0].Pay.From
	var questions []question
	for _, o := range v.Orders {
		questions = append(questions, ask("order", keyText(o.Pay.OrderKey()), nil, payer.String(), text(o.orderTerms)))
	}
	for _, form := range v.Forms {
		questions = append(questions, ask("kind", form.Kind, nil, text(form.Payment)))
	}
	for _, view := range v.Views {
		for _, find := range view.Finds {
			questions = append(questions, ask("find", find.Outcome, nil, payer.String(), text(find.Order), string(view.Proof)))
		}
		o := view.Finds[0].Order
		for _, lie := range append(misspelt(view.Proof), lackingALeaf(view.Proof)...) {
			var record chain.OrderRecord
			shown, _, err := s.checker.VerifyOrders(read[receiptproof.Orders](lie), payer)
			if err == nil {
				record, err = shown.Find(chain.Order{Payer: payer, Series: o.Series, ID: o.ID, Placed: o.Placed}.Key(), o.Placed)
			}
			questions = append(questions, ask("find", record.Outcome.String(), err, payer.String(), text(o), lie))
		}
	}
	for _, receipt := range v.Receipts {
		questions = append(questions, s.askProof(string(receipt.Proof), receipt.ID, nil))
	}
	account, block, err := s.checker.VerifyBalance(read[receiptproof.Balance](string(v.Balance.Proof)), payer)
	questions = append(questions, ask("balance", fmt.Sprint(account.Balance, account.Nonce, block.Hash()), err, string(v.Balance.Proof), payer.String()))
	wantAnswers(t, v.Genesis, questions)
}

// lackingALeaf returns a proof with each leaf in turn replaced by its hash, so that it still leads to the root.
func lackingALeaf(whole json.RawMessage) (proofs []string) {
	table := read[receiptproof.Orders](string(whole)).Orders.Table
	if table == nil || len(table.Spans) == 0 || len(table.Spans[0].Shown) < 2 || uint64(len(table.Spans[0].Shown)) != table.Spans[0].Leaves() {
		return nil
	}
	var leaves []chain.Hash
	for _, leaf := range table.Spans[0].Shown {
		leaves = append(leaves, chain.HashRecords(leaf.Records)...)
	}
	tree := chain.NewMerkleTree(leaves)
	for i := range leaves {
		proof := read[receiptproof.Orders](string(whole))
		span := &proof.Orders.Table.Spans[0]
		span.Shown, span.Siblings = append(span.Shown[:i], span.Shown[i+1:]...), nil
		span.FoldLeaves(func(level int, index uint64) chain.Hash {
			span.Siblings = append(span.Siblings, tree.Path(int(index^1) << level)[level])
			return chain.Hash{}
		})
		proofs = append(proofs, text(proof))
	}
	return proofs
}

func TestTheSharedVectorsOfWallets(t *testing.T) {
	t.Parallel()
	v := read[struct {
		Payer string
		IDs   []struct {
			ID     string
			Placed uint64
			Key    chain.OrderKey
			Valid  bool
		}
		Mistyped map[string]bool
	}](string(must.Get(os.ReadFile("../../../client/testdata/wallet.json"))))
	var questions []question
	for _, id := range v.IDs {
		want := map[bool]string{true: keyText(id.Key), false: refused}[id.Valid]
		questions = append(questions, ask("key", want, nil, v.Payer, id.ID, text(id.Placed)))
	}
	for id, mistyped := range v.Mistyped {
		if mistyped {
			questions = append(questions, ask("key", refused, nil, v.Payer, id, "0"))
		}
	}
	wantAnswers(t, fileOf(newStory(1).Genesis), questions)
}
