package migrate

import (
	"fmt"
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/tx"
)

// An old payroll was a series of plain orders for each of its rounds. A seal gave a round to one sheet, and a stop ended it.

// A row is known by its terms, and by how many equal rows come before it.
type row struct {
	terms
	twin int
}

type payroll struct {
	*past
	plain  string
	placed uint64
	booked []*debt
	// rounds has those that have begun, under each spelling of the name.
	rounds map[string][]round
}

type round struct {
	series chain.Order
	// paid has the keys that have paid, and sealed and stopped the second of the first seal and stop.
	paid            []chain.OrderKey
	sealed, stopped uint64
}

const (
	never = math.MaxUint64
	// sealMark is the top 24 bits of a seal's number.
	sealMark = 1<<49 - 1<<25
)

func (p *past) payroll(name string, placed uint64) *payroll {
	old := &payroll{past: p, plain: client.PlainID(name), placed: placed, rounds: map[string][]round{}}
	bySeries := map[uint32][]chain.OrderKey{}
	for key := range p.table {
		bySeries[key.Series] = append(bySeries[key.Series], key)
	}
	for _, spelling := range p.spellings(name) {
		for series := (chain.Order{Payer: p.payer, Series: spelling, Placed: placed}); bySeries[series.Key().Series] != nil; {
			old.rounds[spelling] = append(old.rounds[spelling], p.round(series, bySeries[series.Key().Series]))
			series.Series = fmt.Sprintf("%s\x00%d", spelling, len(old.rounds[spelling]))
		}
	}
	for i := range p.debts {
		if d := &p.debts[i]; d.Payroll != "" && d.Placed == placed && client.PlainID(d.Payroll) == old.plain {
			old.booked = append(old.booked, d)
		}
	}
	return old
}

func (p *past) round(series chain.Order, keys []chain.OrderKey) round {
	r := round{series: series}
	seal, forward := r.key("seal"), r.key("forward")
	seal.Number |= sealMark
	r.sealed, r.stopped = p.first(seal), p.first(seal.Stop())
	r.paid = slices.DeleteFunc(slices.Clone(keys), func(key chain.OrderKey) bool { return key == forward || p.byLedger(key).fate < Doubtful })
	return r
}

func (r round) key(id string) chain.OrderKey {
	r.series.ID = id
	return r.series.Key()
}

func (p *past) first(key chain.OrderKey) (second uint64) {
	second = never
	for _, r := range p.table[key] {
		second = min(second, r.Second)
	}
	return second
}

func (p *payroll) hasBegun() bool {
	return len(p.rounds) > 0 || slices.ContainsFunc(p.booked, func(d *debt) bool { return d.State != "recorded" })
}

// wasCancelled reports whether any stop was a cancel. One only moved the rows on if the next round, or the name's plain
// spelling, was sealed before it. A run may have undone a cancel, but only its payer knows for which rows.
func (p *payroll) wasCancelled() bool {
	for spelling, rounds := range p.rounds {
		for i, r := range rounds {
			later := rounds[i+1 : min(i+2, len(rounds))]
			if spelling != p.plain {
				later = slices.Concat(later, p.rounds[p.plain])
			}
			if r.stopped != never && !slices.ContainsFunc(later, func(next round) bool { return next.sealed != 0 && next.sealed < r.stopped }) {
				return true
			}
		}
	}
	return false
}

func (p *payroll) fates(sheet []tx.Transfer) ([]Fate, error) {
	rows, known := make([]row, len(sheet)), make(map[row]Fate, len(sheet))
	equals := map[tx.Transfer]int{}
	for i, t := range sheet {
		reference, fits := t.Reference.Short()
		if !fits {
			return nil, fmt.Errorf("the reference of row %d has over 64 bits, so no earlier wallet has had this sheet", i+1)
		}
		rows[i] = row{terms{t.To, t.Amount, reference}, equals[t]}
		known[rows[i]], equals[t] = Owed, equals[t]+1
	}
	if missing := p.readRounds(known) + p.readBooked(known); missing > 0 {
		return nil, fmt.Errorf("%w: give the sheet with every row that has paid, as it was then", client.ErrPayrollChanged)
	}
	fates, cancelled, booked := make([]Fate, len(rows)), p.wasCancelled(), map[row]bool{}
	for _, d := range p.booked {
		booked[row{d.terms, d.Twin}] = true
	}
	for i, r := range rows {
		switch fates[i] = known[r]; {
		case fates[i] > Dropped:
		case p.lacking > 0 && !booked[r]: // the payer's word covers only what a book has
			fates[i] = Doubtful
		case cancelled:
			fates[i] = Cancelled
		case (len(p.rounds) == 0 || !booked[r]) && p.alike[terms{To: r.To, Amount: r.Amount}] > 0: // a round's book has compared these
			fates[i] = Doubtful
		default:
			fates[i] = Owed // a run always tried a dropped row again
		}
	}
	return fates, nil
}

// readRounds follows each row's tries in each round, and counts the payments that no row explains.
func (p *payroll) readRounds(known map[row]Fate) (missing int) {
	for _, rounds := range p.rounds {
		for _, r := range rounds {
			explained := map[chain.OrderKey]bool{}
			for w := range known {
				for try := 0; ; try++ {
					key := r.key(fmt.Sprintf("%s/%d/%d/%d/%d", w.To, w.Amount, w.Reference, w.twin, try))
					e := p.byLedger(key)
					if e.fate == Owed || (e.fate == Paid && e.terms != w.terms) {
						break
					} else if e.fate == Doubtful { // a row's key holds its terms
						e.fate = Paid
					}
					known[w], explained[key] = max(known[w], e.fate), true
				}
			}
			missing += len(slices.DeleteFunc(slices.Clone(r.paid), func(key chain.OrderKey) bool { return explained[key] }))
		}
	}
	return missing
}

// readBooked counts the rows that have paid, or may have, and are not among the known ones.
func (p *payroll) readBooked(known map[row]Fate) (missing int) {
	for _, d := range p.booked {
		w, fate := row{d.terms, d.Twin}, p.byBook(d).fate
		if before, listed := known[w]; listed {
			known[w] = max(before, fate)
		} else if fate >= Doubtful {
			missing++
		}
	}
	return missing
}
