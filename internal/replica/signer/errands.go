package signer

import (
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/jobs"
)

// An errand is one write on its way to a signer, with the request that it carries, if any.
type errand struct {
	request *Request
	done    func(chain.Vote)

	write            Write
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
}

func (e *errands) add(request *Request, done func(chain.Vote)) {
	// Every write carries the marks. And a slow signer must not fall ever further behind, over heights that are decided.
	e.waiting = slices.DeleteFunc(e.waiting, func(old *errand) bool {
		return old.request == nil || (request != nil && !sameHeight(old.request.Ballot, request.Ballot))
	})
	e.waiting = append(e.waiting, &errand{request: request, done: done})
	e.next()
}

func sameHeight(a, b chain.Ballot) bool { return a.Fork == b.Fork && a.Height == b.Height }

func (e *errands) next() {
	if e.current != nil || len(e.waiting) == 0 {
		return
	}
	it := e.waiting[0]
	e.current, e.waiting = it, e.waiting[1:]
	e.gauge.Begin()
	var refusal error
	e.update(func() (err error) {
		var copied Record
		it.write, copied, refusal = e.Lease.prepare(it.request)
		if refusal == nil {
			e.call(it) // the two machines sync at once
			err = e.Signer.save(copied)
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

func (e *errands) call(it *errand) {
	e.Start(jobs.Ballots, func() func() {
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
	e.next()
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
		e.call(it)
	}
}
