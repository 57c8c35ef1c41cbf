package sim

import (
	"errors"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
)

// owedAfter returns the arrears after a batch that is in stock.
func (f forger) owedAfter(tip chain.BatchRef) ledger.Owed {
	f.w.must(f.forge.MoveTo(tip))
	return f.forge.HeadOwed()
}

// inventedReplay makes the batch of an instalment as if its first orphan held some payments, with one result. It executes
// alone like any other, so only a voter that makes the instalment itself can tell. It returns nil if the ledger refuses.
func (f forger) inventedReplay(tip chain.BatchRef, in *chain.Instalment, had chain.Result, payments ...chain.Payment) *chain.Batch {
	arrears, err := f.owedAfter(tip).Opened(in)
	if err != nil {
		return nil
	}
	var orphans []*ledger.Orphan
	for _, seq := range arrears.Owed(in.First, in.Last) {
		orphans = append(orphans, &ledger.Orphan{Seq: seq, Fees: f.forge.HeadRules().Fees()})
	}
	if len(orphans) > 0 {
		orphans[0].Lot, orphans[0].Had = ledger.NewLot(f.w.chainID, payments, nil), slices.Repeat([]chain.Result{had}, len(payments))
	}
	batch, err := f.forge.BuildInstalment(tip, f.w.now, in, orphans, true)
	if !errors.Is(err, store.ErrRefused) {
		f.w.must(err)
		f.w.model.invented[batch.Header.ID()] = len(payments) > 0
	}
	return batch
}

// forcedBatch gets payments into a batch that executes. In a pause that takes a false instalment, which may be left out of the proposal.
func (f forger) forcedBatch(p *wire.Proposal, payments ...chain.Payment) *chain.Batch {
	tip := f.parent(p).Tip
	if !f.stock(tip.ID) {
		return nil
	}
	for _, a := range f.owedAfter(tip) {
		if first := a.FirstOwed(a.From); a.Pauses {
			in := &chain.Instalment{Fork: a.Fork, First: first, Last: min(first, a.Tip.Seq), Allowance: a.Allowance}
			p.Instalment = pick(f.w.dice, in, nil)
			return f.inventedReplay(tip, in, chain.Paid, payments...)
		}
	}
	return f.batchOn(tip, payments)
}

// lieAboutArrears proposes an instalment that owes what was never certified, forgets what was, fails a new payment, or never ends its pause.
func (f forger) lieAboutArrears(p *wire.Proposal) *chain.Batch {
	tip, dice := f.parent(p).Tip, f.w.dice
	if p.Header.Fork == 0 || !f.stock(tip.ID) {
		return nil
	}
	fork := chain.Fork(dice.IntN(int(p.Header.Fork)))
	from := f.w.model.forks[fork+1].base.Tip.Seq + 1
	in := &chain.Instalment{Fork: fork, Allowance: pick(dice, ledger.LeastAllowance, ledger.LeastAllowance, 0, time.Hour)}
	if a := f.owedAfter(tip).Of(fork); a != nil && dice.chance(0.7) {
		in.First, in.Allowance = a.FirstOwed(a.From)+pick[uint64](dice, 0, 0, 1), pick(dice, a.Allowance, in.Allowance)
		in.Last = pick(dice, 0, in.First, a.Tip.Seq)
	} else {
		in.Tip = chain.BatchRef{ID: dice.hash(), Seq: from + 5}
		if i := slices.IndexFunc(f.certificates, func(c chain.Certificate) bool { return c.Header.Fork == fork && dice.chance(0.3) }); i >= 0 {
			in.Tip, p.Evidence = f.certificates[i].Header.Tip, &f.certificates[i]
		}
		in.From = pick(dice, from, in.Tip.Seq)
		in.First, in.Last = in.From, pick(dice, 0, in.From)
	}
	p.Instalment = pick(dice, in, in, in, nil)
	return f.inventedReplay(tip, in, pick(dice, chain.Paid, chain.Failed), f.w.respend(tip).Payment)
}

// lieAboutOrphans has a report offer every orphan, or say that each line of the true one is read.
func (f forger) lieAboutOrphans(m *wire.Message) bool {
	if m.Report == nil {
		return false
	}
	m.Report = new(*m.Report)
	m.Report.Serves, m.Report.Read = pick(f.w.dice, wire.Span{}, wire.Span{From: 1, To: math.MaxUint64}), nil
	for _, cert := range m.Report.Orphans {
		m.Report.Read = append(m.Report.Read, wire.Read{Tip: cert.Header.Tip.ID, To: pick(f.w.dice, 0, cert.Header.Tip.Seq, math.MaxUint64)})
	}
	return true
}
