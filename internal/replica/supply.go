package replica

import (
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
)

// The most batches, and payments in them, that are fetched ahead of execution.
const (
	fetchWindow   = 32
	fetchPayments = 100_000
)

// supply works toward holding one batch and all before it: headers downward by
// their hashes, then bodies upward.
type supply struct {
	goal chain.BatchRef
	// path is what is not yet stored, oldest first. If lacks is set, it is the
	// newest part only and lacks is the header to fetch next.
	path    []chain.BatchRef
	lacks   chain.BatchRef
	headers request
}

func (s *supply) needs(ref chain.BatchRef) bool { return slices.Contains(s.path, ref) }

func (s *supply) progress() uint64 {
	if len(s.path) == 0 || !s.lacks.ID.IsZero() {
		return 0
	}
	return s.path[0].Seq - 1
}

func (r *Replica) nextGoal() (chain.BatchRef, bool) {
	for _, goal := range [...]chain.BatchRef{r.head.Tip, r.height.wanted, r.carryGoal()} {
		if b := r.batches[goal.ID]; !r.holds(goal) && (b == nil || b.state != invalid || goal == r.head.Tip) {
			return goal, true
		}
	}
	return chain.BatchRef{}, false
}

func (r *Replica) supplyBatches() {
	s := &r.supply
	goal, ok := r.nextGoal()
	if !ok || r.downloading() {
		*s = supply{}
		return
	}
	if goal != s.goal || r.batches[s.lacks.ID] != nil {
		r.trace(goal)
	}
	if !s.lacks.ID.IsZero() {
		r.pullBatchHeaders(&s.headers, s.lacks, r.published.Tip.Seq)
		return
	}
	for len(s.path) > 0 && r.holds(s.path[0]) {
		s.path = s.path[1:]
	}
	payments := 0
	for i, ref := range s.path[:min(len(s.path), fetchWindow)] {
		b := r.batches[ref.ID]
		switch {
		case b.state == invalid:
			r.abandonGoal(goal, ref)
			return
		case b.state == missing && b.header.Count == 0:
			r.checkWhole(b, nil)
		case b.state == missing && !r.awaitsShards(b):
			r.pullFromHolder(&b.pull, wire.Want{Kind: wire.WantBatch, ID: ref.ID}, ref.Seq)
		case b.state == checked && i == 0:
			r.addBatch(b)
		}
		if payments += int(b.header.Count); payments >= fetchPayments {
			return
		}
	}
}

// trace follows headers from goal down to a stored batch, or to an unknown one.
func (r *Replica) trace(goal chain.BatchRef) {
	s := &r.supply
	s.goal, s.path, s.lacks = goal, s.path[:0], chain.BatchRef{}
	ref := goal
	for !r.holds(ref) {
		b := r.batches[ref.ID]
		if b == nil {
			s.lacks = ref
			break
		}
		s.path = append(s.path, ref)
		ref = chain.BatchRef{ID: b.header.Parent, Seq: ref.Seq - 1}
	}
	slices.Reverse(s.path)
}

func (r *Replica) abandonGoal(goal, bad chain.BatchRef) {
	if goal == r.head.Tip {
		r.fail(fmt.Errorf("batch %s is committed but invalid: a quorum is faulty, or this node's ledger is damaged", bad.ID))
	}
	r.markInvalid(r.batches[goal.ID], errors.New("it descends from an invalid batch"))
}

// pullFromHolder trusts statuses first. They can understate, so failing that it guesses.
// A guess holds nothing up: a peer that then says that it has the batch is asked at once.
func (r *Replica) pullFromHolder(q *request, want wire.Want, seq uint64) {
	keeps := func(p *peer) bool { return p.status.Oldest <= seq }
	holds := func(p *peer) bool { return keeps(p) && p.status.Held >= seq }
	if q.guessed && !q.hurried && q.want == want && r.pickPeer(func(p *peer) bool { return holds(p) && p != q.last && r.weight(p) > 0 }, true) != nil {
		q.next, q.hurried = r.now, true
	}
	tries := q.tries
	r.pull(q, want, 0, func(p *peer) bool { return holds(p) || (keeps(p) && q.tries%3 == 2) })
	r.pull(q, want, 0, keeps)
	if q.tries != tries && q.last != nil {
		q.guessed = !holds(q.last)
	}
}

func (r *Replica) pullBatchHeaders(q *request, from chain.BatchRef, downTo uint64) {
	r.pullFromHolder(q, wire.Want{Kind: wire.WantBatchHeaders, ID: from.ID, Count: max(from.Seq, downTo+1) - downTo}, from.Seq)
}

func (r *Replica) onBatchHeaders(headers []chain.BatchHeader) {
	if len(headers) == 0 {
		return
	}
	id := headers[0].ID()
	if id != r.supply.lacks.ID && id != r.carryLacks().ID {
		return
	}
	for _, header := range headers[:min(len(headers), maxHeaders)] {
		if header.ID() != id {
			break
		}
		r.noteBatch(header)
		id = header.Parent
	}
	r.carryChanged()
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
