package test

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/tx"
)

func vectorsOfTx(name string) string {
	return string(must.Get(os.ReadFile("../../../tx/testdata/" + name)))
}

// askDraft has the client sign the order of some steps, which hold its transfers as it must sort and cut them.
func askDraft(seed string, e tx.Envelope, transfers []tx.Transfer, steps ...*tx.Signed) question {
	terms := steps[0].Envelope().Terms()
	want := []string{hex.EncodeToString(terms[:])}
	for _, step := range steps {
		want = append(want, step.ID().String(), hex.EncodeToString(step.Bytes()))
	}
	return ask("draft", strings.Join(want, " "), nil, seed, text(map[string]any{"transfers": transfers, "envelope": map[string]any{
		"chain": e.Chain, "payer": e.Payer.Account, "id": e.ID, "made": e.Made, "date": e.Date, "placed": e.Placed,
		"since": e.Since, "expiry": e.Expiry, "cutover": e.Cutover, "maxFee": e.MaxFee,
	}}))
}

func askEntry(entry chain.Payment) question {
	want := "neither"
	if paid, is := tx.ReadTransfer(&entry); is {
		want = fmt.Sprint("transfer ", paid.Transaction, chain.Hash(paid.Reference))
	} else if p, is := tx.ReadPosting(&entry); is {
		want = fmt.Sprint("posting ", p.Transaction, p.Account, p.Fee, p.Held, p.Freed)
	}
	return ask("entry", want, nil, text(entry))
}

func TestTheSharedVectorsOfTransactions(t *testing.T) {
	t.Parallel()
	var questions []question
	for _, v := range *read[[]struct {
		Bytes, Terms string
		ID           chain.Hash
		Key          chain.OrderKey
		Entries      []chain.Payment
	}](vectorsOfTx("transactions.json")) {
		signed := must.Get(tx.Parse(must.Get(hex.DecodeString(v.Bytes))))
		step := signed.Operations()
		want := []string{v.ID.String(), signed.Payer().String(), keyText(v.Key), v.Terms, fmt.Sprint(step.Cancel)}
		for _, transfer := range step.Transfers {
			want = append(want, fmt.Sprint(transfer.To, transfer.Amount, chain.Hash(transfer.Reference)))
		}
		if !step.Cancel && len(step.Transfers) < step.Len() {
			want = []string{"another kind"}
		}
		questions = append(questions, ask("transaction", strings.Join(want, " "), nil, v.Bytes), ask("transaction", refused, nil, v.Bytes[:300]))
		if len(step.Transfers) > 0 {
			to := step.Transfers[0].To.String()
			at := strings.LastIndex(v.Bytes, to)
			questions = append(questions, ask("transaction", refused, nil, v.Bytes[:at]+chain.Hash{}.String()+v.Bytes[at+len(to):]))
		}
		for _, entry := range v.Entries {
			questions = append(questions, askEntry(entry))
			for _, at := range []int{0, 31, 63} {
				spoilt := entry
				spoilt.Signature[at]++
				questions = append(questions, askEntry(spoilt))
			}
		}
	}
	wantAnswers(t, fileOf(newStory(1).Genesis), questions)
}

func TestTheClientSignsTheBytesThatGoDoes(t *testing.T) {
	t.Parallel()
	const since = 1_800_000_000
	key, rows := devnettest.Wallet(0), make([]tx.Transfer, 4001)
	for i := range uint64(len(rows)) {
		// Neighbours differ only in the amount, or only in some part of the reference.
		rows[i] = tx.Transfer{To: chain.Key(chain.Digest("payee", nil, i/8)), Amount: i % 2 << 50}
		rows[i].Reference[i*5%32] = byte(i)
	}
	var questions []question
	for _, c := range []struct {
		tx.Envelope
		transfers []tx.Transfer
	}{
		{tx.Envelope{Date: since, Made: true}, rows[:1]},
		{tx.Envelope{Date: since - 60, MaxFee: 7}, rows[:9]},
		{tx.Envelope{Date: since - 60}, nil},
		{tx.Envelope{Cutover: since - 9}, nil},
		{tx.Envelope{MaxFee: 1<<64 - 1}, rows[:1000]},
		{tx.Envelope{Placed: since - 60}, rows[:1001]},
		{tx.Envelope{Cutover: 5}, rows},
	} {
		e, steps := c.Envelope, tx.PayrollSteps(c.transfers)
		e.Chain, e.Payer.Account, e.ID, e.Since, e.Expiry = chain.Hash{1}, key.Public(), tx.HashID("any"), since, since+tx.MaxLife
		if c.transfers == nil {
			steps = []tx.Step{{Cancel: true}}
		}
		draft, all := must.Get(tx.NewDraft(e, steps...)), make([]*tx.Signed, len(steps))
		must.Pass(t, draft.Sign(key))
		for i := range all {
			all[i] = must.Get(draft.Step(i))
		}
		questions = append(questions, askDraft(seedOf(0), e, c.transfers, all...))
	}
	wantAnswers(t, fileOf(newStory(1).Genesis), questions)
}

type provenRecords struct {
	Batch   chain.BatchHeader `json:"batch"`
	Address chain.Key         `json:"address"`
	Proof   tx.Proof          `json:"proof"`
}

func askRecords(proof, id string) question {
	var p provenRecords
	var order tx.Order
	var settings tx.Settings
	view, err := new(tx.View), json.Unmarshal([]byte(proof), &p)
	if err == nil {
		view, err = p.Proof.Verify(&p.Batch, p.Address)
	}
	if err == nil {
		settings, err = view.Settings()
	}
	if err == nil {
		order, err = view.Order(chain.SingleOrderKey(p.Address, tx.HashID(id), 0))
	}
	if err != nil {
		return ask("records", "", err, proof, id)
	}
	steps := []int{}
	for step := range tx.MaxSteps {
		if order.Steps.Has(step) {
			steps = append(steps, step)
		}
	}
	return ask("records", fmt.Sprintf("%d %s %x %v", settings.Cutover(view.Account), order.State, order.Terms[:], steps), nil, proof, id)
}

// The proof is also spoilt in every way.
func TestTheSharedVectorsOfRecords(t *testing.T) {
	t.Parallel()
	file := vectorsOfTx("records.json")
	whole := read[provenRecords](file)
	lies := slices.DeleteFunc(misspelt(whole), func(lie string) bool { return !strings.Contains(lie, `"batch"`) })
	for _, change := range []func(*tx.Proof){
		func(p *tx.Proof) { p.Parts[3].Records = nil },
		func(p *tx.Proof) { p.Parts[3].Prefix = p.Parts[3].Prefix[:tx.KindPrefix] },
		func(p *tx.Proof) { p.Parts[3].Records, p.Parts[3].Path = p.Parts[0].Records, p.Parts[0].Path },
		func(p *tx.Proof) {
			p.Supply, p.Trie.Hash, p.Trie.Bytes, p.Parts = p.Supply.Folded(p.Trie.Root()), chain.Hash{}, 0, p.Parts[:1]
			p.Parts[0].Prefix, p.Parts[0].Records, p.Parts[0].Path = nil, nil, nil
		},
	} {
		lie := read[provenRecords](file)
		change(&lie.Proof)
		if lies = append(lies, text(lie)); askRecords(text(lie), "wages").want != refused {
			t.Errorf("Go takes %s", text(lie))
		}
	}
	var questions []question
	for id, state := range read[struct {
		States map[string]string `json:"states_by_order_id"`
	}](file).States {
		q := askRecords(file, id)
		if questions = append(questions, q); !strings.Contains(q.want, state) {
			t.Errorf("Go says %s of %s, want %s", q.want, id, state)
		}
		for _, lie := range lies {
			questions = append(questions, askRecords(lie, id))
		}
	}
	wantAnswers(t, fileOf(newStory(1).Genesis), append(questions, askRecords(file, "not asked for")))
}
