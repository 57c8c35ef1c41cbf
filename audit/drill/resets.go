// Package drill makes trouble: resets through the anchor's API, on any
// cluster, and process, disk and network faults on a cluster of its own.
package drill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/recorder"
	"harbor.example/audit/spec"
)

const floodSize = 5000

type resetter struct {
	*recorder.Recorder
	random *rand.Rand
	lags   map[spec.Hash]string
	// nearDeadline is told how soon a deadline will be missed, so that faults can aim at it.
	nearDeadline chan<- time.Duration
}

// Resets forces one reset after another until ctx ends, and leaves the anchor without simulated faults.
func Resets(ctx context.Context, r *recorder.Recorder, nearDeadline chan<- time.Duration) {
	d := &resetter{Recorder: r, random: r.Random(3), nearDeadline: nearDeadline}
	floodRound := 1 + d.random.IntN(3)
	for round := 0; d.calm(ctx); round++ {
		d.lags = map[spec.Hash]string{}
		for _, node := range r.Net.Nodes {
			if round%3 != 2 {
				d.lags[node.Key] = between(d.random, 0, 4*time.Second).String()
			}
		}
		if round%4 == 3 {
			d.Say("registrations while proofs flow")
			d.setFaults(ctx, false)
			d.changeMembers(ctx)
			if !d.calm(ctx) {
				break
			}
		}
		d.missDeadline(ctx, round == floodRound)
	}
	d.lags = nil
	d.setFaults(context.WithoutCancel(ctx), false)
}

// calm waits until all registrations are anchored, and a little longer.
func (d *resetter) calm(ctx context.Context) bool {
	recorder.Await(ctx, time.Hour, func() bool {
		t := d.Terms()
		return t.Checkpoint.Height > 0 && t.Checkpoint.Fork == t.Fork && t.Checkpoint.Cursor == t.Posted
	})
	return recorder.Sleep(ctx, between(d.random, time.Second, 12*time.Second))
}

func (d *resetter) missDeadline(ctx context.Context, flood bool) {
	from := record.Now()
	defer func() {
		d.setFaults(context.WithoutCancel(ctx), false)
		d.Fault(record.ProofsHeld, -1, from)
		d.Say("proofs flow")
	}()
	d.setFaults(ctx, true)
	d.Say("proofs are held")
	recorder.Sleep(ctx, between(d.random, 0, 6*time.Second))
	if flood {
		d.flood(ctx)
	}
	d.changeMembers(ctx)
	due := d.Terms().Epoch + 1
	d.awaitEpoch(ctx, due)
	deadline := time.Now().Add(d.EpochLength())
	select {
	case d.nearDeadline <- d.EpochLength():
	default:
	}
	switch d.random.IntN(8) {
	case 0, 1:
		d.Say("more registrations, for a second deadline before the first fork is anchored")
		d.changeMembers(ctx)
		due++
	case 2:
		d.Say("proofs will race the deadline")
		recorder.Sleep(ctx, time.Until(deadline)-between(d.random, 0, 500*time.Millisecond))
		return
	}
	if d.awaitEpoch(ctx, due+1) {
		t := d.Terms()
		d.Say("deadline: fork %d is required, on height %d", t.Fork, t.Checkpoint.Height)
	}
	// Half the time the proofs flow at once, so that lagging nodes send late ones of the old fork.
	recorder.Sleep(ctx, between(d.random, -5*time.Second, 5*time.Second))
}

// awaitEpoch keeps the proofs held meanwhile, as a restarted anchor forgets its faults.
func (d *resetter) awaitEpoch(ctx context.Context, epoch uint64) bool {
	for ctx.Err() == nil {
		if recorder.Await(ctx, time.Second, func() bool { return d.Terms().Epoch >= epoch }) {
			return true
		}
		d.setFaults(ctx, true)
	}
	return false
}

func (d *resetter) setFaults(ctx context.Context, hold bool) {
	recorder.Await(ctx, 30*time.Second, func() bool {
		return d.CallAnchor(ctx, "PUT", "/v1/faults", map[string]any{"hold_proofs": hold, "lag": d.lags}, new(any)) == nil
	})
}

// changeMembers has some nodes join, some leave and some change stake. Five
// or more stay, with stakes near enough to each other that none holds a third.
func (d *resetter) changeMembers(ctx context.Context) {
	genesis := spec.SetOf(d.Net.Genesis.Stakes, d.Net.Genesis.MaxValidators)
	typical := genesis.Total() / uint64(len(genesis))
	stakes := d.Stakes()
	var inside, outside []int
	for _, i := range d.random.Perm(len(d.Net.Nodes)) {
		if stakes[d.Net.Nodes[i].Key] > 0 {
			inside = append(inside, i)
		} else if !d.Removed(d.Net.Nodes[i].Key) {
			outside = append(outside, i)
		}
	}
	for j, i := range inside { // an outsized stake is the one to change, before anyone leaves
		if last := len(inside) - 1; stakes[d.Net.Nodes[i].Key] > typical+typical/5 {
			inside[j], inside[last] = inside[last], i
			break
		}
	}
	some := func() int { return 1 + d.random.IntN(1+len(d.Net.Nodes)/8) }
	joining := outside[:min(len(outside), some())]
	leaving := inside[:max(0, min(some(), len(inside)+len(joining)-max(5, len(genesis)-2), len(inside)-1))]
	for _, i := range append(slices.Clone(joining), inside[len(inside)-1]) {
		d.register(ctx, i, typical-typical/5+d.random.Uint64N(2*typical/5+1))
	}
	for _, i := range leaving {
		if !d.Lies(i) {
			d.register(ctx, i, 0)
		}
	}
}

func (d *resetter) register(ctx context.Context, i int, stake uint64) {
	if ctx.Err() != nil {
		return
	}
	node := d.Net.Nodes[i]
	d.Say("node %d registers a stake of %d", i, stake)
	recorder.Await(ctx, time.Minute, func() bool {
		var standing struct {
			NextNonce uint64 `json:"next_nonce"`
		}
		if d.Stakes()[node.Key] == stake {
			return true
		}
		if d.CallAnchor(ctx, "GET", "/v1/keys/"+node.Key.String(), nil, &standing) == nil {
			d.post(ctx, d.sign(node.Secret, spec.Registration{Stake: stake, Address: node.Address, Nonce: standing.NextNonce}))
		}
		return recorder.Await(ctx, time.Second, func() bool { return d.Stakes()[node.Key] == stake })
	})
}

// flood registers keys that have no node, unless the free seats would give them real weight.
func (d *resetter) flood(ctx context.Context) {
	set := spec.SetOf(d.Stakes(), d.Net.Genesis.MaxValidators)
	if 20*(d.Net.Genesis.MaxValidators-uint64(len(set))) > set.Total() {
		d.Say("no flood: keys with a stake of 1 would hold over 5%% of the set")
		return
	}
	d.Say("a flood of %d registrations", floodSize)
	family := fmt.Sprint("audit-flood-", d.random.Uint64())
	var flood []spec.Registration
	for i := range floodSize {
		flood = append(flood, d.sign(spec.Wallet(family, i), spec.Registration{Stake: 1}))
	}
	for array := range slices.Chunk(flood, 1000) {
		d.post(ctx, array...)
	}
}

func (d *resetter) sign(secret spec.Secret, registration spec.Registration) spec.Registration {
	registration.Key = secret.Key()
	registration.Signature = secret.Sign(registration.Digest(d.Chain))
	return registration
}

func (d *resetter) post(ctx context.Context, registrations ...spec.Registration) {
	if err := d.CallAnchor(ctx, "POST", "/v1/registrations", registrations, new(any)); err != nil {
		d.Say("registering failed: %v", err)
	}
}

func between(random *rand.Rand, low, high time.Duration) time.Duration {
	return (low + time.Duration(random.Int64N(int64(high-low)))).Round(time.Millisecond)
}
