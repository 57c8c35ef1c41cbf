package spread

import (
	"bytes"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
)

// A run never changes, so a rival that comes later is spelled out beside it, and stands in for its payment. Any proposer
// may know of a void. Of other rivals it hears from the run's owner, which alone knows that they are the newer.

func slotOf(p *chain.Payment) pack.Slot { return pack.Slot{From: p.From, Nonce: p.Nonce} }

// isOusted returns a test of whether a payment loses to one of some stand-ins.
func isOusted(standIns ...ledger.Lot) func(*chain.Payment) bool {
	slots := map[pack.Slot]bool{}
	for _, lot := range standIns {
		for i := range lot.Payments {
			slots[slotOf(&lot.Payments[i])] = true
		}
	}
	return func(p *chain.Payment) bool { return len(slots) > 0 && mayLose(p) && slots[slotOf(p)] }
}

func mayLose(p *chain.Payment) bool { return p.Kind() == chain.KindNonce && !p.IsVoid() }

// oustedSlots gives only those of the run, since its owner has no say over another's.
func oustedSlots(run, standIns ledger.Lot) (slots []pack.Slot) {
	for i, ousted := 0, isOusted(standIns); i < run.Len() && standIns.Len() > 0; i++ {
		if p := &run.Payments[i]; ousted(p) {
			slots = append(slots, slotOf(p))
		}
	}
	return slots
}

// withoutOusted is for a lineup, which would take the older payment if it had no ration for the newer.
func withoutOusted(run ledger.Lot, standIns ...ledger.Lot) ledger.Lot {
	ousted := isOusted(standIns...)
	return run.Only(func(i int) bool { return !ousted(&run.Payments[i]) })
}

// A Herald tells the coming proposers of the stand-ins for this node's runs.
type Herald struct {
	coming
	runs *Runs
}

// Next returns what to tell. A turn hears of all a run's stand-ins, and again whenever they change.
// It must hear before the block ahead of it commits, since it names runs at once then.
func (h *Herald) Next(round Round) (sends []Send) {
	if h.runs.amended == 0 || len(h.runs.live) == 0 {
		return nil
	}
	for _, t := range h.within(round, 2*h.Turns.Interval()) {
		if t.proposer == h.Self || t.mark == h.runs.amended {
			continue
		}
		for _, own := range h.runs.live {
			if its := own.standIns; own.amendedAt > t.mark && len(its.Payments)+len(its.Withheld) > 0 {
				sends = append(sends, Send{t.proposer, wire.About(&wire.StandIns{Run: own.name, Payments: its.Payments, Withheld: its.Withheld})})
			}
		}
		t.mark = h.runs.amended
	}
	return sends
}

// amendOwn takes the stand-ins for this node's runs, by their numbers.
func (r *Runs) amendOwn(byNumber map[uint32]pool.StandIns) {
	if !r.Allows(release.StandIns) {
		return
	}
	for _, own := range r.live {
		standIns := byNumber[own.number]
		if own.number > 0 && (!bytes.Equal(standIns.Payments, own.standIns.Payments) || !bytes.Equal(standIns.Withheld, own.standIns.Withheld)) {
			r.amended++
			own.standIns, own.amendedAt = standIns, r.amended
		}
	}
}

// OnStandIns takes all that a run's owner has for it, unchecked.
func (r *Runs) OnStandIns(origin chain.Key, m *wire.StandIns) {
	held := r.byName[m.Run]
	if held != nil && held.live && held.origin == origin && len(m.Payments)+len(m.Withheld) <= held.count()*chain.PaymentSize && r.Allows(release.StandIns) {
		held.standIns = pool.StandIns{Payments: m.Payments, Withheld: m.Withheld}
	}
}

// checkStandIns returns a job that gives the sound stand-ins of each of some runs, and the withheld ones, which enter
// no batch and so need no check. done bars the forgers, on the loop.
func (r *Runs) checkStandIns(runs []namedRun) func() (lots, withheld []ledger.Lot, done func()) {
	sent := make([]pool.StandIns, len(runs))
	for i, held := range runs {
		sent[i] = held.run.standIns
	}
	return func() ([]ledger.Lot, []ledger.Lot, func()) {
		lots, withheld := make([]ledger.Lot, len(runs)), make([]ledger.Lot, len(runs))
		for i := range sent {
			lots[i], withheld[i] = ledger.ReadList(r.ChainID, sent[i].Payments), ledger.ReadList(r.ChainID, sent[i].Withheld)
		}
		faulty := ledger.DropForged(r.Verifier, lots)
		return lots, withheld, func() {
			for _, i := range faulty {
				r.forgers.bar(runs[i].run.origin)
			}
		}
	}
}

type spelledStandIn struct {
	lot   *ledger.Lot
	index int
}

// PlaceStandIns moves each void or other stand-in that has been spelled out to the place of its rival in the part's runs.
// Its sender's earlier nonces then come before it, and the run's owner is not charged for waste. It is to be run off the loop.
func (w Work) PlaceStandIns() {
	spelled, standIns, moved := w.Servings[0].Lot, w.standIns, map[spelledStandIn]bool{}
	for i := range spelled.Payments {
		if p := &spelled.Payments[i]; p.Kind() == chain.KindNonce && (p.IsVoid() || spelled.Len()-i <= w.trailing) {
			standIns[slotOf(p)] = spelledStandIn{&spelled, i}
		}
	}
	withheld := map[pack.Slot]bool{}
	for _, at := range w.withheld {
		withheld[at] = true
	}
	if len(standIns)+len(withheld) == 0 {
		return
	}
	for _, run := range w.Servings[1:] {
		shared := true
		for i := range run.Payments {
			p := &run.Payments[i]
			winner, beaten := standIns[slotOf(p)]
			if (!beaten && !withheld[slotOf(p)]) || p.IsVoid() {
				continue
			}
			if shared {
				run.Lot, shared = run.Clone(), false
			}
			if !beaten {
				run.Payments[i].Expires = 0 // so that it is skipped, and the others keep their indexes
				continue
			}
			run.Replace(i, *winner.lot, winner.index)
			moved[winner] = true
		}
	}
	w.Servings[0].Lot = spelled.Only(func(i int) bool { return !moved[spelledStandIn{&spelled, i}] })
}
