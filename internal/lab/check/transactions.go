package check

import (
	"errors"
	"math"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/internal/lab/rules"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// transacted is the model's part for transactions.
type transacted struct {
	*rules.Transactions
	// stamps has the second in which each caller's dated ID was last taken.
	stamps map[orderMark]uint64
	// records counts all that the table was given. While that is within smallestTable, it has forgotten none under a day old.
	records, smallestTable int
	// entered counts the transactions. attached has the bytes of those that the batch in hand has yet to show.
	entered  int
	attached []byte
}

// A world is the model as the rules for transactions see it. It holds the chain to what those rules promise
// a signer who follows them, whatever the table has forgotten.
type world struct {
	*model
	// knownWallets says that all the accounts are test wallets, or made up by a load.
	knownWallets bool
}

func (w world) Find(address chain.Key) (chain.Account, bool) {
	return w.account(address, w.knownWallets)
}

func (w world) Open(address chain.Key) *chain.Account {
	account, _ := w.open(address, w.knownWallets)
	return account
}

func (world) Lapsed(chain.Key, uint64) bool { return false }

func (w world) Entered(order rules.OrderID, _ uint64) bool { return w.orders[w.mark(order)] }

func (w world) Stamped(undated rules.OrderID, since uint64) bool {
	const day = 24 * 60 * 60
	mark := w.mark(undated)
	second, stamped := w.stamps[mark]
	if !stamped { // then it is a plain order's own record, of an age that the model does not keep
		return w.orders[mark] && w.records <= w.smallestTable
	}
	return second >= since || (second+day > since && w.records <= w.smallestTable)
}

func (w world) Keep(r rules.Record) {
	w.orders[w.mark(r.OrderID)] = true
	w.records++
}

// noteTable takes the order_table of rules that come into force.
func (m *model) noteTable(size int) {
	if size == 0 {
		size = chain.DefaultOrderTable
	}
	m.smallestTable = min(m.smallestTable, size)
}

func newTransacted() transacted {
	return transacted{Transactions: rules.NewTransactions(), stamps: map[orderMark]uint64{}, smallestTable: math.MaxInt}
}

// roomNeeded counts a batch's entries, with its longest transaction as one, since that may pass max_batch.
func roomNeeded(entries []api.Entry) int {
	longest, run := 0, 0
	for i := range entries {
		if p := &entries[i].Payment; p.Signed() || p.IsLead() {
			run = 0
		} else {
			run++
		}
		longest = max(longest, run)
	}
	return len(entries) - longest
}

// transact executes the transaction that some entries begin with, and returns how many are its own.
func (m *model) transact(entries []api.Entry) (length int) {
	var bytes []byte
	var t *tx.Signed
	err := errors.New("it follows no lead")
	if entries[0].Payment.IsLead() {
		bytes, m.attached = chain.CutAttached(m.attached)
		t, err = tx.Decode(m.chainID, bytes)
	}
	if err == nil && rules.Entries(t) > len(entries) {
		err = errors.New("its batch ends before its last transfer")
	}
	if err != nil {
		m.add(Ledger, "entry %s is not of a whole transaction: %v", entries[0].ID, err)
		m.charged = append(m.charged, 0)
		return 1
	}
	length = rules.Entries(t)
	m.charged = append(append(m.charged, m.enter(t, entries[:length])), make([]uint64, length-1)...)
	return length
}

// enter returns the transaction's fee.
func (m *model) enter(t *tx.Signed, entries []api.Entry) (fee uint64) {
	payments := make([]chain.Payment, len(entries))
	for i := range entries {
		if payments[i] = entries[i].Payment; !entries[i].Paid || payments[i].ID(m.chainID) != entries[i].ID {
			m.add(Ledger, "entry %d of transaction %s has failed, or has another's ID", i, t.ID())
		}
	}
	// A load's numbered payment is a transaction's one transfer.
	fromLoad := len(t.Transfers()) == 1 && load.FromLoad(payments[len(payments)-1].Reference)
	if !fromLoad {
		if err := t.Verify(keys.Verifier{}); err != nil {
			m.add(Ledger, "transaction %s is not what its keyholders signed: %v", t.ID(), err)
		}
		m.trustParties(t, payments)
	}
	second := entries[0].Time.Seconds()
	verdict, err := m.JudgeInReplay(world{m, fromLoad}, m.rules, t, second, m.feeSaid(payments))
	if errors.Is(err, rules.ErrEntered) || errors.Is(err, rules.ErrIDTaken) {
		m.add(AtMostOnce, "transaction %s has entered, but %v", t.ID(), err)
	} else if err != nil {
		m.add(Ledger, "transaction %s has entered, but %v", t.ID(), err)
	}
	if err != nil {
		return 0
	}
	if err := verdict.CheckEntries(t, payments); err != nil {
		m.add(Ledger, "transaction %s: %v", t.ID(), err)
	}
	verdict.Apply()
	m.feeAccount.Balance += verdict.Fee
	m.entered++
	if e := t.Envelope(); !e.Made && !e.Lasting() {
		m.stamps[m.mark(rules.IDOf(t.Payer(), e.UndatedKey()))] = second
	}
	for _, transfer := range t.Transfers() {
		if transfer.To.IsExit() {
			m.books.unclaimed[transfer.To] = append(m.books.unclaimed[transfer.To], withdrawal{m.books.seq, transfer.Amount})
		}
	}
	return verdict.Fee
}

// trustParties is trustOpenings for a transaction's payer and sponsor.
func (m *model) trustParties(t *tx.Signed, entries []chain.Payment) {
	sent := t.Sum()
	for i := range entries {
		if posting, isPosting := tx.ReadPosting(&entries[i]); isPosting {
			needs := posting.Fee + posting.Held + sent
			m.trust(posting.Account, needs-min(needs, posting.Freed))
			sent = 0
		}
	}
}
