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

// These are about what it costs to read the table of orders, and a transaction's records.
const (
	tableReads = 3
	trieReads  = 26
)

// JudgingCost is about the work of finding a payment's Standing, where that of a nonce takes 1.
func JudgingCost(p *chain.Payment) int {
	switch {
	case p.Attached != nil:
		return p.Room() + tableReads + trieReads
	case p.Kind().NamesOrder():
		return 1 + tableReads
	}
	return 1
}
