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
		var numbers []uint32
		var orders []order
		for ; i < shopper.total; i++ {
			due, _ := plan.Due(i)
			if due >= v.first+sendTick {
				break
			}
			v.at, numbers, orders = due, append(numbers, uint32(i)), append(orders, shopper.next(i))
		}
		if !pause(ctx, v.first-signAhead-r.now()) {
			return
		}
		r.tasks.Go(func() {
			defer close(v.ready)
			v.payments = r.purse.sign(numbers, orders)
			r.expect(v.payments)
			r.with(func() {
				for k, o := range orders {
					r.slot(numbers[k]).order = o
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
	alone := 0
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
					r.agenda.repeat(p.number, r.now()+rand.N(blockPatience))
				}
			}
		})
		owed := int(v.at.Seconds()*float64(r.Alone)/float64(r.Plan.parts())) - alone
		single := v.payments[:min(owed, len(v.payments))]
		alone += owed
		for _, p := range single {
			r.errand(func() { r.payAlone(ctx, p) })
		}
		r.deliver(ctx, v.payments[len(single):])
	}
}

func (r *run) deliver(ctx context.Context, payments []signed) {
	r.postAll(ctx, r.assign(payments), true)
}

// assign gives each payment to a node other than its last and its last holder, unless one has asked for it.
func (r *run) assign(payments []signed) *parcels {
	parcels := r.newParcels(len(payments))
	r.with(func() {
		now := r.now()
		for i := range payments {
			p := &payments[i]
			s, last, holder := r.slot(p.number), noNode, noNode
			if s.retryTick != 0 {
				last = int(s.node)
			}
			if s.holds > 0 {
				holder = int(s.holder)
			}
			node := int(s.node)
			if !s.pinned || r.roster.shunned(node) {
				node = parcels.nextNode(last, holder)
			}
			parcels.add(p, node)
			r.handOver(p.number, s, node, now)
		}
	})
	return parcels
}

// handOver notes who is given a payment, and when it will be overdue. It needs the lock.
func (r *run) handOver(number uint32, s *slot, node int, now time.Duration) {
	if s.retryTick == 0 {
		r.hedging.budgetOf(s).Earn()
	}
	if r.hedging.isPrompt() && s.holds < mostHedged && r.agenda.spares {
		r.agenda.watch(number, s, now+r.hedging.commit.Limit())
		s.hedges = true
	} else {
		r.agenda.watch(number, s, now+blockPatience<<min(s.holds/2, maxDoublings))
	}
	s.node, s.held, s.stranded, s.pinned, s.spared = uint16(node), false, false, false, 0
}

// scatter sends payments to random nodes, once, whatever the answer.
func (r *run) scatter(ctx context.Context, payments []signed) {
	parcels := r.newParcels(len(payments))
	for i := range payments {
		parcels.add(&payments[i], parcels.nextNode(noNode, noNode))
	}
	r.postAll(ctx, parcels, false)
}

// parcels are payments that are about to be posted, by node.
type parcels struct {
	roster     *roster
	nodes      []int
	byNode     map[int][]signed
	each, turn int
}

func (r *run) newParcels(payments int) *parcels {
	nodes := r.roster.deal(payments)
	return &parcels{roster: r.roster, nodes: nodes, byNode: map[int][]signed{}, each: 1 + payments/max(len(nodes), 1)}
}

// nextNode returns the next node in turn that is not one of two to avoid.
func (p *parcels) nextNode(last, holder int) int {
	p.turn++
	for try := range min(3, len(p.nodes)) {
		if node := p.nodes[(p.turn+try)%len(p.nodes)]; node != last && node != holder {
			return node
		}
	}
	return p.roster.pick(last, holder)
}

func (p *parcels) add(payment *signed, node int) {
	if p.byNode[node] == nil {
		p.byNode[node] = make([]signed, 0, p.each)
	}
	p.byNode[node] = append(p.byNode[node], *payment)
}

func (p *parcels) posts(yield func(node int, payments []signed) bool) {
	for node, payments := range p.byNode {
		for _, alike := range byRoute(payments) {
			for some := range slices.Chunk(alike, api.MaxPayments) {
				if !yield(node, some) {
					return
				}
			}
		}
	}
}

func (r *run) postAll(ctx context.Context, parcels *parcels, insist bool) {
	for node, some := range parcels.posts {
		r.tasks.Go(func() { r.post(ctx, node, some, insist) })
	}
}

var errClogged = errors.New("too many requests are unanswered")

func (r *run) post(ctx context.Context, node int, payments []signed, insist bool) {
	outcomes, err := []api.Outcome(nil), errClogged
	post := r.client.postBulk
	if r.Plain {
		post = r.client.postJSON
	} else if payments[0].transaction != nil {
		post = r.client.postTransactions
	}
	if r.requests[node].Add(1) <= maxRequests {
		ended := r.watchPost(ctx, node)
		outcomes, err = post(ctx, r.roster.urls[node], payments)
		_, refused := errors.AsType[*Refusal](err)
		ended(err == nil || refused)
	}
	r.requests[node].Add(-1)
	r.takeAnswer(ctx, node, payments, outcomes, err, insist)
}

// takeAnswer notes what a node said to a post. If the client insists, it tries again whatever was refused.
func (r *run) takeAnswer(ctx context.Context, node int, payments []signed, outcomes []api.Outcome, err error, insist bool) {
	if ctx.Err() != nil {
		return
	}
	cause := api.Error{Code: "unreachable"}
	refusal, refused := errors.AsType[*Refusal](err)
	if refused {
		cause = refusal.Cause
	}
	gone := err != nil && (!refused || refusal.Status == http.StatusServiceUnavailable)
	if gone {
		r.lose(ctx, node)
	}
	r.with(func() {
		now := r.now()
		failed := &api.Outcome{Error: &cause}
		for i := range payments {
			p, outcome := &payments[i], failed
			if err == nil {
				outcome = &outcomes[i]
			}
			if s := r.slot(p.number); insist && int(s.node) == node {
				s.stranded = gone && (r.hedging.isPrompt() || !errors.Is(err, context.DeadlineExceeded))
				if outcome.Error != nil {
					r.refused(p, s, outcome.Error, now)
				} else {
					s.held, s.holder, s.holds = true, s.node, min(s.holds+1, 2*maxDoublings)
				}
			}
			r.noteClosed(p, outcome)
			if outcome.Error != nil {
				r.record.Traffic.Refusals[string(outcome.Error.Code)]++
			} else if outcome.Status != chain.StatusPending && r.answers < maxAnswers && r.sampled() {
				r.answers++
				r.record.Trails = append(r.record.Trails, Trail{p.number, WithoutKey(r.roster.urls[node]), []Step{{now, outcome.Receipt}}})
			}
		}
	})
}

// sampled thins out the kept answers as they pile up, so that late ones have a chance too. It needs the lock.
func (r *run) sampled() bool { return rand.IntN(1+r.answers/20) == 0 }
