package spread

import (
	"bytes"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/peer/wire"
)

// A run never changes, so a rival that comes later is spelled out beside it, and stands in for its payment. Any proposer
// may know of a void. Of other rivals it hears from the run's owner, which alone knows that they are the newer.

// A slot is what rivals compete for.
type slot struct {
	from  chain.Key
	nonce uint64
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
			if own.amendedAt > t.mark && len(own.standIns) > 0 {
				sends = append(sends, Send{t.proposer, wire.About(&wire.StandIns{Run: own.name, Payments: own.standIns})})
			}
		}
		t.mark = h.runs.amended
	}
	return sends
}

// amendOwn takes the stand-ins for this node's runs, by their numbers.
func (r *Runs) amendOwn(byNumber map[uint32][]byte) {
	if !r.Allows(release.StandIns) {
		return
	}
	for _, own := range r.live {
		if standIns := byNumber[own.number]; own.number > 0 && !bytes.Equal(standIns, own.standIns) {
			r.amended++
			own.standIns, own.amendedAt = standIns, r.amended
		}
	}
}

// OnStandIns takes all that a run's owner has for it, unchecked.
func (r *Runs) OnStandIns(origin chain.Key, m *wire.StandIns) {
	held := r.byName[m.Run]
	if held != nil && held.live && held.origin == origin && len(m.Payments) <= held.count()*chain.PaymentSize && r.Allows(release.StandIns) {
		held.standIns = m.Payments
	}
}

// checkStandIns returns a job that gives the sound stand-ins of each of some runs. done bars the forgers, on the loop.
func (r *Runs) checkStandIns(runs []namedRun) func() (lots []ledger.Lot, done func()) {
	sent := make([][]byte, len(runs))
	for i, held := range runs {
		sent[i] = held.run.standIns
	}
	return func() ([]ledger.Lot, func()) {
		lots := make([]ledger.Lot, len(runs))
		for i := range sent {
			lots[i] = ledger.ReadList(r.ChainID, sent[i])
		}
		faulty := ledger.DropForged(r.Verifier, lots)
		return lots, func() {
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
			standIns[slot{p.From, p.Nonce}] = spelledStandIn{&spelled, i}
		}
	}
	if len(standIns) == 0 {
		return
	}
	for _, run := range w.Servings[1:] {
		shared := true
		for i := range run.Payments {
			p := &run.Payments[i]
			winner, beaten := standIns[slot{p.From, p.Nonce}]
			if !beaten || p.IsVoid() {
				continue
			}
			if shared {
				run.Lot, shared = run.Clone(), false
			}
			run.Replace(i, *winner.lot, winner.index)
			moved[winner] = true
		}
	}
	w.Servings[0].Lot = spelled.Only(func(i int) bool { return !moved[spelledStandIn{&spelled, i}] })
}
