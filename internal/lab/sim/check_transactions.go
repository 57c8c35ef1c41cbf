package sim

import (
	"bytes"
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/rules"
	"harbor.example/kestrel/tx"
)

const (
	checkEntries = "a transaction's entries explain its balances"
	checkRecords = "a proof of records is true"
)

// A ledgerAt is a batch's state as the rules for transactions see it.
type ledgerAt struct {
	*rules.Orders
	accounts map[chain.Key]chain.Account
	// opened has the accounts that a verdict has changed, until they go back.
	opened map[chain.Key]*chain.Account
}

func (l ledgerAt) Find(address chain.Key) (chain.Account, bool) {
	account, exists := l.accounts[address]
	return account, exists
}

func (l ledgerAt) Open(address chain.Key) *chain.Account {
	if l.opened[address] == nil {
		l.opened[address] = new(l.accounts[address])
	}
	return l.opened[address]
}

// transact follows the transaction whose lead is at an index, and returns how many entries it has. attached is what is left of the batch's.
func (m *model) transact(state *batchState, index int, attached *[]byte) int {
	pay := m.w.wallets.byID[new(state.body.Payment(index)).ID(m.w.chainID)]
	var stored []byte
	if stored, *attached = chain.CutAttached(*attached); pay == nil || !bytes.Equal(stored, pay.Attached.Bytes) {
		m.w.fail("batches are valid", "batch %d holds a transaction that no wallet signed", state.header.Seq)
	}
	t := tx.Of(&pay.Payment)
	m.checkBill(pay, state)
	ledger := ledgerAt{state.orders, state.accounts, map[chain.Key]*chain.Account{}}
	verdict, err := state.lasting.JudgeInReplay(ledger, state.charged, t, state.header.Time.Seconds(), state.feeSaid(index))
	if err != nil {
		m.w.fail("batches are valid", "transaction %s has entered, though %v", short(pay.id), err)
	}
	entries := make([]chain.Payment, rules.Entries(t))
	for i := range entries {
		if index+i >= state.body.Len() || state.body.Result(index+i) != chain.Paid {
			m.w.fail(checkEntries, "entry %d of transaction %s is missing, or has another result", i, short(pay.id))
		}
		entries[i] = state.body.Payment(index + i)
	}
	if err := verdict.CheckEntries(t, entries); err != nil {
		m.w.fail(checkEntries, "transaction %s: %v", short(pay.id), err)
	}
	verdict.Apply()
	for address, account := range ledger.opened {
		state.accounts[address] = *account
	}
	state.credit(state.charged.FeeAccount, verdict.Fee)
	pay.places = append(pay.places, place{state, index})
	m.noteTransaction(pay, state)
	return len(entries)
}

// checkBill judges a transaction that is entering a chain by what its workers meant, and not by the ledger's rules.
func (m *model) checkBill(pay *payment, state *batchState) {
	own := tx.Of(&pay.Payment)
	for _, other := range pay.bill.signed {
		if _, entered := other.placeIn(state); !entered {
			continue
		}
		t := tx.Of(&other.Payment)
		if t.IsCancel() || t.Envelope().Steps == 1 || (!own.IsCancel() && (t.Step() == own.Step() || t.Envelope().Root != own.Envelope().Root)) {
			m.w.fail(checkOrderOnce, "transaction %s enters batch %d after %s, for the same ID", short(pay.id), state.header.Seq, short(other.id))
		}
	}
}

// refusalAt says why a transaction could not follow a batch, whatever the time.
func (p *payment) refusalAt(tip *batchState) error {
	t := tx.Of(&p.Payment)
	_, err := tip.lasting.Judge(ledgerAt{Orders: tip.orders, accounts: tip.accounts}, tip.rules, t, t.NotBefore())
	return err
}

// isBarredAt reports that a transaction could not follow a batch, and not for want of anything that a pool waits for.
func (p *payment) isBarredAt(tip *batchState) bool {
	err := p.refusalAt(tip)
	return errors.Is(err, rules.ErrEntered) || errors.Is(err, rules.ErrTotal) || errors.Is(err, rules.ErrLapsed) || errors.Is(err, rules.ErrNoRight)
}

// transactionReasons is orderReasons for a transaction.
func (p *payment) transactionReasons(final *batchState) (reasons []chain.Reason) {
	if err := p.refusalAt(final); errors.Is(err, rules.ErrEntered) || errors.Is(err, rules.ErrTotal) {
		reasons = append(reasons, chain.ReasonReplaced)
	}
	if tx.Of(&p.Payment).Since() <= final.orders.Floor {
		reasons = append(reasons, chain.ReasonTooOld)
	}
	return reasons
}

// gives is how much a payment or a transaction pays an address, if it pays.
func (p *payment) gives(address chain.Key) (sum uint64) {
	if p.bill == nil && p.To == address {
		return p.Amount
	} else if p.bill == nil {
		return 0
	}
	for _, transfer := range tx.Of(&p.Payment).Transfers() {
		if transfer.To == address {
			sum += transfer.Amount
		}
	}
	return sum
}

// askRecord judges the node's proof of a lasting order, and of all that its payer has reserved.
func (p *process) askRecord(pay *payment) {
	if pay.bill == nil || !p.w.dice.chance(0.2) {
		return
	}
	key := tx.Of(&pay.Payment).Envelope().UndatedKey()
	final, err := p.store.ProveRecords(pay.From, tx.Query{Kind: tx.KindOrder, Order: key}, tx.Query{Kind: tx.KindGrant}, tx.Query{Kind: tx.KindHold})
	if err != nil {
		return
	}
	view, err := final.Records.Verify(&final.Batch, pay.From)
	if err != nil {
		p.w.fail(checkRecords, "%s: %v", p, err)
	}
	order, noOrder := view.Order(key)
	reserved, noHolds := view.Reserved()
	model := p.w.model.batch(final.Batch.ID()).lasting
	want := model.Orders[rules.IDOf(pay.From, key)]
	if err := errors.Join(noOrder, noHolds); err != nil || !want.Is(order) || reserved != model.Reserved()[pay.From] {
		p.w.fail(checkRecords, "%s proves %+v and holds of %d, where the order is %q (%v)", p, order, reserved, want.State, err)
	}
	p.w.counts["record is "+order.State.String()]++
}

// noteTransaction counts what a sweep must reach.
func (m *model) noteTransaction(pay *payment, state *batchState) {
	t := tx.Of(&pay.Payment)
	e, step := t.Envelope(), t.Operations()
	for name, holds := range map[string]bool{
		"entered: cancel": t.IsCancel(), "entered: step": e.Steps > 1, "entered: transaction": e.Steps == 1 && len(step.Transfers) > 0,
		"entered: grant": step.Grant != nil, "entered: end": len(step.Ends) > 0, "entered: control": step.Control != nil, "entered: migrate": step.Migrate != nil,
		"entered under a grant": e.Payer.HasGrant(), "entered with a sponsor": e.Sponsor != nil,
		"transaction larger than max_batch":           pay.Room() > state.rules.MaxBatch,
		"transaction in a second batch after a reset": len(pay.places) > 1 && m.fork() > 0,
		"transaction enters a full table":             state.orders.Floor > 0,
	} {
		if holds {
			m.w.counts[name]++
		}
	}
}

// fee is what the receipt at a place must show.
func (at place) fee() (fee uint64) {
	body := at.batch.body
	if !new(body.Payment(at.index)).IsLead() {
		return at.batch.charged.Charge(body.Result(at.index))
	}
	for i := at.index + 1; i < body.Len(); i++ {
		posting, isPosting := tx.ReadPosting(new(body.Payment(i)))
		if !isPosting {
			break
		}
		fee += posting.Fee
	}
	return fee
}
