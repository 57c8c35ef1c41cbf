package replica

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
)

// fallback re-includes the payments of orphaned batches that the new fork did
// not carry. They go from this node's disk into its own proposals. They are never
// forwarded unasked, since every node may hold the same ones; a proposer that has none asks one holder.
type fallback struct {
	planned bool
	batches []chain.BatchHeader
	loading bool
	// fedAt is the height at which the pool was last looked at.
	fedAt chain.Height
	// active says that payments are still on disk or in the pool.
	active bool

	// asker wants payments for height askedFor. One proposer a height is answered.
	asker              *peer
	askedFor, sharedAt chain.Height
	// This node last asked a holder for height borrowedFor.
	borrowedFor chain.Height
	borrowedAt  chain.Time
}

func (r *Replica) salvage() {
	f := &r.fallback
	if r.carrying() || r.published != r.head || r.ledger.moving || r.ledger.at != r.head.Tip {
		return
	}
	if !f.planned {
		f.planned, f.batches = true, r.orphanedBatches(chain.Prevote)
		if f.active = len(f.batches) > 0; f.active {
			r.cfg.Log.Warn("the new fork parted from orphaned batches; re-including their payments", "batches", len(f.batches))
		}
	}
	if !f.active || f.loading {
		return
	}
	if f.fedAt == r.head.Height {
		r.shareSalvage()
		return
	}
	f.loading, f.fedAt = true, r.head.Height
	fork, now, batches := r.fork, r.now, f.batches
	waiting := 0
	r.run(Ledger, "read orphaned batches", func() error {
		for waiting = r.cfg.Pool.Salvaged(); waiting < r.cfg.Genesis.MaxBatch && len(batches) > 0; waiting = r.cfg.Pool.Salvaged() {
			whole, err := r.cfg.Books.Batch(batches[0].ID())
			if err == nil {
				payments := make([]chain.Payment, whole.Len())
				for i := range payments {
					payments[i] = whole.Payment(i)
				}
				r.cfg.Pool.Salvage(now, payments)
			} else if !errors.Is(err, store.ErrNotFound) {
				return err
			}
			batches = batches[1:]
		}
		return nil
	}, func() {
		if r.fork == fork {
			f.loading, f.batches, f.active = false, batches, waiting > 0
		}
	})
}

// shareSalvage answers once the ledger is at the asker's parent, so that nothing sent is already in a block.
func (r *Replica) shareSalvage() {
	f, now := &r.fallback, r.now
	asker := f.asker
	if asker == nil || f.askedFor != r.height.number {
		return
	}
	f.asker, f.sharedAt = nil, f.askedFor
	r.cfg.Env.Run(Parallel, func() func() {
		payments := r.cfg.Pool.NextSalvaged(now, r.cfg.Genesis.MaxBatch)
		return func() { r.answer(asker, &wire.Message{Payments: payments}) }
	})
}

// borrowSalvage keeps the fallback moving on the turns of proposers that lack the orphans. It asks
// only once it holds the tip: any sooner, some payments would seem to be behind a gap, and others would pass them.
func (r *Replica) borrowSalvage() {
	f, number := &r.fallback, r.height.number
	if f.active || f.borrowedFor == number || r.carrying() || !r.holds(r.head.Tip) || r.proposerOf(r.height.round()) != r.self {
		return
	}
	if p := r.pickPeer(func(p *peer) bool { return p.status.Salvaging && p.status.Fork == r.fork }, true); p != nil {
		f.borrowedFor, f.borrowedAt = number, r.now
		r.ask(p, wire.Want{Kind: wire.WantSalvage, From: uint64(number)})
	}
}

// awaitsSalvage reports that a holder's answer is worth holding a proposal for.
func (r *Replica) awaitsSalvage() bool {
	f := &r.fallback
	_, offered := r.cfg.Pool.Len()
	return f.borrowedFor == r.height.number && offered < r.cfg.Genesis.MaxBatch/2 && !r.reached(f.borrowedAt.Add(checkPatience))
}
