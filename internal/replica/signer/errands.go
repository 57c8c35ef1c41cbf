package signer

import (
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/replica/jobs"
)

// An errand is one write on its way to a signer, with the request that it carries, if any.
type errand struct {
	request *Request
	quorum  *chain.Certificate
	done    func(chain.Vote)

	// fork is the node's as the write sets out.
	fork             chain.Fork
	write            Write
	sight            *Sight
	saved, confirmed bool
	signature        chain.Signature
	// retryAt is 0 unless the last call failed.
	retryAt chain.Time
}

// errands go one at a time, which keeps the two records within one write of each other.
// The Durable lane only starts each, so that a dead signer holds up none of the node's own logs.
type errands struct {
	*Queue
	waiting []*errand
	current *errand
	gauge   *jobs.Gauge
	// confirmedOn is the fork of the last write that the signer took. onceConfirmed waits for one of the present fork.
	confirmedOn   chain.Fork
	onceConfirmed func()
	// shown is where the last write with a sight was to sign, or nil.
	shown *chain.Position
}

func (e *errands) add(request *Request, done func(chain.Vote)) {
	// Every write carries the marks. And a slow signer must not fall ever further behind, over heights that are decided.
	e.waiting = slices.DeleteFunc(e.waiting, func(old *errand) bool {
		return old.request == nil || (request != nil && !sameHeight(old.request.Ballot, request.Ballot))
	})
	it := &errand{request: request, done: done}
	if request != nil && request.Ballot.Step == chain.Precommit && e.quorum != nil && e.quorum.Ballot().Value == request.Ballot.Value {
		it.quorum = e.quorum
	}
	e.waiting = append(e.waiting, it)
	e.next()
}

func sameHeight(a, b chain.Ballot) bool { return a.Fork == b.Fork && a.Height == b.Height }

func (e *errands) next() {
	if e.current != nil || len(e.waiting) == 0 {
		return
	}
	it := e.waiting[0]
	e.current, e.waiting, it.fork = it, e.waiting[1:], e.Fork()
	if r := it.request; r != nil && (e.shown == nil || e.shown.Fork != r.Ballot.Fork || r.Ballot.Height >= e.shown.Height+Lead/2) {
		e.show(it)
	}
	e.gauge.Begin()
	var refusal error
	e.update(func(own *Signer) (err error) {
		var copied Record
		var quorum []byte
		if it.quorum != nil {
			quorum = codec.Encode(it.quorum)
		}
		it.write, copied, refusal = e.Lease.prepare(it.request, quorum)
		if refusal == nil {
			e.call(it) // the two machines sync at once
			err = own.save(copied)
		}
		return err
	}, func() {
		if refusal != nil {
			e.Log.Debug("did not sign", "cause", refusal)
			e.end()
			e.add(nil, nil) // for the marks that it would have carried
			return
		}
		it.saved = true
		e.conclude(it)
	})
}

func (e *errands) show(it *errand) { it.sight, e.shown = e.Sight(), &it.request.Ballot.Position }

func (e *errands) call(it *errand) {
	e.Start(jobs.Ballots, func() func() {
		it.write.Sight = it.sight
		signature, err := e.Lease.write(it.write)
		return func() {
			if err != nil {
				it.retryAt = e.Clock.Now().Add(RenewEvery)
				return
			}
			it.signature, it.confirmed = signature, true
			e.conclude(it)
		}
	})
}

func (e *errands) conclude(it *errand) {
	if !it.saved || !it.confirmed || e.Jobs.Err() != nil {
		return
	}
	e.end()
	e.confirmedOn = it.fork
	e.next()
	if then := e.onceConfirmed; then != nil && e.Confirmed() {
		e.onceConfirmed = nil
		then()
	}
	if it.request != nil {
		e.deliver(chain.Vote{Ballot: it.request.Ballot, Signature: it.signature}, it.done)
	}
}

func (e *errands) end() {
	e.current = nil
	e.gauge.End()
}

func (e *errands) step() {
	if failure := e.Lease.Failure(); errors.Is(failure, ErrStale) {
		e.Jobs.Fail(failure)
	} else if it := e.current; it != nil && it.retryAt != 0 && e.Clock.Reached(it.retryAt) {
		it.retryAt = 0
		if it.request != nil {
			e.show(it)
		}
		e.call(it)
	} else if it == nil && !e.Confirmed() {
		e.add(nil, nil)
	}
}
