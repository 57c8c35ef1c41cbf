package pool

import (
	"math/bits"

	"harbor.example/kestrel/chain"
)

// openers are the senders that wait for the ration of new accounts. Every other turn goes by age, so that the rich can't
// shut out the poor. The rest go by wait times money, which a client does not raise by splitting it among accounts.
type openers struct {
	// byMeans has a line for each power of two.
	byMeans  [65]line
	forMoney bool
}

func (o *openers) len() (count int) {
	for i := range o.byMeans {
		count += o.byMeans[i].len()
	}
	return count
}

func (o *openers) lineFor(s *sender) *line { return &o.byMeans[bits.Len64(s.means())] }

// oldest returns the line whose first has waited longest.
func (o *openers) oldest() *line {
	return o.best(func(at *place) float64 { return -float64(at.since) })
}

// next returns the line whose first has the next turn.
func (o *openers) next(now chain.Time) *line {
	if !o.forMoney {
		return o.oldest()
	}
	return o.best(func(at *place) float64 { return float64(at.sender.means()) * float64(now-at.since+1) })
}

// best returns an empty line if all are.
func (o *openers) best(claim func(first *place) float64) *line {
	best := &o.byMeans[0]
	for i := range o.byMeans {
		if l := &o.byMeans[i]; l.len() > 0 && (best.len() == 0 || claim(l.first()) > claim(best.first())) {
			best = l
		}
	}
	return best
}

// means is the money that a sender has had throughout its wait, and has not spent in runs.
func (s *sender) means() uint64 { return min(s.leastBalance, s.unspent()) }

func (s *sender) unspent() uint64 { return s.account.Balance - min(s.spent, s.account.Balance) }
