package ledger

import (
	"fmt"
	"math"

	"harbor.example/kestrel/chain"
)

// A covered payment may yield: it fails, so that a later one of its sender's in the same batch can have the money.
// Only builds of protocol 7 make such batches.
type yields struct {
	// asked may be nil.
	asked func(index int, p *chain.Payment) bool
	made  []chain.Payment
	// unexcused has the cheapest of each sender's whose money no later payment has needed yet.
	unexcused map[chain.Key]yield
}

type yield struct {
	index int
	cost  uint64
}

func (y *yields) check() error {
	if len(y.unexcused) == 0 {
		return nil
	}
	first := math.MaxInt
	for _, its := range y.unexcused {
		first = min(first, its.index)
	}
	return fmt.Errorf("payment %d claims to have failed, but it is covered, and no later one of its sender's needed the money", first)
}

// takes reports whether a covered payment yields.
func (y *yields) takes(index int, p *chain.Payment, balance, cost uint64) bool {
	if !y.asked(index, p) {
		if len(y.unexcused) > 0 && balance-cost < y.unexcused[p.From].cost {
			delete(y.unexcused, p.From)
		}
		return false
	}
	if y.unexcused == nil {
		y.unexcused = map[chain.Key]yield{}
	}
	if least, waits := y.unexcused[p.From]; !waits || cost < least.cost {
		y.unexcused[p.From] = yield{index, cost}
	}
	y.made = append(y.made, *p)
	return true
}

// Yielded returns the batch's payments that were covered, and failed.
func (c *Change) Yielded() []chain.Payment { return c.yielded }
