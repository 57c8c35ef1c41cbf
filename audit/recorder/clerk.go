package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const (
	clerkWallets = 4
	payrollRows  = 8
	// mostWorkers bounds a clerk's workers, so that a halt does not pile them up.
	mostWorkers = 24
	// mostRefusals is how often a worker hears that no proof reaches back far enough before it gives up.
	mostRefusals = 10
)

// A clerk pays by orders. It gives each to workers that share no book, and that renew it when a node shows that it has lapsed.
type clerk struct {
	*Recorder
	random *rand.Rand
	secret spec.Secret
	payee  spec.Hash
	orders int
	// placed has the payments of each order and each payroll so far.
	placed  [][]spec.Payment
	workers chan struct{}
}

func (r *Recorder) clerks() []spec.Secret {
	end := len(r.wallets) - 1 - ballastWallets - patientWallets
	return r.wallets[end-clerkWallets : end]
}

// startClerks has every second clerk pay by a nonce first, so that it must convert.
func (r *Recorder) startClerks(ctx, after context.Context, p *payer) {
	wallets := r.clerks()
	for i, wallet := range wallets {
		c := &clerk{Recorder: r, random: r.Random(300 + uint64(i)), secret: wallet, payee: wallets[(i+1)%len(wallets)].Key(), workers: make(chan struct{}, mostWorkers)}
		var converting sync.Once
		r.every(ctx, time.Second, func() {
			if i%2 == 1 {
				converting.Do(func() { c.convert(after, p.next[wallet.Key()]) })
			}
			c.place(after)
			c.review(ctx)
		})
	}
}

func (c *clerk) convert(ctx context.Context, next uint64) {
	w := &patient{Recorder: c.Recorder, random: c.random, secret: c.secret}
	w.seeThrough(ctx, w.sign(next, 1))
	_, second := c.awaitAccount(ctx, func(a spec.Account) bool { return a.Nonce > next })
	conversion := spec.OrderKey{Payer: c.secret.Key()}.Payment(spec.Stops, second)
	conversion.Reference = next + 1
	c.work(ctx, c.random, conversion)
}

// awaitAccount returns the clerk's own, once it is as wanted in an anchored batch, and that batch's second.
func (c *clerk) awaitAccount(ctx context.Context, wanted func(spec.Account) bool) (account spec.Account, second uint64) {
	Await(ctx, time.Hour, func() bool {
		var proof struct {
			Account spec.AccountProof
			Batch   spec.BatchHeader
		}
		if _, err := c.ask(ctx, c.anyNode(c.random), fmt.Sprintf("/v1/accounts/%v/proof", c.secret.Key()), nil, &proof); err != nil {
			return false
		}
		account, second = proof.Account.Of(c.secret.Key()), proof.Batch.Time/1000
		return wanted(account)
	})
	return account, second
}

func (c *clerk) place(ctx context.Context) {
	if len(c.workers) > mostWorkers-payrollRows-1 {
		return
	}
	c.orders++
	order := spec.Order{Payer: c.secret.Key(), ID: fmt.Sprint("order-", c.orders), Placed: uint64(time.Now().Unix())}
	amount, rival := 1+c.random.Uint64N(1000), uint64(spec.Pays)
	switch c.random.IntN(12) {
	case 0:
		order.Placed -= 25 * 60 // its first payment has expired, or is from before the conversion
	case 1:
		order.Placed -= c.random.Uint64N(30)
	case 2:
		amount = c.Net.Balance * maxWallets
	case 3, 4:
		rival = spec.Voids
	case 5:
		c.runPayroll(ctx, order)
		return
	case 6, 7:
		c.repeat(ctx)
		return
	}
	c.placed = append(c.placed, []spec.Payment{c.pay(order, amount)})
	c.hire(ctx, 500, c.pay(order, amount))
	if rival == spec.Voids {
		c.hire(ctx, 500, order.Key().Payment(spec.Voids, order.Placed))
	} else {
		c.hire(ctx, 8000, c.pay(order, amount+c.random.Uint64N(2)))
	}
}

// runPayroll stops most series while their rows are being sent.
func (c *clerk) runPayroll(ctx context.Context, row spec.Order) {
	row.Series = row.ID
	var rows []spec.Payment
	for i := range payrollRows {
		row.ID = fmt.Sprint("row-", i)
		rows = append(rows, c.pay(row, 1))
		c.hire(ctx, 4000, rows[i])
	}
	if c.placed = append(c.placed, rows); c.random.IntN(3) > 0 {
		c.hire(ctx, 3000, spec.OrderKey{Payer: row.Payer, Series: row.Key().Series}.Payment(spec.Stops, row.Placed))
	}
}

// old picks the payments of an order or a payroll, which the ledger's table may have forgotten.
func (c *clerk) old() []spec.Payment {
	if len(c.placed) == 0 {
		return nil
	}
	window := []int{10, len(c.placed)}[c.random.IntN(2)]
	return c.placed[len(c.placed)-1-c.random.IntN(min(window, len(c.placed)))]
}

// repeat plays a device with no book, which sends some rows as they were, corrects some and cancels some.
func (c *clerk) repeat(ctx context.Context) {
	for _, p := range c.old() {
		if p.Amount += c.random.Uint64N(2); c.random.IntN(4) == 0 {
			p = p.Key().Payment(spec.Voids, p.Since())
		}
		c.hire(ctx, 500, p)
	}
}

// review asks what became of an order or a payroll, and posts nothing.
func (c *clerk) review(ctx context.Context) {
	rows := c.old()
	if len(rows) == 0 {
		return
	}
	p, node := rows[c.random.IntN(len(rows))], c.anyNode(c.random)
	key := p.Key()
	c.tasks.Go(func() {
		var err error
		report := record.OrderReport{Payment: p, Lookup: true}
		report.Call, err = c.ask(ctx, node, fmt.Sprintf("/v1/accounts/%v/orders/%d-%d?since=%d", p.From, key.Series, key.Number, p.Since()), nil, &report)
		if report.Code = codeOf(err); answered(err) {
			add(c.Recorder, &c.record.OrderReports, report)
		}
		_, _ = c.askReceipt(ctx, node, p.Digest(c.Chain), "") // a sample may go unanswered
		if len(rows) > 1 {
			list := record.OrderList{Payer: p.From, Series: key.Series, Since: p.Since()}
			if list.Call, err = c.ask(ctx, node, fmt.Sprintf("/v1/accounts/%v/orders?series=%d&since=%d", p.From, key.Series, p.Since()), nil, &list); err == nil {
				add(c.Recorder, &c.record.OrderLists, list)
			}
		}
	})
}

func (c *clerk) pay(order spec.Order, amount uint64) spec.Payment {
	p := order.Key().Payment(spec.Pays, order.Placed)
	p.To, p.Amount = c.payee, amount
	return p
}

// hire starts a worker within so many milliseconds.
func (c *clerk) hire(ctx context.Context, within int, p spec.Payment) {
	delay, random := time.Duration(c.random.IntN(within))*time.Millisecond, rand.New(rand.NewPCG(c.random.Uint64(), 0))
	c.workers <- struct{}{}
	c.busyWorkers.Add(1)
	c.tasks.Go(func() {
		defer func() { <-c.workers; c.busyWorkers.Add(-1) }()
		Sleep(ctx, delay)
		c.work(ctx, random, p)
	})
}

// work posts a payment until its order's outcome is final. It takes a node's word that the order has lapsed, and the checker judges that.
func (c *clerk) work(ctx context.Context, random *rand.Rand, p spec.Payment) {
	for refusals := 0; refusals < mostRefusals && Sleep(ctx, 200*time.Millisecond); {
		p.Signature = c.secret.Sign(p.Digest(c.Chain))
		addOnce(c.Recorder, p, &c.record.Orders, p)
		report := record.OrderReport{Payment: p}
		var err error
		report.Call, err = c.ask(ctx, c.anyNode(random), "/v1/orders?wait=final&timeout=3s", p, &report)
		if report.Code = codeOf(err); !answered(err) {
			continue
		}
		add(c.Recorder, &c.record.OrderReports, report)
		switch {
		case report.Final:
			return
		case report.Lapsed && report.Table != nil:
			p.Expires = p.Key().Payment(p.Kind(), report.Table.Batch.Time/1000).Expires
		case report.Lapsed || err != nil:
			refusals++
		}
	}
}
