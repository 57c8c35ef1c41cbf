package book

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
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

// TwinHash is added to a sheet's hash for each of some equal rows, unless they are the first twins.
func TwinHash(row *Entry) uint64 {
	sum := sha256.Sum256(appendFields(nil, '/', row.To, row.Amount, row.Reference, uint64(row.Twin)))
	return binary.BigEndian.Uint64(sum[:])
}

// sealMark is the top 24 bits of a seal's number. It shows that a record is some payroll's seal, and the other bits show whose.
const sealMark = 1<<49 - 1<<25

func (r Rounds) sealOrder(round int) chain.Order {
	o := Series(r.b.Payer, r.name, r.placed, round)
	o.ID = "seal"
	return o
}

// SealKey is that of all of a round's seals, so only one of those that are signed from one sight enters.
func (r Rounds) SealKey(round int) chain.OrderKey {
	key := r.sealOrder(round).Key()
	key.Number |= sealMark
	return key
}

// NewSeal returns the unsigned payment that gives a round to a sheet. Records have only seconds, so it enters in a later one than the round before began.
// No preview can know how often a seal will run out, so only the first costs a fee.
func (r Rounds) NewSeal(round int, sheet, since uint64) chain.Payment {
	if round > 0 {
		since = max(since, r.began(round-1)+1)
	}
	if _, renews := r.Seal(round); renews {
		return chain.Memo(r.b.Payer, r.SealKey(round), sheet, since)
	}
	p := r.sealOrder(round).Void(since)
	p.Nonce, p.Reference = p.Nonce|sealMark, sheet
	return p
}

func (r Rounds) NewStop(round int, since uint64) chain.Payment { return r.sealOrder(round).Stop(since) }

// labelMark is to the label of a stop what sealMark is to a seal.
const labelMark = sealMark - 1<<25

func (r Rounds) labelKey(round int) chain.OrderKey {
	key := r.SealKey(round)
	key.Number -= sealMark - labelMark
	return key
}

// NewLabel returns the unsigned payment that shows whose stop has ended a round, if that is this payroll's and no seal shows it.
func (r Rounds) NewLabel(round int) *chain.Payment {
	stop, _ := r.Stop(round)
	_, sealed := r.Seal(round)
	_, labelled := r.b.First(r.labelKey(round), r.placed)
	if sealed || labelled || r.b.references[stop.OrderRecord] != r.NewStop(round, 0).Reference {
		return nil
	}
	return new(chain.Memo(r.b.Payer, r.labelKey(round), 0, stop.Second+1))
}

// isNamesakesStop reports whether the records show that a round's stop is another payroll's.
func (r Rounds) isNamesakesStop(round int) bool {
	key := r.labelKey(round)
	stop, _ := r.Stop(round)
	_, sealed := r.Seal(round)
	if _, labelled := r.b.First(key, r.placed); labelled || sealed {
		return !labelled && r.IsNamesakes(round, stop.Second)
	}
	for number, records := range r.b.InSeries(key.Series) {
		if number&sealMark == labelMark && records[0].Since == stop.Second+1 {
			return true
		}
	}
	return r.IsNamesakes(round, stop.Second)
}

func (r Rounds) Seal(round int) (Record, bool) { return r.b.First(r.SealKey(round), r.placed) }

func (r Rounds) Stop(round int) (Record, bool) { return r.b.First(r.SealKey(round).Stop(), r.placed) }

// began returns the second of a round's first seal or stop.
func (r Rounds) began(round int) uint64 {
	first := uint64(math.MaxUint64)
	for _, key := range []chain.OrderKey{r.SealKey(round), r.SealKey(round).Stop()} {
		if record, found := r.b.First(key, r.placed); found {
			first = min(first, record.Second)
		}
	}
	return first
}

// LastSeal returns the seal from whose second a round's rows are signed.
func (r Rounds) LastSeal(round int) (Record, bool) { return r.last(r.SealKey(round)) }

func (r Rounds) LastStop(round int) (Record, bool) { return r.last(r.SealKey(round).Stop()) }

func (r Rounds) last(key chain.OrderKey) (Record, bool) {
	if all := r.b.of(key); len(all) > 0 && all[len(all)-1].Meets(r.placed) {
		return all[len(all)-1], true
	}
	return Record{}, false
}

// Sheet returns the hash with which a round is sealed, if the book has seen the seal's payment.
func (r Rounds) Sheet(round int) (sheet uint64, known bool) {
	seal, _ := r.LastSeal(round)
	sheet, known = r.b.references[seal.OrderRecord]
	return sheet, known
}

// IsNamesakes reports whether only another payroll had sealed a round's series by some second.
func (r Rounds) IsNamesakes(round int, second uint64) bool {
	if own, sealed := r.Seal(round); sealed && own.Second <= second {
		return false
	}
	return r.firstSealed(round) <= second
}

// firstSealed returns the second in which any payroll first sealed a round's series.
func (r Rounds) firstSealed(round int) uint64 {
	key, first := r.SealKey(round), uint64(math.MaxUint64)
	for key.Number = range r.b.InSeries(key.Series) {
		if key.Number < sealMark {
			continue
		} else if seal, found := r.b.First(key, r.placed); found && seal.Outcome == chain.OrderVoided {
			first = min(first, seal.Second)
		}
	}
	return first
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

// For returns the round in which a sheet is to be paid, and how many seals and stops must be paid for first.
func (r Rounds) For(sheet uint64) (round, fees int) {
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
	stop, _ := r.Stop(round)
	return r.Ended(round) && !r.yieldsToPlain(stop)
}

// yieldsToPlain reports whether a former name's stop came after the plain one's seal, and so is no cancel. A cancel stops that name too.
func (r Rounds) yieldsToPlain(stop Record) bool {
	if r.name == Plain(r.name) {
		return false
	}
	plain, first := r.b.Rounds(Plain(r.name), r.placed), uint64(math.MaxUint64)
	for round := range plain.Free() {
		if seal, sealed := plain.Seal(round); sealed {
			first = min(first, seal.Second)
		}
	}
	return first < stop.Second
}

// Ended is Cancelled, but also for a former name whose rows go on under the plain one.
func (r Rounds) Ended(round int) bool {
	stop, stopped := r.Stop(round)
	if check, known := r.b.references[stop.OrderRecord]; !stopped || (known && check != r.NewStop(round, 0).Reference) || (!known && r.isNamesakesStop(round)) {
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
			record, _ = r.LastSeal(round)
		}
		if _, known := r.b.references[record.OrderRecord]; !known && (!stopped || r.Cancelled(round) || r.isNamesakesStop(round)) {
			records = append(records, record.OrderRecord)
		}
	}
	return records
}

// CancelsOf returns the records of one second's stops, and of its voids of rows.
func (r Rounds) CancelsOf(second uint64) (cancels []chain.OrderRecord) {
	for round := range r.Open() + 1 {
		seal := r.SealKey(round)
		for _, records := range r.b.InSeries(seal.Series) {
			if first := records[0]; first.Second == second && first.Key != seal && closedBy[first.Outcome] == Cancelled {
				cancels = append(cancels, first.OrderRecord)
			}
		}
	}
	return cancels
}

func (r Rounds) forwardOrder() chain.Order {
	o := Series(r.b.Payer, r.name, r.placed, 0)
	o.ID = "forward"
	return o
}
