package txmodel

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/tx"
)

const limit = 5

func one(id string, placed uint64) order {
	return order{id: id, rows: []row{{id, "payee", 2}}, placed: placed}
}

func made(date uint64) order {
	o := one(fmt.Sprint("made ", date), 0)
	o.made = date
	return o
}

func sheet(id string, placed uint64) order {
	return order{id: id, rows: []row{{id + " a", "ann", 2}, {id + " b", "bob", 2}, {id + " c", "cy", 2}}, placed: placed, sheet: true}
}

func (w *world) some(jobs ...job) []job {
	return slices.DeleteFunc(jobs, func(job) bool { return w.chance(0.5) })
}

// late chooses a job when a device starts it.
func late(choose func() job) job { return func(wait func()) { choose()(wait) } }

func ordersStory(w *world) {
	orders := []order{one("own", 0), one("stored date", in(1)), made(in(0)), made(in(1)), made(in(4)), made(in(8))}
	jobs := []job{w.cancel(pick(w, orders...), controller), w.cancel(pick(w, orders...), controller)}
	for _, o := range orders {
		jobs = append(jobs, w.pay(o, controller))
	}
	w.run(jobs, 300)
	for _, o := range orders {
		w.finish(w.pay(o, controller))
	}
}

// In datesStory one ID comes with several dates, and with none. Each is a debt of its own to the checks.
func datesStory(w *world) {
	rent := func(date uint64) order {
		return order{id: "rent", rows: []row{{fmt.Sprint("rent ", date), "payee", 1}}, placed: date}
	}
	stored, undated := rent(in(w.rand.IntN(6))), rent(0)
	jobs := []job{w.pay(stored, controller), late(func() job { return w.pay(rent(w.now+tick*w.rand.Uint64N(3)), controller) })}
	jobs = append(jobs, w.some(
		w.pay(undated, controller), late(func() job { return w.pay(made(w.now), controller) }),
		late(func() job { return w.cancel(pick(w, stored, undated, rent(w.now)), controller) }),
	)...)
	if w.chance(0.6) {
		jobs = append(jobs, w.some(
			w.oldWallet(stored, false), w.oldWallet(undated, false), w.oldWallet(one("own", 0), false), w.oldWallet(pick(w, stored, undated), true), w.migrate,
		)...)
	}
	w.run(jobs, 300)
	w.letAllExpire()
	w.finish(w.pay(stored, controller))
	w.pass(day) // the chain is quiet, so the table forgets nothing
	month := rent(w.now)
	w.finish(w.pay(month, controller))
	_, paid := w.paid[[2]string{"rent", month.rows[0].debt + "payee"}]
	check(paid || w.head().order(keyOf("rent", 0)).State != tx.Unknown, "next month's rent was refused")
	w.finish(w.migrate)
	w.pass(day)
	w.finish(w.pay(undated, controller))
}

func payrollStory(w *world) {
	first, second := sheet("wages", 0), sheet("wages", 0)
	if w.chance(0.5) {
		second.rows[0] = row{"wages a", "zed", 3}
	} else {
		second.rows = append(second.rows, row{"wages d", "al", 1})
	}
	jobs := []job{w.pay(first, controller), w.pay(second, controller), w.pay(first, controller), w.pay(second, controller), w.pay(one("own", 0), controller)}
	again, third := pick(w, first, second), first
	again.id, third.rows = "wages/rest", append(slices.Clone(first.rows), row{"wages e", "zed", 1})
	w.run(append(jobs, w.some(w.rest(first), w.rest(second), w.rest(third), w.rest(again), w.cancelLine(pick(w, first, again).id))...), 400)
	for _, o := range []order{first, second} {
		w.finish(w.pay(o, controller))
		w.finish(w.rest(o))
	}
	w.finish(w.rest(again))
}

func grantsStory(w *world) {
	hot1, hot2, shop, second := signer{"hot 1", "g1"}, signer{"hot 2", "g2"}, signer{"shop", "ride"}, signer{key: "second key"}
	daily := func(to signer) *tx.Grant {
		return &tx.Grant{Keyholders: tx.OneKey(address(to.key)), End: tx.Never, Amount: limit, Period: tx.MinPeriod}
	}
	ends := func(of signer) []tx.End { return []tx.End{{Grant: keyOf(of.grant, 0)}} }
	w.finish(w.change("g1", controller, tx.Step{Grant: daily(hot1)}))
	hold := &tx.Grant{Keyholders: tx.OneKey(address(shop.key)), End: w.now + tick*(3+w.rand.Uint64N(10)), Payee: address("payee"), Amount: 5}
	w.finish(w.change("ride", controller, tx.Step{Grant: hold}))
	w.calm = false
	orders, fare := []order{one("own", 0), made(w.now), made(w.now + 3*tick)}, one("fare", 0)
	fare.space = hold.Payee
	jobs := []job{
		w.thief(hot1), w.thief(hot1), w.thief(hot1), w.meddle(orders[0], shop), w.pay(fare, shop),
		w.change("g2", controller, tx.Step{Ends: ends(hot1), Grant: daily(hot2)}, hot1), w.change("release", controller, tx.Step{Ends: ends(shop)}, shop),
		w.change("new controller", controller, tx.Step{Control: &tx.Control{Keyholders: tx.OneKey(address(second.key))}}, controller),
	}
	for _, o := range orders {
		jobs = append(jobs, late(func() job { return w.pay(o, pick(w, hot1, hot1, hot2, controller, second)) }))
	}
	w.run(jobs, 300)
	w.letAllExpire()
	last := controller
	if !w.head().settings().Controls(payer, tx.OneKey(payer)) {
		last = second
		w.seen["replaced"]++
	}
	for _, o := range orders {
		w.finish(w.pay(o, last))
	}
}

func oldStory(w *world) {
	kinds := []order{one("own", 0), one("own too", 0), one("dated", in(w.rand.IntN(4))), sheet("wages", 0), sheet("bonus", in(0))}
	w.rand.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	orders := append(kinds[:2], []order{made(in(0)), made(in(1)), made(in(2))}[:pick(w, 0, 1, 3)]...)
	old, current := w.some(w.oldWallet(orders[0], true)), append(w.some(w.cancel(orders[1], controller)), w.migrate, w.migrate)
	for _, o := range orders {
		old, current = append(old, w.oldWallet(o, false)), append(current, w.pay(o, controller))
		if o.sheet {
			current = append(current, w.oldRest(o))
		}
	}
	w.run(old, pick(w, 0, 0, 20, 60))
	w.run(append(old, current...), 300)
	w.letAllExpire()
	if w.finish(w.migrate); w.head().settings().Migrated > 0 {
		w.seen["migrated"]++
	}
	for _, o := range orders {
		w.finish(w.pay(o, controller))
		w.finish(w.oldRest(o))
	}
}

// Each kind of story must reach all of its outcomes, or it checks less than it seems to.
var stories = map[string]struct {
	tell    func(*world)
	reaches []string
}{
	"orders":  {ordersStory, []string{"paid", "cancelled", "replayed"}},
	"dates":   {datesStory, []string{"paid", "cancelled", "taken", "migrate first"}},
	"payroll": {payrollStory, []string{"paid", "cancelled", "other terms", "corrected", "nothing is left", "the line is cancelled"}},
	"grants":  {grantsStory, []string{"paid", "replayed", "replaced"}},
	"old":     {oldStory, []string{"paid", "cancelled", "old", "migrated"}},
}

// search returns the first story that breaks a promise, with its log.
func search(kind, weak string, count int, seen map[string]int) (failure string) {
	var w *world
	var seed uint64
	defer func() {
		if cause := recover(); cause != nil {
			promise, isPromise := cause.(broken)
			if !isPromise {
				panic(cause)
			}
			failure = fmt.Sprintf("story %d: %s\n%s", seed, promise, strings.Join(w.log, "\n"))
		}
	}()
	for seed = range uint64(count) {
		w = newWorld(seed, weak, seen)
		stories[kind].tell(w)
	}
	return ""
}

var storyCount = flag.Int("stories", 0, "how many stories of each kind to tell, in place of the default")

func TestNoStoryBreaksAPromise(t *testing.T) {
	count := 40
	if *storyCount > 0 {
		count = *storyCount
	} else if slow.HasFaultsTag {
		count = 1000
	}
	for kind, story := range stories {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			seen := map[string]int{}
			if failure := search(kind, "", count, seen); failure != "" {
				t.Fatal(failure)
			}
			for _, outcome := range story.reaches {
				if seen[outcome] == 0 {
					t.Errorf("no story reached %q", outcome)
				}
			}
			t.Log(seen)
		})
	}
}

func TestEachRuleOfTheWalletIsNeeded(t *testing.T) {
	slow.NeedsFaultsTag(t)
	for weak, kind := range map[string]string{
		"since from the clock":                               "orders",
		"proofs that are not anchored":                       "orders",
		"since raised to a caller's date":                    "dates",
		"the rest before the cancel is final":                "payroll",
		"a cancel of one name":                               "payroll",
		"a correction of what has not begun":                 "payroll",
		"a correction that passes over cancelled names":      "payroll",
		"a correction that leaves its name open":             "payroll",
		"no search for an old payroll":                       "old",
		"a migration that believes the book":                 "old",
		"a migration that ends before its imports are final": "old",
	} {
		t.Run(weak, func(t *testing.T) {
			t.Parallel()
			failure, _, _ := strings.Cut(search(kind, weak, 5000, map[string]int{}), "\n")
			if t.Log(failure); failure == "" {
				t.Error("no story breaks a promise")
			}
		})
	}
}
