package pool

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
)

const smallBatch = 2000

type smallBatchOwners struct{ fourOwners }

func (*smallBatchOwners) Batch() int { return smallBatch }

// handOverBeats returns what some beats hand to any owner, on a chain with small batches.
func (r *rig) handOverBeats(now chain.Time, beats int) []chain.Payment {
	var owners smallBatchOwners
	for range beats {
		r.HandOver(now, ToOwners, roomy, &owners)
	}
	return slices.Concat(owners.handed[:]...)
}

func TestABacklogIsHandedOverAsFastAsItPays(t *testing.T) {
	r, backlog := newRig(t, roomy), run(1, 0, 10*smallBatch)
	r.submit(0, backlog...)
	for block := 1; block <= 4; block++ {
		now, count := chain.Time(1000*block), block*smallBatch/4
		expect(t, r.handOverBeats(now, 50), backlog[:count]...)
		r.block(now, backlog[:count]...)
		backlog = backlog[count:]
	}
}

// Each second brings more junk than may be handed over, from as many senders.
func TestJunkKeepsNoPayrollFromItsOwner(t *testing.T) {
	slow.Test(t)
	const rows, junkEach, blocks = 3000, 3000, 12
	for name, junk := range map[string]func(sender int) chain.Payment{
		"behind gaps": func(sender int) chain.Payment { return pay(sender, 1) },
		"overdrafts":  func(sender int) chain.Payment { p := pay(sender, 0); p.Amount = plenty; return p },
	} {
		r, payroll := newRig(t, roomy), run(0, 0, rows)
		for block := range blocks {
			now := chain.Time(1000 * block)
			for i := range junkEach {
				r.submit(now, junk(1+block*junkEach+i))
			}
			r.submit(now, payroll...)
			r.block(now+1000, slices.DeleteFunc(r.handOverBeats(now, 4), func(p chain.Payment) bool { return p.From != key(0) })...)
		}
		if paid := r.nonces[key(0)]; paid < rows {
			t.Errorf("%s: %d rows paid in %d blocks", name, paid, blocks)
		}
	}
}

func TestYoungerPaymentsDoNotKeepAnOldOneFromItsOwner(t *testing.T) {
	const older, younger = 1000, 20_000
	overdraft := pay(0, 0)
	overdraft.Amount = plenty
	for name, probes := range map[string][]chain.Payment{"a sender's later ones": run(0, 0, 10), "an overdraft": {overdraft}} {
		r := newRig(t, roomy)
		for sender := 1; sender <= older+younger; sender++ {
			if r.submit(0, pay(sender, 0)); sender == older {
				r.submit(0, probes...)
			}
		}
		handed := 0
		for now := chain.Time(0); r.nonces[key(0)] < uint64(len(probes)) && handed < younger; now += 1000 {
			some := r.handOverBeats(now, 4)
			r.block(now+1000, some...)
			handed += len(some)
		}
		if handed > 2*older {
			t.Errorf("%s: %d payments had been handed over by then, and only %d were older", name, handed, older)
		}
	}
}

// restingOwners take nothing of the first sender's.
type restingOwners struct{ smallBatchOwners }

func (o *restingOwners) Hand(p *chain.Payment, by chain.Key, from int) (Owner, bool) {
	if by == key(0) {
		return Owner{Rests: true}, true
	}
	return o.fourOwners.Hand(p, by, from)
}

func TestARestingOwnerLosesNoPaymentAndHoldsUpNoOther(t *testing.T) {
	for _, count := range []int{1, smallBatch / 8} {
		r, held, others := newRig(t, roomy), run(0, 0, count), run(1, 0, 10)
		var owners restingOwners
		r.submit(0, held...)
		for range 50 {
			r.HandOver(0, ToOwners, roomy, &owners)
		}
		r.submit(0, others...)
		r.HandOver(0, ToOwners, roomy, &owners)
		expect(t, owners.handed[0], others...)
		r.block(1000, others...)
		expect(t, r.handOverBeats(1000, 50), held...)
	}
}
