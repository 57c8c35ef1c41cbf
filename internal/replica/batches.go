package replica

import (
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/peers"
)

type batchState uint8

const (
	missing  batchState = iota // only its header is known
	checking                   // its hashes and signatures are being checked
	checked                    // it waits for its parent, to be executed
	adding
	stored
	invalid
)

// A batch is one whose header is known.
type batch struct {
	header chain.BatchHeader
	state  batchState
	// body is held only between checked and stored.
	body      *chain.Batch
	published bool
	// seen says that the pool has been told what is in it.
	seen bool
}

// known lets the machines read the blocks and batches.
type known struct{ r *Replica }

func (k known) Head() chain.Header            { return k.r.head }
func (k known) Published() chain.Header       { return k.r.published }
func (k known) Holds(ref chain.BatchRef) bool { return k.r.holds(ref) }

func (k known) Block(height chain.Height) (chainstate.Block, bool) {
	if b := k.r.blocks[height]; b != nil {
		return chainstate.Block{Header: b.header}, true
	}
	return chainstate.Block{}, false
}

func (k known) Batch(id chain.Hash) chainstate.Batch {
	if b := k.r.batches[id]; b != nil {
		return chainstate.Batch{Header: b.header, Stage: chainstate.Missing + chainstate.Stage(b.state)}
	}
	return chainstate.Batch{}
}

func (r *Replica) noteBatch(header chain.BatchHeader) *batch {
	id := header.ID()
	if r.batches[id] == nil {
		r.batches[id] = &batch{header: header}
	}
	return r.batches[id]
}

// holds reports whether a batch is checked and on disk, or already in the anchored state.
func (r *Replica) holds(ref chain.BatchRef) bool {
	b := r.batches[ref.ID]
	return (b != nil && b.state == stored) || ref.Seq <= r.final.Tip.Seq
}

// held returns the highest batch that this node holds on the way to what it expects to commit.
func (r *Replica) held() uint64 {
	if !r.holds(r.head.Tip) {
		next, _ := r.catchUp.Next()
		return max(next.Seq, r.published.Tip.Seq+1) - 1
	}
	if carried := r.carryHeld(); carried > 0 {
		return max(r.head.Tip.Seq, carried)
	}
	if o := r.offerAt(r.height.round()); o != nil && o.batch != nil && o.batch.state == stored {
		return r.head.Tip.Seq + 1
	}
	if valid := r.height.valid; valid != nil && r.holds(valid.Header.Tip) {
		return valid.Header.Tip.Seq // it will be proposed again, and others must then find its batch
	}
	return r.head.Tip.Seq
}

type linkage uint8

const (
	linked linkage = iota
	apart
	unknown
)

// between returns the batches after ancestor up to tip, in order. If a header on
// the way is unknown, it returns just that batch.
func (r *Replica) between(ancestor, tip chain.BatchRef) ([]chain.BatchRef, linkage) {
	var path []chain.BatchRef
	for tip.Seq > ancestor.Seq {
		b := r.batches[tip.ID]
		if b == nil {
			return []chain.BatchRef{tip}, unknown
		}
		if b.header.Seq != tip.Seq || b.state == invalid {
			return nil, apart
		}
		path, tip = append(path, tip), b.header.ParentRef()
	}
	if tip != ancestor {
		return nil, apart
	}
	slices.Reverse(path)
	return path, linked
}

// onBatch takes a whole batch from a peer that was asked for it, or once from its proposer.
func (r *Replica) onBatch(p *peer, m *wire.Message) {
	id := m.Batch.Header.ID()
	b := r.batches[id]
	if b == nil || b.state != missing || b.header.Count == 0 {
		return
	}
	if p.Answered(peers.Question{Kind: wire.WantBatch, Batch: id}) {
		r.counters.BatchesPulled++
	} else if m.Proposal == nil || !r.receiver.TakeWhole(p.Key, m.Proposal.Vote().Position, b.header.Ref()) {
		return
	}
	r.checkWhole(b, m.Batch.Body)
}

func (r *Replica) checkWhole(b *batch, body []byte) {
	r.checkBody(b, func() ([]byte, chain.Verifier, error) { return body, r.cfg.Verifier, nil })
}

// checkBody takes two jobs, so that forwarding learns what is in a proposal
// without waiting for its signatures. body also says how to check those.
func (r *Replica) checkBody(b *batch, body func() ([]byte, chain.Verifier, error)) {
	b.state = checking
	r.cfg.Log.Debug("batch arrived", "seq", b.header.Seq, "payments", b.header.Count)
	whole, proposed := &chain.Batch{Header: b.header}, b.header.Seq >= r.head.Tip.Seq && r.receiver.Expects(b.header.Ref())
	var verifier chain.Verifier
	var err error
	settle := func() {
		switch {
		case b.state != checking:
		case err == nil:
			b.state, b.body = checked, whole
			r.bodies = append(r.bodies, b)
		case errors.Is(err, chain.ErrWrongBody) && b.header.Count > 0:
			b.state = missing
			r.catchUp.WrongBody(b.header.Ref())
		default:
			r.markInvalid(b, err)
		}
	}
	r.cfg.Env.Run(Parallel, func() func() {
		if whole.Body, verifier, err = body(); err != nil {
			err = errors.Join(chain.ErrWrongBody, err)
			return settle
		}
		if proposed {
			r.cfg.Pool.Proposed(whole)
		}
		return func() {
			b.seen = true
			r.cfg.Env.Run(Parallel, func() func() {
				err = whole.Verify(r.chainID, r.cfg.Pool.VerifierFor(whole, verifier))
				return settle
			})
		}
	})
}

// dropUnwantedBodies frees the checked bodies that neither a kept proposal nor the goal needs any more.
func (r *Replica) dropUnwantedBodies() {
	r.bodies = slices.DeleteFunc(r.bodies, func(b *batch) bool {
		if b.state == checked && !r.catchUp.Needs(b.header.Ref()) && !r.receiver.Expects(b.header.Ref()) {
			b.state, b.body = missing, nil
		}
		return b.state != checked
	})
}

func (r *Replica) addBatch(b *batch) {
	parent := r.batches[b.header.Parent]
	if parent == nil || parent.state != stored {
		r.markInvalid(b, errors.New("it does not descend from the anchored state"))
		return
	}
	whole := b.body
	r.cfg.Log.Debug("batch checked", "seq", b.header.Seq)
	b.state = adding
	r.ledger.noteWorkOn(b.header.ParentRef())
	var refusal error
	r.run(Ledger, "store a batch", func() error {
		err := r.cfg.Books.Add(whole)
		if errors.Is(err, store.ErrInvalid) || errors.Is(err, store.ErrSettled) {
			refusal, err = err, nil
		}
		return err
	}, func() {
		if refusal == nil {
			r.markStored(b, whole)
		} else if b.state == adding {
			r.markInvalid(b, refusal)
		}
	})
}

func (r *Replica) markStored(b *batch, whole *chain.Batch) {
	if b.state != stored {
		b.state, b.body = stored, nil
		r.cfg.Log.Debug("batch stored", "seq", b.header.Seq)
		r.cfg.Observer.Stored(whole)
		r.serveWaiting(whole)
	}
}

func (r *Replica) markInvalid(b *batch, cause error) {
	r.cfg.Log.Warn("a batch is invalid", "batch", b.header.ID(), "seq", b.header.Seq, "cause", cause)
	b.state, b.body = invalid, nil
	r.catchUp.Retrace()
	r.carryChanged()
	r.wake = r.now
}
