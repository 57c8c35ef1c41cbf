package replica

import (
	"errors"
	"math"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/peers"
)

// held returns the highest batch that this node holds on the way to what it expects to commit.
func (r *Replica) held() uint64 {
	tip := r.chain.Head().Tip
	if !r.chain.Holds(tip) {
		next, _ := r.catchUp.Next()
		return max(next.Seq, r.chain.Published().Tip.Seq+1) - 1
	}
	if carried := r.carryHeld(); carried > 0 {
		return max(tip.Seq, carried)
	}
	if prop := r.proposalAt(r.height.round()); prop != nil && prop.fresh && r.chain.Holds(prop.signed.Header.Tip) {
		return tip.Seq + 1
	}
	if valid := r.height.valid; valid != nil && r.chain.Holds(valid.Header.Tip) {
		return valid.Header.Tip.Seq // it will be proposed again, and others must then find its batch
	}
	return tip.Seq
}

// onBatch takes a whole batch from a peer that was asked for it, or once from its proposer.
func (r *Replica) onBatch(p *peer, m *wire.Message) {
	ref := m.Batch.Header.Ref()
	b := r.chain.Batch(ref.ID)
	mayWait := b.Stage == chainstate.Checking && len(m.Batch.Body) <= int(b.Header.Count)*chain.EntrySize
	if (b.Stage != chainstate.Missing && !mayWait) || b.Header.Count == 0 {
		return
	}
	if p.Answered(peers.Question{Kind: wire.WantBatch, Batch: ref.ID}) {
		r.counters.BatchesPulled++
	} else if m.Proposal == nil || !r.spread.Receiver.TakeWhole(p.Key, m.Proposal.Vote().Position, ref) {
		return
	}
	r.checkWhole(ref, m.Batch.Body)
}

// checkWhole takes a body as it came from a peer, which may have packed it.
func (r *Replica) checkWhole(ref chain.BatchRef, body []byte) {
	count := int(r.chain.Batch(ref.ID).Header.Count)
	r.checkBody(ref, func() (_ []byte, _ chain.Verifier, err error) {
		if len(body) < count*chain.EntrySize {
			body, err = r.cfg.Store.UnpackBody(body, min(count, r.cfg.Genesis.MaxBatch))
		}
		return body, r.cfg.Verifier, err
	})
}

// packed returns a batch in the shortest form that a peer with so many anchored accounts can read.
func (r *Replica) packed(whole *chain.Batch, accounts uint64) *chain.Batch {
	if body := r.cfg.Store.PackBody(nil, whole, int(min(accounts, math.MaxInt32))); len(body) < len(whole.Body) {
		return &chain.Batch{Header: whole.Header, Body: body}
	}
	return whole
}

// A bodySource makes a batch's body in a job, and says how to check its signatures.
type bodySource func() ([]byte, chain.Verifier, error)

func (source bodySource) into(whole *chain.Batch) (verifier chain.Verifier, err error) {
	if whole.Body, verifier, err = source(); err != nil {
		err = errors.Join(chain.ErrWrongBody, err)
	}
	return verifier, err
}

func (r *Replica) checkBody(ref chain.BatchRef, body bodySource) {
	if !r.chain.BeginCheck(ref.ID) {
		if r.chain.Batch(ref.ID).Stage == chainstate.Checking {
			r.nextBodies.add(ref.ID, func() { r.checkBody(ref, body) })
		}
		return
	}
	whole := &chain.Batch{Header: r.chain.Batch(ref.ID).Header}
	r.cfg.Log.Debug("batch arrived", "seq", ref.Seq, "payments", whole.Header.Count)
	if r.catchUp.Backlog(ref) {
		r.checkInTurn(waitingCheck{whole, body})
		return
	}
	r.jobs.Beside(func() func() {
		verifier, err := body.into(whole)
		if err != nil {
			return func() { r.settleCheck(whole, err) }
		}
		return func() { r.checkSignatures(whole, verifier) }
	})
}

func (r *Replica) settleCheck(whole *chain.Batch, err error) {
	ref := whole.Header.Ref()
	waiting := r.nextBodies.take(ref.ID)
	switch {
	case r.chain.Batch(ref.ID).Stage != chainstate.Checking:
	case err == nil:
		r.chain.Verified(whole)
	case errors.Is(err, chain.ErrWrongBody) && whole.Header.Count > 0:
		r.chain.WrongBody(ref.ID)
		if len(waiting) == 0 {
			r.catchUp.WrongBody(ref)
		}
		waiting.retry()
	default:
		r.markInvalid(ref, err)
	}
}

func (r *Replica) markStored(whole *chain.Batch) {
	if r.chain.Add(whole.Header) {
		r.cfg.Log.Debug("batch stored", "seq", whole.Header.Seq)
		r.cfg.Observer.Stored(whole)
		r.serveWaiting(whole)
	}
}

func (r *Replica) markInvalid(ref chain.BatchRef, cause error) {
	r.cfg.Log.Warn("a batch is invalid", "batch", ref.ID, "seq", ref.Seq, "cause", cause)
	r.chain.Refuse(ref.ID)
	r.catchUp.Retrace()
	r.carryChanged()
	r.clock.WakeAt(r.now)
}
