package cli

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/tx"
)

// To the ledger, a sheet under a second name is a second payroll. So before one begins, its rows are compared with what the key has lately paid.

// paymentsCompared is how many of the key's newest payments that covers, besides the record.
const paymentsCompared = 10_000

// A mark is a short hash of a row: of its payee and amount, and then of its reference, or 0 if it has none.
type mark struct {
	debt      uint64
	reference uint32
}

const markSize = 12

func markOf(row tx.Transfer) (m mark) {
	m.debt = binary.BigEndian.Uint64(row.To[:]) ^ row.Amount*0x9e3779b97f4a7c15
	if row.Reference != (tx.Reference{}) {
		m.reference = crc32.ChecksumIEEE(row.Reference[:]) | 1
	}
	return m
}

func marksOf(rows []tx.Transfer) (marks []byte) {
	for _, row := range rows {
		m := markOf(row)
		marks = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(marks, m.debt), m.reference)
	}
	return marks
}

func (n *note) marks() (marks []mark) {
	if n.Transfer != nil {
		return []mark{markOf(*n.Transfer)}
	}
	for packed := n.Rows; len(packed) >= markSize; packed = packed[markSize:] {
		marks = append(marks, mark{binary.BigEndian.Uint64(packed), binary.BigEndian.Uint32(packed[8:])})
	}
	return marks
}

// A markSet takes two rows for one debt if they differ only in that one has no reference.
type markSet struct {
	marks map[mark]bool
	debts map[uint64]bool
}

func setOf(marks []mark) markSet {
	s := markSet{make(map[mark]bool, len(marks)), make(map[uint64]bool, len(marks))}
	for _, m := range marks {
		s.marks[m], s.debts[m.debt] = true, true
	}
	return s
}

func (s markSet) hasLike(m mark) bool {
	return s.debts[m.debt] && (m.reference == 0 || s.marks[m] || s.marks[mark{debt: m.debt}])
}

// repeats are a sheet's rows that are like other payments.
type repeats struct {
	rows []int
	// places say where those payments are, and unfinished is one of them that may still pay.
	places     []string
	unfinished string
	// unnamed says that some are no single order that this device has paid.
	unnamed bool
	// byHand is the ID of a paid single order among them, which --besides does not name.
	byHand string
	// newest is the latest transaction with a like transfer, if there is one.
	newest chain.Hash
	// from is the first block that was compared, or 0 if pruning hid nothing.
	from chain.Height
}

// findRepeats does only what --repeated pay does not answer, if that is given. A monthly script always gives it.
func (r *payrollRun) findRepeats(ctx context.Context) (found repeats, err error) {
	notes, err := r.record.unfinished()
	answered := given(r.Repeated) == payThem
	singles, unread := r.record.notes(singleNotes)
	var sent []api.AccountPayment
	if err = errors.Join(err, unread); err == nil && !answered {
		notes, sent, found.from, err = r.pastPayments(ctx, singles)
	}
	if err != nil {
		return found, fmt.Errorf("nothing was sent, since the rows could not be compared with the key's other payments: %w", err)
	}
	rows := map[int]bool{}
	compare := func(place string, marks []mark) (alike int) {
		others := setOf(marks)
		for i := 0; i < len(r.file.rows) && len(marks) > 0; i++ {
			if others.hasLike(markOf(r.file.rows[i])) {
				rows[i], alike = true, alike+1
			}
		}
		if alike > 0 {
			found.places = append(found.places, place)
		}
		return alike
	}
	for _, n := range notes {
		place := fmt.Sprintf("the order %q", n.ID)
		if n.Rows != nil {
			place = fmt.Sprintf("the payroll %q", n.ID)
		}
		if !r.continues(n.ID) && compare(place, n.marks()) > 0 && !n.Told {
			found.unfinished = place
		}
	}
	own := setOf((&note{Rows: marksOf(r.file.rows)}).marks())
	if len(rows) < len(r.file.rows) && len(sent) > 0 {
		marks := make([]mark, len(sent))
		for i, row := range slices.Backward(sent) {
			marks[i] = markOf(transferOf(&row.Payment))
			if paid, isTransfer := tx.ReadTransfer(&row.Payment); isTransfer && own.hasLike(marks[i]) {
				found.newest = paid.Transaction
			}
		}
		compare("the key's recent payments", marks)
	}
	found.unnamed = len(rows) > 0
	for _, n := range singles {
		if n.Transfer != nil && own.hasLike(markOf(*n.Transfer)) && !slices.Contains(r.Besides, n.ID) {
			found.byHand = n.ID
			compare(fmt.Sprintf("the order %q", n.ID), n.marks())
		}
	}
	found.rows = slices.Sorted(maps.Keys(rows))
	return found, nil
}

// continues reports whether the run's payroll is the one with a name, or corrects that.
func (r *payrollRun) continues(name string) bool {
	return name == client.PlainID(r.payroll().Name) || slices.Contains(r.corrected, name)
}

// pastPayments leaves out those of some single orders, and those that a correction has already taken out of its sheet.
func (r *payrollRun) pastPayments(ctx context.Context, singles []*note) (notes []*note, sent []api.AccountPayment, from chain.Height, err error) {
	if notes, err = r.record.notes(namedNotes, madeNotes, paidNotes); err != nil {
		return nil, nil, 0, err
	}
	latest, err := r.nodes.LatestSent(ctx, r.Address(), paymentsCompared)
	own := map[tx.Transfer]int{}
	for _, row := range r.file.settled {
		own[row]++
	}
	for _, n := range singles {
		own[given(n.Transfer)]++
	}
	for _, row := range latest.Payments {
		if status, paid := row.Receipt.Status, transferOf(&row.Payment); status.Paid() && own[paid] > 0 {
			own[paid]--
		} else if status.Paid() || !status.Decided() {
			sent = append(sent, row)
		}
	}
	if latest.From > 1 {
		from = latest.From
	}
	return notes, sent, from, err
}
