package chain

// A Cost is what a payment, a transaction or a number of them take of a node. A bound counts the part that it protects,
// since one transaction may be a thousand of any.
type Cost struct {
	// Entries and Bytes are those in a batch. The bytes include what is attached.
	Entries, Bytes int
	// Work is that of so many plain payments, in signatures and operations.
	Work int
	// Openings is the most accounts and lasting records that it can add to the ledger.
	Openings int
	// Room is what counts toward max_batch. An item's is as many plain payments as take its entries, its work or its own bytes.
	Room int
}

// Plus adds two up.
func (c Cost) Plus(d Cost) Cost {
	return Cost{c.Entries + d.Entries, c.Bytes + d.Bytes, c.Work + d.Work, c.Openings + d.Openings, c.Room + d.Room}
}

// Cost returns a plain payment's, or that of a handle's transaction.
func (p *Payment) Cost() Cost {
	if p.Attached == nil {
		return Cost{Entries: 1, Bytes: EntrySize, Work: 1, Openings: 1, Room: 1}
	}
	return p.Attached.Cost
}

// CostOf adds up that of some payments.
func CostOf(payments []Payment) (sum Cost) {
	for i := range payments {
		sum = sum.Plus(payments[i].Cost())
	}
	return sum
}
