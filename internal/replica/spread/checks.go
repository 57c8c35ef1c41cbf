package spread

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	// Runs wait up to checkDelay for more, since signatures are cheapest in large numbers.
	checkDelay = 30 * time.Millisecond
	// ledgerCores is the most that executing a batch keeps busy.
	ledgerCores = 3
)

func (r *Runs) queue(held *run) {
	held.queued, r.unchecked = true, append(r.unchecked, held)
}

// forgetNeeds takes back the place in line of the runs that batches wait for. Those that still do ask again.
func (r *Runs) forgetNeeds() {
	for _, held := range r.unchecked {
		held.needed = false
	}
}

// NextCheck returns a job that verifies the most urgent runs, or nil. Jobs go one at a time, on all cores. While a block
// is at work, runs that no batch waits for are left to the time of its votes. But that time does not grow with the load, so
// a pile is checked meanwhile if there are cores to spare, in jobs that are too small to take them all. See journal/sudden-load.md.
func (r *Runs) NextCheck(blockAtWork, hurry bool) Job {
	if r.checking != nil || len(r.unchecked) == 0 || r.goal.InHaste() {
		return nil
	}
	needed := slices.ContainsFunc(r.unchecked, func(held *run) bool { return held.needed })
	most, besideBlock := r.runsAtOnce(), blockAtWork && !needed
	if besideBlock && r.Cores <= ledgerCores {
		return nil
	} else if besideBlock {
		most = r.checkAtMost()
	}
	// A run that is not live is checked only for a batch, so that a hostile proposer has the cores in no round but its own.
	waiting := slices.DeleteFunc(slices.Clone(r.unchecked), func(held *run) bool { return !held.needed && (needed || !held.live) })
	chosen, count := r.nextInLine(waiting, most)
	if len(chosen) == 0 || (besideBlock && count < most) || (!needed && !hurry && count < r.checkAtMost() && !r.Clock.Reached(chosen[0].arrived.Add(checkDelay))) {
		return nil
	}
	bodies, taken := make([][]byte, len(chosen)), make(map[*run]bool, len(chosen))
	for i, held := range chosen {
		bodies[i], taken[held] = held.body, true
	}
	r.checking, r.unchecked = chosen, slices.DeleteFunc(r.unchecked, func(held *run) bool { return taken[held] })
	return func() func() {
		lots, faults := r.open(bodies)
		return func() { r.finishCheck(lots, faults) }
	}
}

// nextInLine returns a job's worth of some runs. The oldest get half of it, so that none starves. The rest
// goes to the owners with least waiting for their stake, so that one's flood holds up no other's runs.
func (r *Runs) nextInLine(waiting []*run, most int) (chosen []*run, count int) {
	queued, shares := map[chain.Key]int{}, r.owners.present().shares
	type place struct {
		*run
		load float64
	}
	var line []place
	for _, held := range waiting {
		queued[held.origin] += held.count()
		if count < most/2 {
			chosen, count = append(chosen, held), count+held.count()
		} else {
			line = append(line, place{held, float64(queued[held.origin]) / shares[held.origin]})
		}
	}
	slices.SortStableFunc(line, func(a, b place) int { return cmp.Compare(a.load, b.load) })
	for ; len(line) > 0 && count < most; line = line[1:] {
		chosen, count = append(chosen, line[0].run), count+line[0].count()
	}
	return chosen, count
}

func (r *Runs) unpack(bodies [][]byte) (lots []ledger.Lot, faults []error) {
	lots, faults = make([]ledger.Lot, len(bodies)), make([]error, len(bodies))
	starts, total := make([]int, len(bodies)), 0
	for i, body := range bodies {
		starts[i], total = total, total+max(ledger.PackedCount(body), 1)
	}
	cores.Split(total, func(from, to int) {
		for i, _ := slices.BinarySearch(starts, from); i < len(starts) && starts[i] < to; i++ {
			payments, places, err := r.Packer.Unpack(bodies[i], MaxRun)
			lots[i], faults[i] = ledger.NewLot(r.ChainID, payments, places), err
		}
	})
	return lots, faults
}

// open runs off the loop. What it leaves out of a run is what every node's draft would skip.
func (r *Runs) open(bodies [][]byte) (lots []ledger.Lot, faults []error) {
	lots, faults = r.unpack(bodies)
	for i, lot := range lots {
		// A run that a batch has come to has lost its first payment, so one look spares most runs the rest.
		if lot.Len() > 0 && r.Pool.Unused(ledger.Lot{Payments: lot.Payments[:1], IDs: lot.IDs[:1]}).Len() == 0 {
			lots[i] = r.Pool.Unused(lot)
		}
	}
	for _, i := range ledger.DropForged(r.Verifier, lots) {
		faults[i] = ledger.ErrForged
	}
	return lots, faults
}

func (r *Runs) finishCheck(lots []ledger.Lot, faults []error) {
	for i, held := range r.checking {
		fault := faults[i]
		held.queued, held.needed, held.unreadable = false, false, fault != nil && !errors.Is(fault, ledger.ErrForged)
		if held.live && fault != nil && !errors.Is(fault, ledger.ErrUnknownAccount) {
			r.forgers.bar(held.origin)
		}
		if held.live && lots[i].Len() == 0 {
			r.end(held)
		}
		if !held.unreadable {
			r.setLot(held, &lots[i])
		}
	}
	r.checking = nil
	r.dropEnded()
}

// AllChecked reports that no run which a batch may take waits for the cores, or has them.
func (r *Runs) AllChecked() bool { return !r.uncheckedSince(r.Clock.Now().Add(-checkDelay)) }

// uncheckedSince reports that a run that had arrived by some time is not yet ready for proposals.
func (r *Runs) uncheckedSince(t chain.Time) bool {
	early := func(held *run) bool { return held.live && held.arrived <= t }
	return slices.ContainsFunc(r.checking, early) || slices.ContainsFunc(r.unchecked, early)
}
