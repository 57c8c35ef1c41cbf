package migrate

import (
	"cmp"

	"harbor.example/kestrel/chain"
)

// An orderPage is a change to the book of a Go wallet that paid plain orders: formats 5 and 6.
type orderPage struct {
	Orders    []debt              `json:"orders"`
	Withdrawn []string            `json:"withdrawn"`
	Records   []chain.OrderRecord `json:"records"`
	// Released names the file of a book from before orders, and gives its size when this book took it in.
	Released string `json:"released"`
	noncePage
}

func (b *books) readOrderBook(path string) (released string, err error) {
	pages, _, err := readLog[orderPage](path)
	latest, compared := map[string]debt{}, uint64(0)
	for _, p := range pages {
		for _, id := range p.Withdrawn {
			delete(latest, id)
		}
		for _, d := range p.Orders {
			latest[d.ID] = d
		}
		b.records, released = append(b.records, p.Records...), cmp.Or(p.Released, released)
		compared = max(compared, b.noteNonces(p.noncePage, true))
	}
	for _, d := range latest {
		b.noteEnded(&d, compared)
		b.debts = append(b.debts, d)
	}
	return released, err
}
