package check

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

type transactionView struct {
	transactions map[spec.Hash]*spec.Transaction
	// fees has what each transaction paid in each batch, and makers the transaction behind each of its entries in any batch.
	fees   map[[2]spec.Hash]uint64
	makers map[spec.Hash]*spec.Transaction
}

func (a *audit) findTransactions() {
	a.transactionView = transactionView{map[spec.Hash]*spec.Transaction{}, map[[2]spec.Hash]uint64{}, map[spec.Hash]*spec.Transaction{}}
	for _, t := range a.Transactions {
		if t.Sound() == nil && t.Chain == a.chain {
			a.transactions[t.ID()], a.makers[t.ID()] = t, t
		}
	}
	for _, batch := range a.Batches {
		for _, entry := range batch.Payments {
			if entry.IsPosting() || entry.IsTransfer() {
				a.makers[entry.ID] = a.transactions[spec.Hash(entry.Signature[32:])]
			}
		}
	}
}

// transact executes the transaction that some of a batch's entries begin with, and counts those that are its own.
func (a *audit) transact(state *spec.Ledger, batch spec.Hash, entries []spec.Result, second uint64) (own int) {
	t := a.transactions[entries[0].ID]
	if t == nil {
		a.violate(Ledger, "batch %v holds entry %v, which is of no transaction that was signed", batch, entries[0].ID)
		return 1
	}
	own = min(t.Entries(), len(entries))
	charged := t.Entries() - len(t.Transfers) - 1
	want, err := state.Transact(state.Rules(&a.Genesis), t, second, entries[min(charged, own-1)].Reference)
	switch {
	case errors.Is(err, spec.ErrOrderOver) || errors.Is(err, spec.ErrIDTaken):
		a.violate(AtMostOnce, "batch %v holds transaction %v, but %v", batch, entries[0].ID, err)
	case err != nil:
		a.violate(Ledger, "batch %v holds transaction %v, but %v", batch, entries[0].ID, err)
	case !slices.EqualFunc(want, entries[:own], func(p spec.Payment, r spec.Result) bool {
		return r == spec.Result{Payment: p, ID: p.Digest(a.chain), Paid: true}
	}):
		a.violate(Ledger, "batch %v has other entries for transaction %v than the audit's ledger", batch, entries[0].ID)
	default:
		a.fees[[2]spec.Hash{batch, entries[0].ID}] = want[charged].Reference
	}
	return own
}

// feeOf is what an entry of a batch was charged besides its amount.
func (a *audit) feeOf(batch spec.Batch, entry spec.Result) uint64 {
	if entry.OfTransaction() {
		return a.fees[[2]spec.Hash{batch.ID, entry.ID}]
	}
	if entry.IsForced() && entry.Paid {
		rules := cmp.Or(a.stateAfter(batch.Parent), a.Opening).Rules(&a.Genesis)
		return rules.Fee + rules.OpeningFee
	}
	return a.rulesOf(batch).Charge(entry)
}

// mostEntries is the most that a batch may have. One of its transactions may pass max_batch.
func (a *audit) mostEntries(batch spec.Batch) uint64 {
	longest := 1
	for _, entry := range batch.Payments {
		if t := a.transactions[entry.ID]; t != nil {
			longest = max(longest, t.Entries())
		}
	}
	return a.rulesOf(batch).MaxBatch + uint64(longest-1)
}

// checkTransactions holds the final chain to the promise, by its entries alone, and then judges what nodes said of records.
func (a *audit) checkTransactions() {
	paid, cancelled := map[spec.Hash]bool{}, map[spec.OrderKey]bool{}
	for height := uint64(1); a.final[height].Height == height; height++ {
		for _, id := range a.final[height].Batches {
			var t *spec.Transaction
			for _, entry := range a.batches[id].Payments {
				switch {
				case entry.IsLead():
					if t = a.transactions[entry.ID]; t != nil {
						cancelled[t.Undated()] = cancelled[t.Undated()] || t.Cancels()
						a.count("transactions anchored: " + kindOf(t))
					}
				case !entry.IsTransfer():
				case paid[entry.Subject()] || t != nil && cancelled[t.Undated()]:
					a.violate(Transactions, "transfer %v at height %d pays a debt that was paid or cancelled", entry.ID, height)
				default:
					paid[entry.Subject()] = true
				}
			}
		}
	}
	for _, r := range a.Rebuffs {
		a.count("transactions refused: " + cmp.Or(r.Refusal, r.Code))
		if t := a.transactions[r.ID]; t != nil && !a.mayRefuse(t, r) {
			a.violate(Transactions, "%s refused transaction %v with %q %q, and no ledger gave it cause", a.who(r.Call), r.ID, r.Code, r.Refusal)
		}
	}
	for _, answer := range a.Lastings {
		if untruth := a.falseRecord(answer); untruth != "" {
			a.violate(Transactions, "%s gave the record %+v of order %+v, but %s", a.who(answer.Call), answer.Orders, answer.Order, untruth)
		}
	}
	a.checkLastingEnd()
}

func kindOf(t *spec.Transaction) string {
	switch {
	case kindOfRight(t) != "":
		return kindOfRight(t)
	case t.Cancels():
		return "cancels"
	case t.Migration != nil:
		return "migrations"
	case t.Steps > 1:
		return "steps of payrolls"
	case t.Made:
		return "made IDs"
	case t.Date != 0:
		return "dated IDs"
	}
	return "IDs alone"
}

// anchoredState is the ledger and the time of the last batch that was anchored by some moment.
func (a *audit) anchoredState(by record.Time) (state *spec.Ledger, millis uint64) {
	for height := uint64(len(a.final)); height > 0; height-- {
		if batches := a.final[height].Batches; len(batches) > 0 && a.anchoredBy(height, by) {
			tip := batches[len(batches)-1]
			return a.stateAfter(tip), a.batchTimes[tip]
		}
	}
	return a.Opening, 0
}

// closedBy says whether the chain that was anchored by some moment refused a transaction for a reason that lasts.
func (a *audit) closedBy(t *spec.Transaction, reason error, by record.Time) bool {
	state, _ := a.anchoredState(by)
	return state == nil || errors.Is(state.Closes(t), reason) || errors.Is(reason, spec.ErrTooOld) && t.Since <= state.Table.Floor
}

func (a *audit) unfunded(t *spec.Transaction) bool {
	opening, known := a.Opening.Accounts[t.Payer]
	return known && t.Total > 2*opening.Balance
}

func (a *audit) mayRefuse(t *spec.Transaction, r record.Rebuff) bool {
	switch r.Code + " " + r.Refusal {
	case "expired ":
		return t.Expiry < uint64(r.Answered+clockSkew)/1000
	case "order_closed taken":
		return a.closedBy(t, spec.ErrOrderOver, r.Answered)
	case "order_closed too_old":
		return a.closedBy(t, spec.ErrTooOld, r.Answered)
	case "refused funds":
		return a.unfunded(t)
	case "refused cutover", "refused must_migrate", "refused unconverted": // a node may lag behind its payer's migration
		return slices.ContainsFunc(a.Transactions, func(other *spec.Transaction) bool { return other.Payer == t.Payer && other.Migration != nil })
	case "refused id_taken":
		return slices.ContainsFunc(a.Transactions, func(other *spec.Transaction) bool {
			return other.OrderID == t.OrderID && other.Payer == t.Payer && other.Date != t.Date
		})
	case "unknown_sender no_payer": // a node may lag behind its funding
		_, known := a.Opening.Accounts[t.Payer]
		return !known
	}
	return r.Code == "refused" && a.mayRefuseRight(t, r.Refusal)
}

// falseEnd says what is wrong with the reason for which a transaction, or one of its revoked entries, was called dropped.
func (a *audit) falseEnd(r record.Receipt, t *spec.Transaction) string {
	if again, entered := a.outcomes[t.ID()]; entered {
		if a.count("revoked entries that came back with another ID"); r.Reason != spec.Replaced || !a.anchoredBy(again.height, r.Answered) {
			return "its transaction had not become final in another batch"
		}
		return ""
	}
	_, millis := a.anchoredState(r.Answered)
	if a.count("transactions dropped: " + r.Reason); r.Reason == spec.Expired && millis/1000 > t.Expiry ||
		r.Reason == spec.Replaced && a.closedBy(t, spec.ErrOrderOver, r.Answered) || r.Reason == "too_old" && a.closedBy(t, spec.ErrTooOld, r.Answered) {
		return ""
	}
	return "no block anchored by then showed that"
}

func (a *audit) falseRecord(answer record.Lasting) string {
	id := answer.Batch.ID()
	height, anchored := a.anchoredHeights[id]
	if !anchored || !a.anchoredBy(height, answer.Answered) || answer.Since != answer.Batch.Time/1000 {
		return "its since is not that of a batch that was anchored"
	}
	state := a.stateAfter(id)
	if state == nil || len(answer.Orders) != 1 {
		return ""
	}
	want, said := state.Records[state.RecordOf(spec.KindOrder, answer.Order)], answer.Orders[0]
	a.count("lasting records " + said.State)
	if want == nil && said.State != "unknown" ||
		want != nil && (said.State != []string{"", "open", "paid", "cancelled", "old"}[want[0]] || !slices.Equal(said.Steps, spec.StepsIn(want))) ||
		answer.Cutover != state.Cutover(answer.Order.Payer) {
		return "the audit's ledger has another"
	}
	if answer.Proof == nil {
		return ""
	}
	a.count("proofs of records")
	proven, err := answer.Proof.Find(answer.Batch.LedgerRoot, spec.KindOrder, answer.Order)
	if err != nil {
		return "in its proof " + err.Error()
	} else if !bytes.Equal(proven, want) {
		return "its proof shows another"
	}
	return ""
}

// checkLastingEnd wants every order with no date closed at the end, if its payer has the money and its signers the right.
func (a *audit) checkLastingEnd() {
	state, _ := a.anchoredState(a.End)
	for id, t := range a.transactions {
		if state == nil || t.Date != 0 || a.unfunded(t) || a.mayLackRight(t) {
			continue
		}
		if kept := state.Records[state.RecordOf(spec.KindOrder, t.Key())]; kept == nil || kept[0] == spec.StateOpen {
			a.violate(Liveness, "at the end the order of transaction %v is neither paid nor cancelled", id)
		}
	}
}
