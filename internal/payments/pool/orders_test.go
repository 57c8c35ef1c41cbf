package pool

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/ledger"
)

// An orderRig is a pool on a real ledger.
type orderRig struct {
	*historytest.Chain
	pool *Pool
	t    *testing.T
	runs uint32
}

func newOrderRig(t *testing.T, limit int) *orderRig {
	c := historytest.New(8, 1_800_000_000_000)
	return &orderRig{Chain: c, pool: New(c.ChainID, c.Store, limit, time.Second), t: t}
}

func (r *orderRig) rows(series string, count int, amount uint64) (payments []chain.Payment) {
	for i := range count {
		payments = append(payments, r.PayOrder(r.Order(0, series, fmt.Sprint(i)), amount))
	}
	return payments
}

func (r *orderRig) post(p chain.Payment) error { return r.pool.Submit(r.Now, &p, p.ID(r.ChainID)) }

func (r *orderRig) submit(payments ...chain.Payment) {
	for _, p := range payments {
		must.Pass(r.t, r.post(p))
	}
}

func (r *orderRig) lot(payments ...chain.Payment) ledger.Lot {
	return ledger.NewLot(r.ChainID, payments, nil)
}

func (r *orderRig) hand(payments ...chain.Payment) {
	d := Delivery{From: key(-9), At: r.Now}
	r.pool.Own(r.Now, r.pool.Wanted(r.Now, r.lot(payments...), d), d)
}

func (r *orderRig) cut(most int, overdrafts float64) []chain.Payment {
	r.runs++
	return r.pool.Cut(r.Now, r.runs, most, 10, Shares{overdrafts, 1}).Payments
}

// block commits those of some payments that may enter, a second later.
func (r *orderRig) block(payments ...chain.Payment) {
	r.Now = r.Now.Add(time.Second)
	r.Commit(payments...)
	r.pool.Reached(r.Now, true)
	r.pool.Prune(r.Now, r.Now)
}

func (r *orderRig) wantEmpty() {
	r.t.Helper()
	p := r.pool
	if s := p.Stats(); s.Waiting+s.Posted+s.Owned+s.Aside+s.Ready+s.Rationed+p.orders.bySlot.Len()+p.orders.payers.Len() != 0 {
		r.t.Errorf("it still holds %+v, of %d payers", s, p.orders.payers.Len())
	}
}

func TestAnOrderThatWaitsHoldsUpNoOther(t *testing.T) {
	r := newOrderRig(t, roomy)
	overdrafts, small := r.rows("large", 1000, 2*historytest.Balance), r.rows("small", 3, 5)
	o := r.Order(0, "", "early")
	early := r.Signed(o.Pay(key(1), 5, 0, r.Now.Seconds()+2))
	r.hand(slices.Concat(overdrafts, []chain.Payment{early}, small)...)
	run := r.cut(roomy, 0)
	expect(t, run, small...)
	r.block(run...)
	r.block()
	expect(t, r.cut(roomy, 0), early)

	// Money frees what it covers, and the ration takes the rest at its own pace.
	r.block(early, r.Pay(2, 0, historytest.Balance-1, 0), r.Pay(3, 0, historytest.Balance-1, 0))
	expect(t, r.cut(roomy, 0), overdrafts[0])
	r.block(overdrafts[0])
	if got := len(r.cut(roomy, 1)); got < OverdraftsPerSecond || got > OverdraftsPerSecond+1 {
		t.Errorf("a second's ration let %d overdrafts through", got)
	}
}

func TestAnOwnerSpreadsAnOrderOnceHoweverItIsSigned(t *testing.T) {
	r := newOrderRig(t, roomy)
	o := r.Order(0, "", "shared")
	first, otherTerms := r.PayOrder(o, 5), r.PayOrder(o, 6)
	r.block()
	later := r.PayOrder(o, 5)
	r.block()
	r.hand(first, first, otherTerms, later, first)
	expect(t, r.cut(roomy, 1), later)
	r.hand(r.PayOrder(o, 5), later)
	expect(t, r.cut(roomy, 1))

	// A lost run is cut again, and the client's own signing is not called given up meanwhile.
	r.submit(first)
	r.pool.Recall(r.Now, 1)
	expect(t, r.cut(roomy, 1), later)
	if why := r.pool.Why(r.Now, &first, first.ID(r.ChainID)); why != "" {
		t.Errorf("the first signing waits because of %q", why)
	}
	void := r.Signed(o.Void(o.Placed))
	r.hand(void, later)
	expect(t, r.cut(roomy, 1), void)
	r.block(void)
	r.wantEmpty()
}

func TestALaterSigningIsGivenUpWhenItsStandInEnds(t *testing.T) {
	r := newOrderRig(t, roomy)
	row := r.Order(0, "payroll", "")
	first, ahead := r.Signed(row.Stop(0)), r.Signed(row.Stop(r.Now.Seconds()+5))
	r.hand(first)
	r.cut(roomy, 1)
	r.submit(ahead)
	r.block(first)
	if why := r.pool.Why(r.Now, &ahead, ahead.ID(r.ChainID)); why != chain.ReasonGivenUp || r.pool.Stats().GivenUp != 1 {
		t.Errorf("it waits because of %q, and the pool has %+v", why, r.pool.Stats())
	}
}

func TestAStopGoesAheadOfItsRowsAndOfABacklog(t *testing.T) {
	const limit = 64
	r := newOrderRig(t, limit)
	rows, stop := r.rows("payroll", 40, 5), r.Signed(r.Order(0, "payroll", "").Stop(0))
	void, others := r.Signed(r.Order(0, "", "x").Void(r.Now.Seconds())), []chain.Payment{r.Pay(2, 1, 5, 0)}
	r.hand(append(others, rows...)...)
	for i := range 10 * limit {
		_ = r.post(r.PayOrder(r.Order(3+i%5, "", fmt.Sprint(i)), 5)) // a payer with many is refused first
	}
	if err := r.post(r.PayOrder(r.Order(3, "", "one more"), 5)); !errors.Is(err, ErrFull) {
		t.Fatalf("a crowded node answered %v", err)
	}
	r.submit(void, stop)
	r.pool.HandOver(r.Now, ToOwners, roomy, &fourOwners{})
	offered, _ := r.pool.Offers(0, ToOwners, roomy)
	expect(t, offered, stop, void)

	r.hand(void, stop)
	expect(t, r.cut(roomy, 1), stop, void, others[0])
	lineup := r.pool.NewLineup(r.Now, roomy, usualRation)
	lineup.Add(r.lot(rows...), r.lot(r.PayOrder(r.Order(0, "", "x"), 5)), r.lot(void, stop))
	expect(t, lineup.Take(), stop, void)
	if r.pool.Stats().Voids != 0 {
		t.Error("the void of an order would start notices")
	}
}

func TestARichPayersOrdersGoToManyOwners(t *testing.T) {
	r := newOrderRig(t, roomy)
	for amount, want := range map[uint64]int{5: 20, historytest.Balance / 100: 1, 2 * historytest.Balance: 20} {
		r.submit(r.rows(fmt.Sprint(amount), 20, amount)...)
		routes := routesSeen{seen: map[chain.Key]bool{}}
		if r.pool.HandOver(r.Now, ToOwners, roomy, &routes); len(routes.seen) != want {
			t.Errorf("orders of %d took %d routes, want %d", amount, len(routes.seen), want)
		}
	}
}

type routesSeen struct {
	fourOwners
	seen map[chain.Key]bool
}

func (o *routesSeen) Hand(p *chain.Payment, by chain.Key, from int) (Owner, bool) {
	o.seen[by] = true
	return o.fourOwners.Hand(p, by, from)
}

func TestAnOwnerCannotPassOverOneOrderOfABusyPayer(t *testing.T) {
	r := newOrderRig(t, roomy)
	rows := r.rows("payroll", 1+10*ownersShare, 5)
	r.submit(rows...)
	owners := &fourOwners{}
	for paid := range slices.Chunk(rows[1:], 2*ownersShare) {
		r.pool.HandOver(r.Now, ToOwners, roomy, owners)
		r.block(paid...)
	}
	expect(t, owners.handed[1], rows[0])
}

// The older order is another node's, which this one holds as an owner that spreads no more.
func TestOverdraftsAtALostOwnerGoOnOneAtATime(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.hand(r.rows("stuck", 1, 5)...)
	overdrafts := r.rows("large", 10, 2*historytest.Balance)
	r.submit(overdrafts...)
	owners := &fourOwners{}
	for range 4 {
		r.pool.HandOver(r.Now, ToOwners, roomy, owners)
		r.block()
	}
	expect(t, owners.handed[1], overdrafts[0])
	r.block(overdrafts[0])
	r.pool.HandOver(r.Now, ToOwners, roomy, owners)
	if got := len(owners.handed[1]); got < 2 || got == len(overdrafts) {
		t.Errorf("after one has failed, %d have gone to the second owner", got)
	}
}

func TestStoppingWhatIsInRunsMakesAnOwnerWary(t *testing.T) {
	r := newOrderRig(t, roomy)
	r.hand(r.rows("first", 500, 5)...)
	r.cut(roomy, 1)
	r.block(r.Signed(r.Order(0, "first", "").Stop(0)))
	r.wantEmpty()
	r.hand(r.rows("second", 500, 5)...)
	for want := leastAhead; want < 200; want = leastAhead + 2*want {
		run := r.cut(roomy, 1)
		if len(run) != want {
			t.Fatalf("it cut %d, want %d", len(run), want)
		}
		r.block(run...)
	}
}

func TestOverdrawnOrdersMakeRoomForOthers(t *testing.T) {
	const limit = 64
	r := newOrderRig(t, limit)
	for range 40 {
		for i := range limit {
			_ = r.post(r.PayOrder(r.Order(i%4, "", fmt.Sprint(i)), 2*historytest.Balance)) // most are refused
		}
		r.block()
	}
	if s := r.pool.Stats(); s.Waiting > 2*limit || s.GivenUp == 0 {
		t.Errorf("it holds %+v", s)
	}
	r.submit(r.PayOrder(r.Order(5, "", "honest"), 5))
	r.Now = r.Now.Add(chain.OrderLife)
	r.block()
	r.wantEmpty()
}
