package ledger

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/tx"
)

// A Filling is the body of a batch that is being made, with its entries' IDs. Those of transactions are whole only after Hash.
type Filling struct {
	Body []byte
	IDs  []chain.Hash
	// Transactions are those that have entered.
	Transactions []*tx.Signed
	// unhashed are the indexes of the entries that lack their bindings and IDs.
	unhashed []int
}

// Add takes what has just entered an execution.
func (f *Filling) Add(e *Execution, p *chain.Payment, id *chain.Hash, result chain.Result) {
	if p.Attached == nil {
		f.Body, f.IDs = chain.AppendEntry(f.Body, p, result), append(f.IDs, *id)
		return
	}
	t := tx.Of(p)
	f.Body, f.IDs = t.AppendUnbound(f.Body, e.Effect()), append(f.IDs, t.ID())
	for range t.Entries() - 1 {
		f.unhashed, f.IDs = append(f.unhashed, len(f.IDs)), append(f.IDs, chain.Hash{})
	}
	f.Transactions = append(f.Transactions, t)
}

// Hash binds transactions' entries and fills in their IDs. Many together use all the lanes and cores, and one transaction's would use neither.
func (f *Filling) Hash(chainID chain.Hash) {
	const inCache = 128
	cores.Split(len(f.unhashed), func(from, to int) {
		for some := range slices.Chunk(f.unhashed[from:to], inCache) {
			tx.Bind(f.Body, some)
			chain.FillEntryIDs(f.IDs, chainID, f.Body, some)
		}
	})
	f.unhashed = f.unhashed[:0]
}

// Attached copies the transactions' bytes only once, since a list that grew would copy them five times.
func (f *Filling) Attached() (all []byte) {
	size := 0
	for _, t := range f.Transactions {
		size += chain.AttachedSize(t.Bytes())
	}
	all = slices.Grow(all, size)
	for _, t := range f.Transactions {
		all = chain.Attach(all, t.Bytes())
	}
	return all
}
