package chain

import (
	"cmp"
	"slices"
	"time"
)

const (
	// MostOrphans of one fork can be owed. At 30 batches a second they reach back over an hour, and all payments before that have expired.
	MostOrphans = 1 << 17
	// openRuns is how many runs of orphans the ledger tells apart.
	openRuns = 8
)

// Arrears are what the ledger says is owed of one abandoned fork. Orphans go by their numbers on the way to Tip.
type Arrears struct {
	Fork Fork
	Tip  BatchRef
	// From is the first orphan, and Next the first beyond all that an instalment has read.
	From, Next uint64
	// Window is where the last instalment began, and so what nodes keep in memory. Those before Passed may be left out.
	Window, Passed uint64
	// Open has the orphans before Next that may still hold an entry which can enter. The rest of the array is zero.
	Open [openRuns]OrphanRun
	// Used is how long payments have been held back, less what paid entries have earned. It may reach Allowance.
	Used, Allowance time.Duration
	// Last is the newest instalment, and Came the newest that brought an orphan.
	Last, Came Moment
	// Pauses says that no batch may hold other payments.
	Pauses bool
	// Forces says that an entry which had failed fails again even if it is covered.
	Forces bool
}

// An OrphanRun is Count orphans, of which the first comes Skip after Arrears.From.
type OrphanRun struct{ Skip, Count uint32 }

// A Moment is a batch's number and time.
type Moment struct {
	Seq  uint64
	Time Time
}

// Owes reports that an orphan is not known to be settled.
func (a *Arrears) Owes(seq uint64) bool {
	if seq < a.From || seq > a.Tip.Seq {
		return false
	}
	skip := uint32(seq - a.From)
	return seq >= a.Next || slices.ContainsFunc(a.Open[:], func(r OrphanRun) bool { return skip >= r.Skip && skip-r.Skip < r.Count })
}

// OwesAny reports that some orphan is not known to be settled.
func (a *Arrears) OwesAny() bool { return a.FirstOwed(a.From) <= a.Tip.Seq }

// Lacks reports that some orphan may have been read by no instalment.
func (a *Arrears) Lacks() bool { return a.Next <= a.Tip.Seq || a.FirstOwed(a.From) < a.Passed }

// Owed lists the orphans that it Owes, from one number through another.
func (a *Arrears) Owed(from, through uint64) (seqs []uint64) {
	for seq := a.FirstOwed(from); seq <= min(through, a.Tip.Seq); seq = a.FirstOwed(seq + 1) {
		seqs = append(seqs, seq)
	}
	return seqs
}

// FirstOwed returns the first orphan that it Owes from a number on, or else the number after Tip's.
func (a *Arrears) FirstOwed(from uint64) uint64 {
	for _, r := range a.Open {
		if first := a.From + uint64(r.Skip); r.Count > 0 && from < first+uint64(r.Count) {
			return max(from, first)
		}
	}
	return min(max(from, a.Next), a.Tip.Seq+1)
}

// Settle raises Next, and takes some rising orphans off the list. If that leaves too many
// runs, a few stay on it. Those that had left it before stay off if they can, since nodes delete them.
func (a *Arrears) Settle(next uint64, settled []uint64) {
	var runs []OrphanRun
	for _, seq := range a.Owed(a.From, next-1) {
		skip := uint32(seq - a.From)
		if _, gone := slices.BinarySearch(settled, seq); gone {
			continue
		} else if last := len(runs) - 1; last >= 0 && runs[last].Skip+runs[last].Count == skip {
			runs[last].Count++
		} else {
			runs = append(runs, OrphanRun{skip, 1})
		}
	}
	a.Open, a.Next = a.joined(runs), next
}

// joined closes all but the widest gaps between runs.
func (a *Arrears) joined(runs []OrphanRun) (open [openRuns]OrphanRun) {
	if len(runs) == 0 {
		return open
	}
	gaps, widths := make([]int, len(runs)-1), make([]int, len(runs)-1)
	for i := range gaps {
		end := runs[i].Skip + runs[i].Count
		gaps[i], widths[i] = i, int(runs[i+1].Skip-end)
		if len(a.Owed(a.From+uint64(end), a.From+uint64(runs[i+1].Skip))) <= widths[i] {
			widths[i] += MostOrphans
		}
	}
	slices.SortStableFunc(gaps, func(i, j int) int { return cmp.Compare(widths[j], widths[i]) })
	ends := append(gaps[:min(len(gaps), openRuns-1)], len(runs)-1)
	slices.Sort(ends)
	first := 0
	for i, last := range ends {
		open[i], first = OrphanRun{runs[first].Skip, runs[last].Skip + runs[last].Count - runs[first].Skip}, last+1
	}
	return open
}

// IsCensus reports that they stand for no arrears, and only have the ledger note how many accounts it has.
func (a *Arrears) IsCensus() bool { return *a == Arrears{Fork: a.Fork, Last: a.Last} }

// isSound reports that every method of the arrears ends soon, and means what it says.
func (a *Arrears) isSound() bool {
	if a.From == 0 || a.Tip.Seq < a.From || a.Tip.Seq-a.From >= MostOrphans || a.Tip.Seq >= 1<<62 || a.Next < a.From || a.Next > a.Tip.Seq+1 || a.Used < 0 {
		return false
	}
	end := uint64(0)
	for _, r := range a.Open {
		if r != (OrphanRun{}) {
			if uint64(r.Skip) < end {
				return false
			}
			end = uint64(r.Skip) + uint64(r.Count)
		}
	}
	return a.From+end <= a.Next
}

// An Instalment is all that a proposer chooses of a replay's batch, besides its time. The ledger and the orphans give the rest.
type Instalment struct {
	Fork Fork `json:"fork"`
	// Tip is zero unless the instalment sets the fork's arrears. They then begin at From, or go on as they were if the tip Extends theirs.
	Tip     BatchRef `json:"tip,omitzero"`
	From    uint64   `json:"from,omitempty"`
	Extends bool     `json:"extends,omitempty"`
	// It reads the owed orphans from First through Last, which may be none.
	First uint64 `json:"first"`
	Last  uint64 `json:"last,omitempty"`
	// GivesUp is signed by proposers of protocol 8, and ignored: it failed entries whose money was in a missing orphan.
	GivesUp bool `json:"gives_up,omitempty"`
	// Allowance replaces that of the arrears.
	Allowance time.Duration `json:"allowance"`
}

// SetsTip reports that the instalment needs a certificate.
func (in *Instalment) SetsTip() bool { return in.Tip != BatchRef{} }

// IsCensus reports that the instalment only has the ledger note how many accounts it has.
func (in *Instalment) IsCensus() bool { return *in == Instalment{Fork: in.Fork} }

// Hash covers every field.
func (in *Instalment) Hash() Hash {
	return Digest("kestrel/instalment/v1", []Hash{in.Tip.ID},
		uint64(in.Fork), in.Tip.Seq, in.From, bit(in.Extends), in.First, in.Last, bit(in.GivesUp), uint64(in.Allowance))
}
