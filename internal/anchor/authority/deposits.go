package authority

import (
	"encoding/binary"
	"sort"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

const (
	depositsName = "deposits"
	// With a hundred million deposits, a look-up reads about a hundred rows.
	depositLists = 1 << 20
)

// deposits keeps the outcome of every deposit in the log, since a summary remembers only the newest. Its rows are in
// the log's order, and form linked lists. Only the operator picks IDs, so the lists need no salt.
type deposits struct {
	table[outcome]
	depositsEnd
	// newest gives each list's newest row, counted from 1.
	newest map[uint32]uint64
	// unread says that the start was an earlier release's, so the log may hold deposits that these rows lack.
	unread bool
}

type depositsEnd struct {
	Rows uint64
	// UnseenUntil is the time of the end of the last gap that hid deposits, or 0.
	UnseenUntil chain.Time
}

type outcome struct {
	Mark    anchor.DepositMark
	Verdict verdict
	// Index is that of its entry.
	Index, Before uint64
}

type verdict uint8

const (
	unheardOf verdict = iota
	credited
	refusedAsBad
	refusedAsClosed
)

func depositListOf(mark anchor.DepositMark) uint32 {
	return binary.BigEndian.Uint32(mark.ID[:]) % depositLists
}

// resume takes up the rows that a saved start names.
func (d *deposits) resume(end depositsEnd) error {
	d.depositsEnd = end
	return d.scan(end.Rows, func(at uint64, row outcome) { d.newest[depositListOf(row.Mark)] = at + 1 })
}

// endAt leaves out the rows of later entries, since those may yet be dropped.
func (d *deposits) endAt(entries uint64) (end depositsEnd, failure error) {
	end = d.depositsEnd
	end.Rows = uint64(sort.Search(int(d.Rows), func(at int) bool {
		row, err := d.read(uint64(at))
		if err != nil {
			failure = err
		}
		return row.Index >= entries
	}))
	return end, failure
}

func (d *deposits) add(mark anchor.DepositMark, v verdict, index uint64) error {
	list := depositListOf(mark)
	if err := d.write(d.Rows, outcome{mark, v, index, d.newest[list]}); err != nil {
		return err
	}
	d.Rows++
	d.newest[list] = d.Rows
	return nil
}

// note takes any entry that has been checked.
func (d *deposits) note(e *anchor.Entry) error {
	if step, _ := e.EscrowStep(); step != nil && step.Movement != nil && step.Movement.Kind == chain.MovementDeposit {
		return d.add(anchor.MarkOf(*step.Movement), credited, e.Index)
	}
	if refusal := e.DepositRefusal(); refusal != nil {
		return d.add(anchor.MarkOf(refusal.Deposit), verdictOf(refusal.Code), e.Index)
	}
	return nil
}

func verdictOf(refusal api.Code) verdict {
	if refusal == api.CodeEscrowClosed {
		return refusedAsClosed
	}
	return refusedAsBad
}

// skip takes what a summary remembers, in place of entries with so many movements.
func (d *deposits) skip(s *anchor.Summary, remembered anchor.DepositIDs, movements uint64) error {
	before := d.Rows
	for mark := range remembered.Marks {
		if err := d.add(mark, credited, s.Last.Index); err != nil {
			return err
		}
	}
	if remembered.HasForgotten() && movements > d.Rows-before {
		d.UnseenUntil = s.Last.Time
	}
	return nil
}

// listOf returns every outcome under a mark's ID, among a few others.
func (d *deposits) listOf(mark anchor.DepositMark) (list []outcome, err error) {
	for at := d.newest[depositListOf(mark)]; at > 0; at = list[len(list)-1].Before {
		row, err := d.read(at - 1)
		if err != nil {
			return nil, err
		}
		list = append(list, row)
	}
	return list, nil
}

// mayBeUnseen reports that a deposit which find lacks may have been made in a gap, by its rank or by its date.
func (d *deposits) mayBeUnseen(m chain.Movement, remembered anchor.DepositIDs) bool {
	datedInGap := m.Placed != 0 && m.Placed <= d.UnseenUntil.Add(mostAhead).Seconds()
	return d.UnseenUntil != 0 && (datedInGap || remembered.MayHaveForgotten(m))
}
