package pool

import (
	"testing"

	"harbor.example/kestrel/chain"
)

func TestWhatAPendingSlotHoldsGoesOnOnlyIfItsBatchLeftItOut(t *testing.T) {
	const pending, next = 1, 2
	r := newRig(t, roomy)
	taken, leftOut, fresh := pay(1, 0), pay(2, 0), pay(3, 0)
	taken.Signature[1] = 1 // Proposed tells payments apart by their signatures
	r.submit(1, taken, leftOut)
	r.Forward(pending, NoSlot, unlimited)
	r.submit(2, fresh)
	expect(t, decode(r.Forward(next, pending, unlimited)), fresh)
	r.Prune(3)
	expect(t, decode(r.Forward(next, pending, unlimited)))
	r.Proposed(&chain.Batch{Body: chain.AppendEntry(nil, &taken, true)})
	expect(t, decode(r.Forward(next, NoSlot, unlimited)), leftOut)
}

func TestAnotherPendingSlotFreesWhatTheFirstHeldBack(t *testing.T) {
	const failed, standIn, next = 1, 2, 3
	r := newRig(t, roomy)
	r.submit(1, pay(1, 0))
	r.Forward(standIn, NoSlot, unlimited)
	r.submit(2, pay(2, 0))
	r.Forward(failed, NoSlot, unlimited)
	expect(t, decode(r.Forward(next, failed, unlimited)))
	expect(t, decode(r.Forward(next, standIn, unlimited)), pay(2, 0))
}

func TestAReusedMarkHoldsNothingBack(t *testing.T) {
	r := newRig(t, roomy)
	r.submit(1, pay(1, 0))
	for slot := uint64(1); slot <= maxTurns; slot++ {
		r.Forward(slot, NoSlot, unlimited)
	}
	// Each new slot takes over the mark of the very one that it names as pending.
	for stalest := uint64(1); stalest <= maxTurns; stalest++ {
		expect(t, decode(r.Forward(stalest+maxTurns, stalest, unlimited)), pay(1, 0))
	}
}
