package migrate

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/tx"
)

// endedByBooks returns the keys under which today's wallets would pay the books' undated orders and their payrolls again.
func (p *past) endedByBooks() map[chain.OrderKey]ending {
	ended, begun := map[chain.OrderKey]ending{}, map[debt]bool{}
	for i := range p.debts {
		switch d := &p.debts[i]; {
		case d.Payroll != "" && d.State != "recorded":
			begun[debt{Payroll: d.Payroll, Placed: d.Placed}] = true
			begun[debt{Payroll: d.Payroll}] = true // the book refused a repeat that had lost its date
		case d.Payroll == "" && d.Placed == 0:
			if e, key := p.ofSingle(d), client.OldOrder(p.payer, d.ID, nil).Key; e.fate != Owed {
				ended[key] = ended[key].or(e)
			}
		}
	}
	for d := range begun {
		ended[client.OldPayroll(p.payer, d.Payroll, d.Placed).Key] = ending{}
	}
	return ended
}

// onlyCertain leaves out the orders that are in doubt only since the nodes lack payments. An import would bar them for good.
func (p *past) onlyCertain(ended map[chain.OrderKey]ending) (map[chain.OrderKey]ending, error) {
	whole := *p
	whole.lacking = 0
	certain := whole.endedByBooks()
	if len(certain) == len(ended) {
		return ended, nil
	}
	return certain, fmt.Errorf("%d of the books' orders may have paid, and are not guarded: %w", len(ended)-len(certain), client.ErrNeedsArchive)
}

// addEndedByLedger adds every series, and every plain order that no book shows to be dated. A key does not show whether it has a date.
func (p *past) addEndedByLedger(ended map[chain.OrderKey]ending) {
	dated := map[chain.OrderKey]bool{}
	for _, d := range p.debts {
		if d.Payroll == "" && d.Placed != 0 {
			dated[chain.Order{Payer: p.payer, ID: d.ID, Placed: d.Placed}.Key()] = true
		}
	}
	for key := range p.table {
		if key.InSeries() {
			ended[key.Stop()] = ending{}
		} else if e := p.byLedger(key); e.fate != Owed && key != chain.ConversionKey && !dated[key] {
			ended[key] = ended[key].or(e)
		}
	}
}

func (p *past) imports(ended map[chain.OrderKey]ending) (imports []tx.Import) {
	for key, e := range ended {
		old := tx.Import{Key: key}
		if e.fate == Paid {
			old.Terms = client.OldOrder(p.payer, "", new(e.transfer())).Terms
		}
		imports = append(imports, old)
	}
	return imports
}

func (t terms) transfer() tx.Transfer {
	return tx.Transfer{To: t.To, Amount: t.Amount, Reference: tx.ShortReference(t.Reference)}
}
