package book

import (
	"cmp"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
)

// A Record is the ledger's of one anchored payment, void or stop. Seq is that of its batch, or of a later anchored one.
type Record struct {
	chain.OrderRecord
	Seq uint64 `json:"seq"`
}

// A Reference is that of the payment behind a record. A seal's names its sheet, and a stop's its payroll.
type Reference struct {
	chain.OrderRecord
	Reference uint64 `json:"reference,string"`
}

// A moment is all that a count needs of a record.
type moment struct {
	Second uint64 `json:"second"`
	Seq    uint64 `json:"seq"`
}

func (r Record) Moment() moment { return moment{r.Second, r.Seq} }

// A Horizon says that a register has all of the key's records from before a second, and how many they are.
type Horizon struct {
	Through uint64 `json:"through,omitempty"`
	Counted uint64 `json:"counted,omitempty"`
	// Waived is the second before which the payer has told it to do without. Counted then includes the nonce payments.
	Waived uint64 `json:"waived,omitempty"`
}

// A register keeps a key's records for longer than the ledger does.
type register struct {
	Horizon
	// records are by series and number, oldest first.
	records map[uint32]map[uint64][]Record
	// beyond counts those from Through on. Neither it nor Counted has the conversion, which proofs
	// go by its since for, and so leave out if it was signed before Through and entered after.
	beyond map[moment]uint64
	// paidOn has the terms behind the records of rows that paid, or zero if no node showed them. It is not saved.
	paidOn map[chain.OrderRecord]Terms
	// references has those of the voids and stops in series whose payments have been proven.
	references map[chain.OrderRecord]uint64
	// sinces has those of the single orders that paid.
	sinces []uint64
	// fetch brings in the records of series, if they are still in a book's annex.
	fetch func()
}

func newRegister(fetch func()) register {
	return register{records: map[uint32]map[uint64][]Record{}, beyond: map[moment]uint64{}, paidOn: map[chain.OrderRecord]Terms{}, references: map[chain.OrderRecord]uint64{}, fetch: fetch}
}

// A Sight says that a register has every record for some keys, up to an anchored batch.
type Sight struct {
	// Second and seq are the batch's, and account is the payer's after it.
	Second, Seq uint64
	Account     chain.Account
	// Floor is the table's, or 0 if that is not known.
	Floor uint64
	// ByRegister says that it rests on the horizon, and not on one proof from the order's own date.
	ByRegister bool
	// Waived is the second before which the sight has only the payer's word.
	Waived uint64
}

func (s Sight) Includes(at moment) bool { return at.Second < s.Second || at.Seq <= s.Seq }

// Outlasts reports whether a payment that is signed from a second can enter no later batch.
func (s Sight) Outlasts(since uint64) bool {
	return since <= s.Floor || s.Second > since+uint64(chain.OrderLife.Seconds())
}

func (r *register) InSeries(series uint32) map[uint64][]Record {
	if (chain.OrderKey{Series: series}).InSeries() {
		r.fetch()
	}
	return r.records[series]
}

func (r *register) of(key chain.OrderKey) []Record { return r.InSeries(key.Series)[key.Number] }

// has goes by the second too, since a series may be stopped more than once.
func (r *register) has(key chain.OrderKey, second uint64) bool {
	return slices.ContainsFunc(r.of(key), func(known Record) bool { return known.Second == second })
}

func (r *register) all() []Record {
	r.fetch()
	return r.atHand()
}

func (r *register) atHand() (all []Record) {
	for _, numbers := range r.records {
		for _, records := range numbers {
			all = append(all, records...)
		}
	}
	return all
}

func (r *register) add(added Record) {
	if r.insert(added) && added.Second >= r.Through && added.Key != chain.ConversionKey {
		r.beyond[added.Moment()]++
	}
}

// insert reports whether a record is new among those at hand. Whoever wrote it has made sure that the annex lacks it.
func (r *register) insert(added Record) bool {
	key := added.Key
	if r.records[key.Series] == nil {
		r.records[key.Series] = map[uint64][]Record{}
	}
	numbers := r.records[key.Series]
	at, known := slices.BinarySearchFunc(numbers[key.Number], added, func(a, b Record) int { return cmp.Compare(a.Second, b.Second) })
	if !known && !key.InSeries() && added.Outcome == chain.OrderPaid {
		r.sinces = append(r.sinces, added.Since)
	}
	if !known {
		numbers[key.Number] = slices.Insert(numbers[key.Number], at, added)
	}
	return !known
}

func (r *register) moveTo(h Horizon) {
	if h.Through != 0 && h.Through >= r.Through {
		r.Horizon = h
		maps.DeleteFunc(r.beyond, func(at moment, _ uint64) bool { return at.Second < h.Through })
	}
}

// First returns a key's first record from a date on.
func (r *register) First(key chain.OrderKey, date uint64) (Record, bool) {
	for _, known := range r.of(key) {
		if known.Meets(date) {
			return known, true
		}
	}
	return Record{}, false
}

// deciding returns an order's own first record, or else its stop. A stop beyond the sight does not count, since the order may have entered before it.
// Nor does a row's payment, unless its terms have been looked up.
func (r *register) deciding(o chain.Order, s Sight) (Record, bool) {
	key := o.Key()
	if own, found := r.First(key, o.Placed); !key.InSeries() {
		return own, found
	} else if found {
		for _, again := range r.of(key) { // a book with a waiver may have used the key once more
			if own.Outcome != chain.OrderPaid && again.Second > own.Second {
				own = again
			}
		}
		_, lookedUp := r.paidOn[own.OrderRecord]
		return own, lookedUp || own.Outcome != chain.OrderPaid || s.Includes(own.Moment())
	}
	stop, found := r.First(key.Stop(), o.Placed)
	return stop, found && s.Includes(stop.Moment())
}

// count returns how many of the key's records the register is sure are in the sight's batch or before it.
func (r *register) count(s Sight) uint64 {
	count := r.Counted
	for at, records := range r.beyond {
		if s.Includes(at) {
			count += records
		}
	}
	return count
}

// Reaching returns the horizon of a register that has all records from before a second.
func (r *register) Reaching(second uint64) Horizon {
	h := r.Horizon
	for at, records := range r.beyond {
		if at.Second < second {
			h.Counted += records
		}
	}
	h.Through = max(h.Through, second)
	return h
}
