package wording

import (
	"fmt"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// A Deed is what a transaction or another entry does once it is in a block.
type Deed struct {
	// Kind is empty for one payment from the payer's own balance.
	Kind string `json:"kind,omitempty"`
	// Does has a sentence for each of a transaction's operations, and begins with its transfers.
	Does       []string `json:"does,omitempty"`
	PaysNobody bool     `json:"pays_nobody,omitempty"`
	// Sponsor pays the fee in the payer's place.
	Sponsor *chain.Key `json:"sponsor,omitempty"`
}

// OfTransaction describes one step of an order.
func OfTransaction(t *tx.Signed) Deed {
	e, step := t.Envelope(), t.Operations()
	deed := Deed{Kind: kindOf(t), Does: Step(e, step, e.Payer.Account, GrantName), PaysNobody: len(step.Transfers) == 0}
	if e.Payer.HasGrant() {
		deed.Does = append(deed.Does, fmt.Sprintf("It is signed under the grant %s, by %s.", GrantName(e.Payer.Grant), Keyholders(e.Payer.Keyholders)))
	}
	if sponsor, has := t.Sponsor(); has {
		deed.Sponsor = &sponsor
	}
	return deed
}

func kindOf(t *tx.Signed) string {
	e, step := t.Envelope(), t.Operations()
	var kinds []string
	is := func(applies bool, kind string) {
		if applies {
			kinds = append(kinds, kind)
		}
	}
	switch transfers := len(step.Transfers); {
	case e.Steps > 1 && transfers > 0:
		return fmt.Sprintf("step %d of a payroll of %d steps", t.Step()+1, e.Steps)
	case transfers > 1:
		kinds = []string{fmt.Sprintf("%d payments together", transfers)}
	case transfers == 1 && e.Payer.HasGrant():
		kinds = []string{"payment under a grant"}
	case transfers == 1 && step.Len() > 1:
		kinds = []string{"payment"}
	}
	is(step.Cancel, "cancel of an order")
	is(step.Grant.Hold() > 0, "hold")
	is(step.Grant != nil && step.Grant.Hold() == 0, "grant of a limit")
	is(len(step.Ends) > 0, "end of a grant")
	is(step.Control != nil, "change of the account's controller")
	is(step.Migrates(), "migration")
	return strings.Join(kinds, " and ")
}

// OfEntry describes one that is no transaction's lead.
func OfEntry(p *chain.Payment) Deed {
	_, converts := p.Converts()
	switch spare, _ := p.Spare(); {
	case p.Kind().Credits() || p.Kind() == chain.KindUnknown:
		return Deed{}
	case p.Kind() == chain.KindClaim:
		return Deed{Kind: "claim of withdrawals"}
	case converts:
		return Deed{Kind: "conversion of the key to orders", PaysNobody: true}
	case spare == chain.SparePosting:
		return Deed{Kind: "fee and holds of a transaction", PaysNobody: true}
	}
	return Deed{Kind: entryKinds[p.Kind()], PaysNobody: true}
}

var entryKinds = map[chain.PaymentKind]string{
	chain.KindVoid: "cancel of an order", chain.KindStop: "stop of a series of orders", chain.KindChange: "change of the ledger's rules",
	chain.KindOpening: "opening of the escrow", chain.KindSpare: "start of a batch that brings revoked payments back",
}
