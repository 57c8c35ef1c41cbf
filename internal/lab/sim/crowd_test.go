package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var loadedValidators = flag.Int("loaded-validators", 0, "the size of the set in the tests with a crowd; 0 leaves each its own")

// loaded has machines that are full at about limit payments a second, batches of as many, and wallets for a crowd.
func loaded(validators, limit int) func(*plan) {
	return func(p *plan) {
		noWallets(p)
		if *loadedValidators > 0 {
			validators = *loadedValidators
		}
		p.validators, p.maxValidators, p.unevenStake = validators, validators, true
		p.maxBatch, p.extraWallets, p.rich, p.bulky = limit, 2*limit, true, true
		p.latency, p.jobTime, p.epoch, p.snapshotEvery = 70*time.Millisecond, time.Millisecond, time.Minute, 8
		p.limitMachines(limit)
	}
}

// logEvery has the crowd's state logged until the test ends. Waits are logged then, since only then are they known.
func (c *crowd) logEvery(t *testing.T, step time.Duration) {
	t.Helper()
	type totals struct {
		paid, refusals, resends, bytes int
		work                           time.Duration
	}
	w, seconds := c.w, int(step.Seconds())
	var last totals
	var again func()
	var lines []func() string
	again = func() {
		now := totals{paid: len(c.orders) - c.unpaid, refusals: c.refusals, resends: c.resends}
		running := w.nodesWhere((*node).running)
		for _, n := range running {
			now.bytes += n.process.uplink.sent / len(running)
			now.work += n.process.cores.used / time.Duration(len(running))
		}
		end, paid := w.now, now.paid-last.paid
		line := fmt.Sprintf("%4.0f s: offered %6d/s, paid %6d/s, unpaid %7d, refused %6d/s, resent %6d/s, cores %3d%%, bytes a payment %5d",
			end.Sub(dawn).Seconds(), c.rate, paid/seconds, c.unpaid, (now.refusals-last.refusals)/seconds, (now.resends-last.resends)/seconds,
			100*(now.work-last.work)/step, (now.bytes-last.bytes)/max(paid, 1))
		if len(c.orders) > 0 && c.orders[len(c.orders)-1].due >= end.Add(-step) {
			lines = append(lines, func() string { return line + ", p99 " + describeWait(c.wait(0.99, end.Add(-step), end)) })
		}
		last = now
		w.after(step, again)
	}
	w.after(step, again)
	t.Cleanup(func() {
		for _, line := range lines {
			t.Log(line())
		}
	})
}

func describeWait(d time.Duration) string {
	if d == forever {
		return "unpaid"
	}
	return d.String()
}

// The tests of overload would mean nothing if cores and links were never full.
func TestCostsLimitWhatACrowdIsPaid(t *testing.T) {
	t.Parallel()
	const limit, rate, offered = 1000, 600, 12 * time.Second
	for _, c := range []struct {
		name   string
		hamper func(*world)
	}{
		{"below the limit", nil},
		{"slow cores", func(w *world) { each(w.nodes, func(n *node) { n.slowerBy = 5 }) }},
		{"slow links", func(w *world) { w.plan.uplinkRate = 20 * rate }},
	} {
		t.Run(c.name, func(t *testing.T) {
			once(t, 0, loaded(4, limit), func(w *world) {
				w.commitBlocks(2)
				if c.hamper != nil {
					c.hamper(w)
				}
				crowd, began := w.gatherCrowd(), w.now
				crowd.logEvery(t, 4*time.Second)
				crowd.offer(rate, offered)
				if c.hamper != nil {
					w.expect(2*crowd.unpaid > len(crowd.orders), "only %d of %d payments are unpaid", crowd.unpaid, len(crowd.orders))
					return
				}
				p99 := crowd.wait(0.99, began, w.now.Add(-2*time.Second))
				w.expect(p99 <= 2*time.Second, "the p99 is %s", describeWait(p99))
			})
		})
	}
}
