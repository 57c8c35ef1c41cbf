package check

import (
	"slices"
	"testing"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// withTransactions loads what their rules need of a real run of a minute, with a reset. The rest was
// cut for size, so the record breaks the rules of coverage.
func withTransactions(t *testing.T) *record.Record {
	return load(t, "testdata/record-v9-transactions.json.gz")
}

func TestRecordWithTransactionsKeepsTheirRules(t *testing.T) {
	report := Run(withTransactions(t), Options{})
	for _, promise := range []Promise{Transactions, Ledger, AtMostOnce, Receipts, Proofs, Escrow} {
		if found := report.Violations[promise]; len(found) > 0 {
			t.Errorf("%s: %.200q", promise, found)
		}
	}
	for _, name := range []string{"ledger roots", "transactions anchored: steps of payrolls", "transactions rolled back", "proofs of records", "postings paged"} {
		if report.Counts[name] == 0 {
			t.Error("no", name)
		}
	}
}

// entered finds a transaction of the final chain, with its batch and its lead's index.
func entered(r *record.Record, match func(*spec.Transaction) bool) (*spec.Transaction, *spec.Batch, int) {
	for _, t := range r.Transactions {
		if !match(t) {
			continue
		}
		id := t.ID()
		if i := slices.IndexFunc(r.Receipts, func(x record.Receipt) bool { return x.ID == id && x.Status == spec.Final }); i >= 0 {
			return t, find(r.Batches, func(b spec.Batch) bool { return b.ID == r.Receipts[i].Batch }), r.Receipts[i].Index
		}
	}
	panic("the record has no such transaction")
}

func paying(kind string) func(*spec.Transaction) bool {
	return func(t *spec.Transaction) bool { return kindOf(t) == kind && len(t.Transfers) < 10 }
}

// enterAfter puts a transaction that the same payer has signed straight after one of the final chain. Only its lead and its references are right.
func enterAfter(r *record.Record, match func(*spec.Transaction) bool, change func(*spec.Envelope, *[]spec.Transfer)) {
	first, batch, at := entered(r, match)
	e, rows := first.Envelope, slices.Clone(first.Transfers)
	e.Total, e.MaxFee = 0, e.MaxFee-1
	change(&e, &rows)
	payer := spec.Wallet("devnet", slices.Index(r.Opening.Order, e.Payer))
	second := spec.SignSteps(e, payer, rows)[0]
	entries := []spec.Result{{Payment: second.Lead(), ID: second.ID(), Paid: true}, batch.Payments[at+1]}
	for _, row := range rows {
		entries = append(entries, spec.Result{Payment: spec.Payment{Nonce: 1<<50 + 1<<48 + 1, Signature: spec.Signature(append(row.Reference[:], make([]byte, 32)...))}})
	}
	r.Transactions, batch.Payments = append(r.Transactions, second), slices.Insert(batch.Payments, at+2+len(first.Transfers), entries...)
}

func TestDoctoredTransactionsFail(t *testing.T) {
	again := func(kind string, change func(*spec.Envelope, *[]spec.Transfer)) func(*record.Record) {
		return func(r *record.Record) { enterAfter(r, paying(kind), change) }
	}
	same := func(*spec.Envelope, *[]spec.Transfer) {}
	newRow := func(_ *spec.Envelope, rows *[]spec.Transfer) {
		*rows = []spec.Transfer{{Amount: 1, Reference: spec.Hash{1}}}
	}
	onEntry := func(after int, change func(*spec.Result)) func(*record.Record) {
		return func(r *record.Record) {
			_, batch, at := entered(r, paying("steps of payrolls"))
			change(&batch.Payments[at+after])
		}
	}
	finalReceipt := func(r *record.Record) *record.Receipt {
		paid, _, _ := entered(r, paying("IDs alone"))
		return find(r.Receipts, func(x record.Receipt) bool { return x.ID == paid.ID() && x.Status == spec.Final })
	}
	rebuff := func(code, refusal string) func(*record.Record) {
		return func(r *record.Record) {
			r.Rebuffs = append(r.Rebuffs, record.Rebuff{Call: record.Call{Answered: r.Start - clockSkew}, ID: finalReceipt(r).ID, Code: code, Refusal: refusal})
		}
	}
	proven := func(r *record.Record) *record.Lasting {
		return find(r.Lastings, func(x record.Lasting) bool { return x.Proof != nil && x.Proof.Trie.Bytes > 0 })
	}
	failEach(t, withTransactions, []doctoring{
		{"a debt that is paid twice", Transactions, "was paid or cancelled", again("made IDs", same)},
		{"a debt that is paid after its cancel", Transactions, "was paid or cancelled", again("cancels", newRow)},
		{"a made ID that enters twice", AtMostOnce, "the table has it", again("made IDs", same)},
		{"an ID alone that enters twice", AtMostOnce, "in state 2", again("IDs alone", same)},
		{"an ID with a second date", AtMostOnce, "its ID is taken", again("dated IDs", func(e *spec.Envelope, _ *[]spec.Transfer) { e.Date-- })},
		{"a transaction that lacks money", Ledger, "lacks the money", again("IDs alone", func(e *spec.Envelope, rows *[]spec.Transfer) {
			e.OrderID, (*rows)[0].Amount = spec.Hash{1}, 1<<62
		})},
		{"an expired transaction", Ledger, "outside its window", again("IDs alone", func(e *spec.Envelope, _ *[]spec.Transfer) {
			e.OrderID, e.Since, e.Expiry = spec.Hash{1}, e.Since-100, e.Since-90
		})},
		{"a payment under no grant", Ledger, "no such grant", again("IDs alone", func(e *spec.Envelope, _ *[]spec.Transfer) {
			e.OrderID, e.Right.Grant = spec.Hash{1}, spec.OrderKey{Payer: e.Payer, Number: 1}
		})},
		{"a controller called a stranger", Transactions, "gave it cause", rebuff("refused", "signers")},
		{"a controller held to a limit", Transactions, "gave it cause", rebuff("refused", "limit")},
		{"a false hold", Ledger, "other entries", onEntry(1, func(x *spec.Result) { x.Amount++ })},
		{"a false reference", Ledger, "other entries", onEntry(2, func(x *spec.Result) { x.Signature[0]++ })},
		{"a transaction that nobody signed", Ledger, "no transaction that was signed", func(r *record.Record) {
			paid, _, _ := entered(r, paying("IDs alone"))
			paid.Signature[0]++
		}},
		{"a false fee", Receipts, "another fee", func(r *record.Record) { finalReceipt(r).Fee++ }},
		{"a paid transaction called dropped", AtMostOnce, "it paid", func(r *record.Record) { finalReceipt(r).Status = spec.Dropped }},
		{"a transaction dropped too soon", AtMostOnce, "showed that", func(r *record.Record) {
			find(r.Receipts, func(x record.Receipt) bool {
				return x.Reason == spec.Replaced && slices.ContainsFunc(r.Transactions, func(t *spec.Transaction) bool { return t.ID() == x.ID })
			}).Answered = r.Start
		}},
		{"an open order called closed", Transactions, "gave it cause", rebuff("order_closed", "taken")},
		{"a rich payer called poor", Transactions, "gave it cause", rebuff("refused", "funds")},
		{"a free ID called taken", Transactions, "gave it cause", rebuff("refused", "id_taken")},
		{"a live transaction called expired", Transactions, "gave it cause", rebuff("expired", "")},
		{"a false record", Transactions, "has another", func(r *record.Record) { r.Lastings[0].Orders[0].State = "paid" }},
		{"a since from no anchored batch", Transactions, "its since", func(r *record.Record) { r.Lastings[0].Since++ }},
		{"a proof of another trie", Transactions, "reach the ledger root", func(r *record.Record) { proven(r).Proof.Trie.Bytes++ }},
		{"a proof that hides records", Transactions, "the trie's sum", func(r *record.Record) { lastOf(proven(r).Proof.Parts).Records = nil }},
		{"a proof with other bytes", Proofs, "another transaction's", func(r *record.Record) { r.Proofs[0].Transaction[0]++ }},
		{"a posting that is left out", Receipts, "next final payment", func(r *record.Record) {
			page := find(r.Postings.Pages, func(p record.Page) bool { return len(p.Payments) > 0 })
			page.Payments = page.Payments[1:]
		}},
		{"an order that never ends", Liveness, "neither paid nor cancelled", func(r *record.Record) {
			e := spec.Envelope{Chain: r.Genesis.ChainID(), OrderID: spec.Hash{1}}
			r.Transactions = append(r.Transactions, spec.SignSteps(e, spec.Wallet("devnet", 0), nil)...)
		}},
	})
}
