package tx

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"harbor.example/kestrel/chain"
)

// A Transfer pays an amount to an address, and opens its account if it has none.
type Transfer struct {
	To        chain.Key `json:"to"`
	Amount    uint64    `json:"amount,string"`
	Reference Reference `json:"reference"`
}

const transferSize = 72

// A Reference tells a payee what a transfer is for. It is a big-endian number, or any 32 bytes.
type Reference [32]byte

// ShortReference returns the reference that a plain payment would carry as a number.
func ShortReference(n uint64) (r Reference) {
	binary.BigEndian.PutUint64(r[24:], n)
	return r
}

// Short returns the reference as a number. That is 0 if it does not fit, and never a part of it.
func (r Reference) Short() (n uint64, fits bool) {
	if [24]byte(r[:]) != [24]byte{} {
		return 0, false
	}
	return binary.BigEndian.Uint64(r[24:]), true
}

// TextReference returns the reference that holds up to 32 bytes of printable text, followed by zeros.
func TextReference(text string) (r Reference, _ error) {
	copy(r[:], text)
	if read, _ := r.Text(); read != text {
		return Reference{}, fmt.Errorf("the reference %.40q is not printable text of at most %d bytes", text, len(r))
	}
	return r, nil
}

// Text returns the text that the reference holds, if it does.
func (r Reference) Text() (string, bool) {
	text := strings.TrimRight(string(r[:]), "\x00")
	if text == "" || !utf8.ValidString(text) || strings.ContainsFunc(text, func(c rune) bool { return !unicode.IsPrint(c) }) {
		return "", false
	}
	return text, true
}

// MarshalText writes hex.
func (r Reference) MarshalText() ([]byte, error) { return chain.Hash(r).MarshalText() }

// UnmarshalText reads hex.
func (r *Reference) UnmarshalText(text []byte) error { return (*chain.Hash)(r).UnmarshalText(text) }

// PayrollSteps sorts a payroll's rows and cuts them into steps, so that a sheet has the same terms in any order.
func PayrollSteps(rows []Transfer) (steps []Step) {
	sorted, _ := SortRows(rows)
	for some := range slices.Chunk(sorted, MaxOperations) {
		steps = append(steps, Step{Transfers: some})
	}
	return steps
}

// SortRows returns rows as a payroll pays them, and the place that each had. Equal rows keep their sequence.
func SortRows(rows []Transfer) (sorted []Transfer, places []int) {
	sorted, places = make([]Transfer, len(rows)), make([]int, len(rows))
	for i := range places {
		places[i] = i
	}
	slices.SortFunc(places, func(i, j int) int {
		a, b := &rows[i], &rows[j]
		if order := a.To.Compare(b.To); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(a.Amount, b.Amount), bytes.Compare(a.Reference[:], b.Reference[:]), i-j)
	})
	for i, place := range places {
		sorted[i] = rows[place]
	}
	return sorted, places
}

var errTotal = errors.New("its transfers add up to more than 2^64-1")

func addUp(sum uint64, transfers []Transfer) (uint64, error) {
	for i := range transfers {
		var carry uint64
		if sum, carry = bits.Add64(sum, transfers[i].Amount, 0); carry != 0 {
			return 0, errTotal
		}
	}
	return sum, nil
}

func (s *Step) checkTotal(e *Envelope) error {
	sum, err := addUp(0, s.Transfers)
	if err == nil && (sum > e.Total || e.Steps == 1 && sum != e.Total) {
		return fmt.Errorf("its step transfers %d, and its order's total is %d", sum, e.Total)
	}
	return err
}

func (t *Transfer) append(buf []byte) []byte {
	return append(appendU64(append(buf, t.To[:]...), t.Amount), t.Reference[:]...)
}

func (r *reader) transfer() Transfer { return Transfer{r.key(), r.u64(), Reference(r.hash())} }
