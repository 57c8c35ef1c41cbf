package authority

import (
	"encoding/binary"
	"slices"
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
	// Index is that of its entry, or of the log's last when the row came from a summary or a refill.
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

// outcomeOf takes any entry that has been checked.
func outcomeOf(e *anchor.Entry) (anchor.DepositMark, verdict) {
	if step, _ := e.EscrowStep(); step != nil && step.Movement != nil && step.Movement.Kind == chain.MovementDeposit {
		return anchor.MarkOf(*step.Movement), credited
	}
	if refusal := e.DepositRefusal(); refusal != nil {
		return anchor.MarkOf(refusal.Deposit), verdictOf(refusal.Code)
	}
	return anchor.DepositMark{}, unheardOf
}

// note takes the log's next entry.
func (d *deposits) note(e *anchor.Entry) error {
	if mark, v := outcomeOf(e); v != unheardOf {
		return d.add(mark, v, e.Index)
	}
	return nil
}

// noteRefill takes entries of a gap, in a log of so many.
func (d *deposits) noteRefill(entries []anchor.Entry, length uint64) error {
	for i := range entries {
		mark, v := outcomeOf(&entries[i])
		if v == unheardOf {
			continue
		}
		// A damaged list refuses its deposits, until a start works it out again.
		if list, err := d.listOf(mark); err != nil || slices.ContainsFunc(list, func(o outcome) bool { return o.Mark == mark && o.Verdict == v }) {
			continue
		}
		if err := d.add(mark, v, length-1); err != nil {
			return err
		}
	}
	return nil
}

func verdictOf(refusal api.Code) verdict {
	if refusal == api.CodeEscrowClosed {
		return refusedAsClosed
	}
	return refusedAsBad
}

// skip takes what a log remembers that has just gone on from a summary, when it had so many movements and refusals.
func (d *deposits) skip(s *anchor.Summary, log *anchor.Log, movements, refusals uint64) error {
	escrow, refused, first := log.Escrow(), log.Refusals(), d.Rows
	for mark := range escrow.IDs.Marks {
		if err := d.add(mark, credited, s.Last.Index); err != nil {
			return err
		}
	}
	hidesCredits, first := escrow.IDs.HasForgotten() && escrow.Supply().Movements > movements+d.Rows-first, d.Rows
	for mark, code := range refused.Marks {
		if err := d.add(mark, verdictOf(code), s.Last.Index); err != nil {
			return err
		}
	}
	_, hasRefused := log.Fact(anchor.RefusalKind) // which is all that an earlier release's summary shows
	if hidesCredits || refused.Count > refusals+d.Rows-first || (hasRefused && refused.Count == 0) {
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

// mayBeUnseen reports that a deposit which find lacks may have been made or refused in a gap, by its rank or by its date.
func (d *deposits) mayBeUnseen(m chain.Movement, log *anchor.Log) bool {
	datedInGap := m.Placed != 0 && m.Placed <= d.UnseenUntil.Add(mostAhead).Seconds()
	return d.UnseenUntil != 0 && (datedInGap || log.Escrow().IDs.MayHaveForgotten(m) || log.Refusals().MayHaveForgotten(m))
}
