package rules

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// Entries returns how many of a batch's are the transaction's: its lead, its postings and its transfers.
func Entries(t *tx.Signed) int {
	if t.Envelope().Sponsor != nil {
		return 3 + len(t.Transfers())
	}
	return 2 + len(t.Transfers())
}

// CheckEntries says how a transaction's entries differ from what it did. There must be as many as Entries says.
func (v *Verdict) CheckEntries(t *tx.Signed, entries []chain.Payment) error {
	if entries[0] != t.Lead() {
		return errors.New("its lead is another's")
	}
	for i, want := range v.Postings {
		if got, sound := tx.ReadPosting(&entries[1+i]); !sound || got != want {
			return fmt.Errorf("it has the posting %+v, where the model has %+v", got, want)
		}
	}
	transfers := t.Transfers()
	for i, transfer := range transfers {
		want := tx.Paid{Transaction: t.ID(), Payer: t.Payer(), Count: v.Count - uint64(len(transfers)-1-i), Transfer: transfer}
		if got, sound := tx.ReadTransfer(&entries[1+len(v.Postings)+i]); !sound || got != want {
			return fmt.Errorf("it has the transfer %+v, where the model has %+v", got, want)
		}
	}
	return nil
}
