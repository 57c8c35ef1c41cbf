package intake

import (
	"io"
	"sync/atomic"

	"harbor.example/kestrel/api"
)

// A Budget bounds something that calls hold for as long as their clients like.
type Budget struct {
	name  string
	limit int64
	used  atomic.Int64
}

// NewBudget returns a budget of limit things. Their name goes into its refusals.
func NewBudget(limit int64, name string) *Budget { return &Budget{name: name, limit: limit} }

// Take lets one holder alone pass the limit, or it could never be served.
func (b *Budget) Take(n int) error {
	if used := b.used.Add(int64(n)); used > b.limit && used > int64(n) {
		b.Give(n)
		return api.Refuse(api.CodeOverloaded, "this server is at its limit of %d %s", b.limit, b.name)
	}
	return nil
}

// Give returns what was taken.
func (b *Budget) Give(n int) { b.used.Add(-int64(n)) }

// Used returns how much is taken now.
func (b *Budget) Used() int64 { return b.used.Load() }

// An meter counts a body as it arrives, so a client that only promises a large one holds nothing.
type meter struct {
	from   io.Reader
	budget *Budget
	taken  int
}

// Meter charges what is read of body to the budget, until Release.
func (b *Budget) Meter(body io.Reader) *meter { return &meter{from: body, budget: b} }

func (u *meter) Read(buf []byte) (int, error) {
	n, err := u.from.Read(buf)
	if n > 0 {
		if err := u.budget.Take(n); err != nil {
			return 0, err
		}
		u.taken += n
	}
	return n, err
}

// Release gives back all that was read.
func (u *meter) Release() { u.budget.Give(u.taken) }
