package book

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"harbor.example/kestrel/chain"
)

// Rounds reads what a book knows of one payroll's rounds. Each is a series, which one sheet may seal and a stop ends.
type Rounds struct {
	b      *Book
	name   string
	placed uint64
}

func (b *Book) Rounds(name string, placed uint64) Rounds { return Rounds{b, name, placed} }

// SheetHash stands for some rows, in any order.
func SheetHash(rows []Terms) uint64 {
	lines := make([]string, len(rows))
	for i, t := range rows {
		lines[i] = string(appendFields(nil, '/', t.To, t.Amount, t.Reference))
	}
	slices.Sort(lines)
	sum := sha256.Sum256([]byte(strings.Join(lines, "\n")))
	return binary.BigEndian.Uint64(sum[:])
}

func (r Rounds) sealOrder(round int) chain.Order {
	o := Series(r.b.Payer, r.name, r.placed, round)
	o.ID = "seal"
	return o
}

// NewSeal returns the unsigned void that gives a round to a sheet. All of a round's seals have one key, so only one enters.
func (r Rounds) NewSeal(round int, sheet, since uint64) chain.Payment {
	p := r.sealOrder(round).Void(since)
	p.Reference = sheet
	return p
}

func (r Rounds) NewStop(round int, since uint64) chain.Payment { return r.sealOrder(round).Stop(since) }

func (r Rounds) Seal(round int) (Record, bool) { return r.b.First(r.sealOrder(round).Key(), r.placed) }

func (r Rounds) Stop(round int) (Record, bool) {
	return r.b.First(r.sealOrder(round).Key().Stop(), r.placed)
}

// Sheet returns the hash with which a round is sealed, if the book has seen the seal's payment.
func (r Rounds) Sheet(round int) (sheet uint64, known bool) {
	seal, _ := r.Seal(round)
	sheet, known = r.b.references[seal.OrderRecord]
	return sheet, known
}

// Open returns the first round that is not known to be stopped. Only that can have rows on their way.
func (r Rounds) Open() (round int) {
	for ; ; round++ {
		if _, stopped := r.Stop(round); !stopped {
			return round
		}
	}
}

// Free returns the first round that is not known to be stopped or sealed.
func (r Rounds) Free() (round int) {
	for ; ; round++ {
		_, stopped := r.Stop(round)
		if _, sealed := r.Seal(round); !stopped && !sealed {
			return round
		}
	}
}

// For returns the round in which a sheet is to be paid, and how many seals and stops must enter first.
func (r Rounds) For(sheet uint64) (round, payments int) {
	round = r.Free()
	if round > r.Open() {
		_, stopped := r.Stop(round - 1)
		if newest, known := r.Sheet(round - 1); known && newest == sheet && !stopped {
			return round - 1, round - 1 - r.Open()
		}
	}
	return round, round + 1 - r.Open()
}

// Cancelled reports whether a round has been stopped by a cancel. A stop only moves the rows
// on if the next round was sealed in an earlier second, or if it is another payroll's.
func (r Rounds) Cancelled(round int) bool {
	stop, stopped := r.Stop(round)
	if check, known := r.b.references[stop.OrderRecord]; !stopped || (known && check != r.NewStop(round, 0).Reference) {
		return false
	}
	for next := round + 1; ; next++ {
		if seal, sealed := r.Seal(next); sealed && seal.Second < stop.Second {
			return false
		} else if passed, found := r.Stop(next); !found || passed.Second >= stop.Second { // else another payroll's stop had spent that round
			return true
		}
	}
}

// Unread returns the seals and stops whose references matter, and are not known.
func (r Rounds) Unread() (records []chain.OrderRecord) {
	for round := range r.Free() {
		record, stopped := r.Stop(round)
		if !stopped {
			record, _ = r.Seal(round)
		}
		if _, known := r.b.references[record.OrderRecord]; !known && (!stopped || r.Cancelled(round)) {
			records = append(records, record.OrderRecord)
		}
	}
	return records
}

// roundsProbed is how many rounds a waiver is taken to hide at most. Each one adds a chance in a million for each other payroll to pass for this one.
const roundsProbed = 16

// HaveWaivedGap reports whether a round has records though the book has seen neither its seal nor the stop before them, as a waiver can cause.
func (r Rounds) HaveWaivedGap(s Sight) bool {
	for round, last := 1, r.Free()+roundsProbed; s.Waived > r.placed && round <= last; round++ {
		_, sealed := r.Seal(round)
		stop, stopped := r.Stop(round - 1)
		for _, records := range r.b.InSeries(r.sealOrder(round).Key().Series) {
			if first := records[0]; !sealed && first.Meets(r.placed) && (!stopped || first.Second < stop.Second) {
				return true
			}
		}
	}
	return false
}

// StoppedAgain reports whether an ended round has been stopped anew since the open one was sealed. That is a cancel which did not reach the open round.
func (r Rounds) StoppedAgain() bool {
	seal, sealed := r.Seal(r.Open())
	for round := range r.Open() {
		first, _ := r.Stop(round)
		if stops := r.b.of(first.Key); sealed && stops[len(stops)-1].Second > max(first.Second, seal.Second) {
			return true
		}
	}
	return false
}
