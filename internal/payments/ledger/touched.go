package ledger

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// SpenderOf returns the account that an entry is from: its sender, or a transaction's payer or sponsor.
// Only such an entry, the time and the floor can close a payment of that account.
func SpenderOf(entry *chain.Payment) chain.Key {
	if entry.Kind() != chain.KindSpare {
		return entry.From
	}
	if lead, isLead := tx.ReadLead(entry); isLead {
		return lead.Payer
	}
	return chain.Key(entry.Signature[:]) // tx.ReadPosting would also check the entry's hash
}

// trieReads is about what a transaction's records cost to read, in plain payments.
const trieReads = 29

// JudgingCost is about the work of finding a payment's Standing, where a plain one takes 1.
func JudgingCost(p *chain.Payment) int {
	if p.Attached == nil {
		return 1
	}
	return trieReads + p.Room()
}
