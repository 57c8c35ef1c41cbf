package txmodel

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/tx"
)

const (
	fee  = 1
	tick = tx.MaxLife / 6
	day  = 24 * 60 * 60
)

func address(name string) chain.Key { return chain.Key(tx.HashID(name)) }

var (
	payer, bank, feeAccount = address("first key"), address("bank"), address("fees")
	payees                  = []string{"payee", "ann", "bob", "cy", "zed", "al", "thief"}
)

// A row is a transfer. Only the checks know which debt it pays.
type row struct {
	debt, to string
	amount   uint64
}

func (r row) transfer() tx.Transfer {
	return tx.Transfer{To: address(r.to), Amount: r.amount, Reference: tx.ShortReference(chain.SingleOrderKey(payer, tx.HashID(r.debt), 0).Number)}
}

// A message is a plain payment, a transaction, a gift from the bank, or nothing. The rest is for the checks and the archive.
type message struct {
	payment *chain.Payment
	signed  *tx.Signed
	gift    uint64

	id     string
	date   uint64
	row    *row
	signer signer
	// saw is how many items its signer's view had, or -1 if a wallet did not sign it.
	saw int
}

// An item is one that the payer's count stands for: a record of the table, or a transaction's transfer.
type item struct {
	chain.OrderRecord
	isTransfer bool
	by         *message
}

func (i *item) isPlain() bool { return i.by.payment != nil }

// A credit is what a reader that knows no transactions takes from an entry.
type credit struct {
	id string
	row
	signer signer
}

// A view is the ledger after one batch. Its items stand for archives, and for nodes that keep the table's old spans.
type view struct {
	header  chain.BatchHeader
	by      *message
	change  *ledger.Change
	second  uint64
	floor   uint64
	account chain.Account
	prove   func(...tx.Query) (*tx.Proof, error)
	items   []*item
	credits []credit
}

func (v *view) proven(q ...tx.Query) *tx.View {
	return must.Get(must.Get(v.prove(q...)).Verify(&v.header, payer))
}

func (v *view) settings() tx.Settings { return must.Get(v.proven(tx.Query{}).Settings()) }

func (v *view) cutover() uint64 { return v.settings().Cutover(v.account) }

func (v *view) order(key chain.OrderKey) tx.Order {
	return must.Get(v.proven(tx.Query{Kind: tx.KindOrder, Order: key}).Order(key))
}

func (v *view) grants() map[chain.OrderKey]tx.Granted {
	return must.Get(v.proven(tx.Query{Kind: tx.KindGrant}).Grants())
}

func (v *view) inTable(i *item) bool { return !i.isTransfer && i.Second > v.floor }

func (v *view) find(key chain.OrderKey) *item {
	if at := slices.IndexFunc(v.items, func(i *item) bool { return i.Key == key }); at >= 0 {
		return v.items[at]
	}
	return nil
}

func (v *view) stamped(undated chain.OrderKey) bool {
	return slices.ContainsFunc(v.items, func(i *item) bool { return i.Key == undated && v.inTable(i) && v.second-i.Second < day })
}

// A line is the real ledger, and a view after each of its batches.
type line struct {
	state  *ledger.State
	views  []*view
	supply uint64
}

func newLine(balance uint64, table int, second uint64) *line {
	wallets := []ledger.Wallet{{Address: payer, Balance: balance}, {Address: bank, Balance: 1 << 40}}
	rules := chain.LedgerRules{Fee: fee, FeeAccount: feeAccount, OrderTable: table}
	l := &line{state: must.Get(ledger.Open(ledger.Wallets(wallets), rules, chain.BatchRef{})).Branch(), supply: balance + 1<<40}
	l.views = []*view{l.look(chain.BatchHeader{Time: chain.Time(1000 * second), LedgerRoot: l.state.Root()})}
	return l
}

func (l *line) head() *view { return l.views[len(l.views)-1] }

func (l *line) look(header chain.BatchHeader) *view {
	v := &view{header: header, second: header.Time.Seconds(), floor: l.state.Orders().Floor()}
	v.account, _, _ = l.state.Account(payer)
	v.prove, _ = l.state.ProveRecords(payer)
	return v
}

// build returns the batch of one message, or why that may not enter.
func (l *line) build(m *message, second uint64) (batch *chain.Batch, refusal string) {
	var payments []chain.Payment
	switch from, _, _ := l.state.Account(bank); {
	case m.signed != nil:
		payments = append(payments, m.signed.Handle())
	case m.payment != nil:
		payments = append(payments, *m.payment)
	case m.gift > 0:
		payments = append(payments, chain.Payment{From: bank, To: payer, Amount: m.gift, Nonce: from.Nonce, Expires: second})
	}
	batch = &chain.Batch{Header: chain.BatchHeader{Seq: uint64(len(l.views)), Time: chain.Time(1000 * second)}}
	e := l.state.Begin(batch.Header.Time)
	defer e.Abandon()
	e.Run(l.state, payments, nil, func(_ int, result chain.Result, why string) bool {
		if refusal = why; why == "" && m.signed != nil {
			batch.Body, batch.Attached = m.signed.AppendBody(nil, e.Effect()), chain.Attach(nil, m.signed.Bytes())
		} else if why == "" {
			batch.Body = chain.AppendEntry(nil, &payments[0], result)
		}
		return true
	})
	return batch, refusal
}

// extend adds a batch as a voter would, and checks that its entries explain every balance.
func (l *line) extend(m *message, batch *chain.Batch) {
	before, want := l.head(), l.balances()
	change := must.Get(l.state.Execute(batch))
	l.state.Apply(chain.BatchRef{Seq: batch.Header.Seq}, change, nil)
	batch.Header.LedgerRoot = l.state.Root()
	v := l.look(batch.Header)
	v.by, v.change, v.items, v.credits = m, change, slices.Clip(before.items), slices.Clip(before.credits)
	l.views = append(l.views, v)

	for i := range batch.Len() {
		p, charge := batch.Payment(i), l.state.Book().Rules().ChargeOf(new(batch.Payment(i)), batch.Result(i))
		if posting, is := tx.ReadPosting(&p); is {
			want[posting.Account] += posting.Freed - posting.Held - posting.Fee
			want[feeAccount] += posting.Fee
		}
		want[p.From] -= charge
		want[feeAccount] += charge
		if batch.Paid(i) && p.Kind().Credits() {
			want[p.From] -= p.Amount
			want[p.To] += p.Amount
			v.noteCredit(m, &p)
		}
	}
	for account, balance := range l.balances() {
		check(want[account] == balance, "entries and postings don't explain a balance")
	}
	v.noteRecords(l.state, m)
}

func (v *view) noteCredit(m *message, p *chain.Payment) {
	if p.From != payer {
		return
	}
	check(m.row != nil && m.row.transfer() == tx.Transfer{To: p.To, Amount: p.Amount, Reference: tx.ShortReference(p.Reference)}, "an entry pays what nobody signed")
	if v.credits = append(v.credits, credit{m.id, *m.row, m.signer}); p.IsTransfer() {
		v.items = append(v.items, &item{isTransfer: true, by: m})
	}
}

// noteRecords takes the batch's from the real table.
func (v *view) noteRecords(state *ledger.State, m *message) {
	orders, _ := state.OrdersOf(payer)
	for _, r := range must.Get(orders.Records(chain.AllOrders, v.second)) {
		if !slices.ContainsFunc(v.items, func(i *item) bool { return i.OrderRecord == r }) {
			v.items = append(v.items, &item{OrderRecord: r, by: m})
		}
	}
}

func (l *line) balances() map[chain.Key]uint64 {
	all := map[chain.Key]uint64{}
	for _, key := range everyone {
		account, _, _ := l.state.Account(key)
		all[key] = account.Balance
	}
	return all
}

var everyone = func() []chain.Key {
	all := []chain.Key{payer, bank, feeAccount}
	for _, name := range payees {
		all = append(all, address(name))
	}
	return all
}()

// revert undoes the batches after one, and returns their messages.
func (l *line) revert(to int) (orphans []*message) {
	var changes []*ledger.Change
	for _, v := range l.views[to+1:] {
		orphans, changes = append(orphans, v.by), append(changes, v.change)
	}
	l.views = l.views[:to+1]
	l.state.Undo(chain.BatchRef{Seq: uint64(to)}, changes)
	check(l.state.Root() == l.head().header.LedgerRoot, "a reset left a trace")
	return orphans
}
