package ledger

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/trie"
)

// force pays a forced withdrawal as its lasting order, or fails it for nothing. It never refuses one, since that would hold up the rest.
func (m *moving) force(entry *chain.Payment) chain.Result {
	f, rules, result := entry.Forcing(), m.book.Rules(), chain.Paid
	if rules.OpeningFee > 0 { // for the order's record
		result = chain.PaidOpening
	}
	payer, account := m.lookUp(entry.From)
	exit, _ := m.lookUp(entry.To)
	fee, record := rules.Charge(result), tx.RecordKey(uint32(payer), tx.KindOrder, f.Order)
	settings := tx.ReadSettings(m.records.get(tx.RecordKey(uint32(payer), tx.KindSettings, chain.OrderKey{})))
	if entry.IsStale() && f.HeedsStamp && m.size() < mostOpened {
		m.credit(entry.To, 0) // it may have opened the exit for revoked withdrawals, which paid no fee for that
	}
	switch cost, fits := add(entry.Amount, fee); {
	case entry.IsStale(), f.Yields && m.Owed().any(): // or it would beat the payments that a reset has revoked
		return chain.Failed
	case payer == absent || settings.ControllersAddress(entry.From) != f.Controller || m.records.get(record) != nil:
		return chain.Failed
	case f.HeedsStamp && m.orders.hasStamp(uint32(payer), f.Order, m.second), f.NoPast && settings.Cutover(account) != 0:
		return chain.Failed
	case !fits || cost > account.Balance || fee > f.MaxFee || (exit == absent && m.size() >= mostOpened):
		return chain.Failed
	}
	terms := tx.TermsOf(tx.Transfer{To: entry.To, Amount: entry.Amount, Reference: tx.ShortReference(entry.Reference)})
	m.records.set(trie.Record{Key: record, Value: tx.Order{State: tx.Done, Terms: terms}.Append(nil)})
	if settings.Cutover(account) != tx.Never { // one that has yet to migrate may be censored too, and goes on as it was
		m.gain(payer).nonce += flagsStep((chain.ConvertedFlag | chain.NoPlainFlag) &^ account.Nonce)
	}
	m.gain(payer).balance -= entry.Amount + fee
	m.credit(entry.To, entry.Amount)
	m.credit(rules.FeeAccount, fee)
	return result
}

// any reports that some orphan is not known to be settled.
func (o Owed) any() bool {
	return slices.ContainsFunc(o, func(a chain.Arrears) bool { return a.FirstOwed(a.From) <= a.Tip.Seq })
}
