package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

const (
	// sendTick is the most that a payment waits to share a request with others.
	sendTick = 4 * time.Millisecond
	// signAhead is how early payments are signed, so that signing is never part of a wait.
	signAhead = 500 * time.Millisecond
	// maxRequests bounds the posts that one node has not yet answered.
	maxRequests = 256
	// maxAnswers bounds how many answers to repeated payments are kept for checking.
	maxAnswers = 2000
)

// A volley is the payments that are due in one tick.
type volley struct {
	first, at time.Duration
	payments  []signed
	ready     chan struct{}
}

// prepare signs the volleys, side by side, and queues them in order.
func (r *run) prepare(ctx context.Context, volleys chan<- *volley) {
	defer close(volleys)
	plan := &r.record.Plan
	shopper := newShopper(plan)
	for i := 0; i < shopper.total; {
		v := &volley{ready: make(chan struct{})}
		v.first, _ = plan.Due(i)
		first := uint32(i)
		var orders []order
		for ; i < shopper.total; i++ {
			due, _ := plan.Due(i)
			if due >= v.first+sendTick {
				break
			}
			v.at, orders = due, append(orders, shopper.next(i))
		}
		if !pause(ctx, v.first-signAhead-r.now()) {
			return
		}
		r.tasks.Go(func() {
			defer close(v.ready)
			v.payments = make([]signed, len(orders))
			for k, o := range orders {
				v.payments[k] = r.purse.sign(first+uint32(k), o)
			}
			r.expect(v.payments)
			r.with(func() {
				for k, o := range orders {
					r.slot(first + uint32(k)).order = o
				}
			})
		})
		select {
		case volleys <- v:
		case <-ctx.Done():
			return
		}
	}
}

// sendAll sends each payment when it is due, whatever became of those before,
// until the plan or sending ends. The requests outlive sending, but not ctx.
func (r *run) sendAll(ctx, sending context.Context) {
	volleys := make(chan *volley, 2*signAhead/sendTick)
	r.tasks.Go(func() { r.prepare(sending, volleys) })
	for v := range volleys {
		if !pause(sending, v.at-r.now()) {
			return
		}
		<-v.ready
		r.with(func() {
			r.record.Sent += len(v.payments)
			r.record.Traffic.WorstDelayMS = max(r.record.Traffic.WorstDelayMS, (r.now() - v.first).Milliseconds())
			for _, p := range v.payments {
				if p.number%cycle == duplicateAt {
					r.agenda.repeat(p.number, r.now()+rand.N(patience))
				}
			}
		})
		r.deliver(ctx, v.payments)
	}
}

// deliver gives each payment to a node other than its last and its last holder, and notes when it will be overdue.
func (r *run) deliver(ctx context.Context, payments []signed) {
	byNode := map[int][]signed{}
	r.with(func() {
		now := r.now()
		for _, p := range payments {
			s, last, holder := r.slot(p.number), noNode, noNode
			if s.retryTick != 0 {
				last = int(s.node)
			}
			if s.holds > 0 {
				holder = int(s.holder)
			}
			node := r.roster.pick(last, holder)
			byNode[node] = append(byNode[node], p)
			r.agenda.watch(p.number, s, now+patience<<min(s.holds/2, maxDoublings))
			s.node, s.held, s.spared = uint16(node), false, 0
		}
	})
	r.postAll(ctx, byNode, true)
}

// scatter sends payments to random nodes, once, whatever the answer.
func (r *run) scatter(ctx context.Context, payments []signed) {
	byNode := map[int][]signed{}
	for _, p := range payments {
		node := r.roster.pick()
		byNode[node] = append(byNode[node], p)
	}
	r.postAll(ctx, byNode, false)
}

func (r *run) postAll(ctx context.Context, byNode map[int][]signed, insist bool) {
	for node, payments := range byNode {
		for some := range slices.Chunk(payments, api.MaxPayments) {
			r.tasks.Go(func() { r.post(ctx, node, some, insist) })
		}
	}
}

var errClogged = errors.New("too many requests are unanswered")

func (r *run) post(ctx context.Context, node int, payments []signed, insist bool) {
	outcomes, err := []api.Outcome(nil), errClogged
	if r.requests[node].Add(1) <= maxRequests {
		outcomes, err = r.client.post(ctx, r.roster.urls[node], payments)
	}
	r.requests[node].Add(-1)
	if ctx.Err() != nil {
		return
	}
	cause := api.Error{Code: "unreachable"}
	refusal, refused := errors.AsType[*Refusal](err)
	if refused {
		cause = refusal.Cause
	}
	if err != nil && (!refused || refusal.Status == http.StatusServiceUnavailable) {
		r.lose(ctx, node)
	}
	r.with(func() {
		now := r.now()
		for i, p := range payments {
			outcome := api.Outcome{Error: &cause}
			if err == nil {
				outcome = outcomes[i]
			}
			if s := r.slot(p.number); insist && int(s.node) == node {
				r.agenda.answered(p.number, s, outcome.Error == nil, now)
			}
			if outcome.Error != nil {
				r.record.Traffic.Refusals[string(outcome.Error.Code)]++
			} else if outcome.Status != chain.StatusPending && r.answers < maxAnswers && r.sampled() {
				r.answers++
				r.record.Trails = append(r.record.Trails, Trail{p.number, r.roster.urls[node], []Step{{now, outcome.Receipt}}})
			}
		}
	})
}

// sampled thins out the kept answers as they pile up, so that late ones have a chance too. It needs the lock.
func (r *run) sampled() bool { return rand.IntN(1+r.answers/20) == 0 }
