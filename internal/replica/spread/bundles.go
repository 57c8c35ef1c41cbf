package spread

import (
	"errors"
	"maps"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	maxBundleBytes = 2 * maxRunBytes
	// bundlesWithin is how far a bundle's height may be from this node's.
	bundlesWithin = 3 * time.Second
)

// bundleName is an announcement without its signature.
type bundleName = wire.Bundle

// A bundle is runs on their way through relays. It takes their credit until they have come, and then only a little.
type bundle struct {
	assembly
	announced *wire.Bundle
	cost      int
	came      chain.Time
}

// OnBundle takes a shard of a bundle. It may return a message to pass to all, and a job that opens the bundle.
func (r *Runs) OnBundle(from chain.Key, m wire.BundleShare) (toAll *wire.Message, job Job, err error) {
	announced := m.Bundle
	name := *announced
	name.Signature = chain.Signature{}
	b := r.bundles[name]
	if b == nil {
		cost := r.credit.costOf(int(name.Shards.Size) / ledger.MaxCompactBytes)
		if !r.isNear(&name) || int(name.Shards.Size) > maxBundleBytes || !r.hasRoomFor(&name, cost) {
			return nil, nil, nil
		}
		if !r.Verifier.Verify(announced.Claim(r.ChainID)) {
			return nil, nil, errors.New("a bundle is not signed by its origin")
		}
		b = &bundle{assembly: assembly{layout: name.Shards, source: name.Origin, cover: announced}, announced: announced, came: r.Clock.Now()}
		r.bundles[name] = b
		r.charge(b, cost)
	}
	toAll, complete, err := r.collect(from, &b.assembly, wire.Share{Shard: m.Shard, Relay: m.Relay})
	if complete {
		job = r.openBundle(b)
	}
	return toAll, job, err
}

func (r *Runs) isNear(announced *wire.Bundle) bool {
	present := r.Turns.Present()
	within := r.Chain.Tempo().BlocksIn(bundlesWithin)
	return announced.Fork == present.Fork && announced.Height <= present.Height+within && announced.Height+within >= present.Height
}

// hasRoomFor counts the runs that a proposer sends again as if they were pulled.
func (r *Runs) hasRoomFor(announced *wire.Bundle, cost int) bool {
	if announced.Resent {
		return r.Turns.Proposes(announced.Origin, chain.Position{Fork: announced.Fork, Height: announced.Height, Round: announced.Round, Step: chain.Propose}) &&
			r.mayPull(announced.Origin, cost)
	}
	return r.admits(announced.Origin, cost)
}

// charge changes what a bundle costs its origin.
func (r *Runs) charge(b *bundle, cost int) {
	if b.announced.Resent {
		r.credit.of(b.source).pulled += cost - b.cost
	} else if cost > b.cost {
		r.credit.take(b.source, cost-b.cost)
	} else {
		r.credit.release(b.source, b.cost-cost, 0)
	}
	b.cost = cost
}

func (r *Runs) openBundle(b *bundle) Job {
	join := b.join
	b.join = nil
	return func() func() {
		var bodies [][]byte
		joined, err := join()
		if err != nil || codec.Decode(joined, &bodies) != nil {
			return nil
		}
		names := make([]wire.RunName, len(bodies))
		for i, body := range bodies {
			names[i] = pack.Name(body)
		}
		return func() {
			r.charge(b, min(b.cost, r.credit.costOf(0)))
			for i, body := range bodies {
				if b.announced.Resent {
					r.takeResent(b.source, names[i], body)
				} else {
					r.take(b.source, names[i], b.announced.After, b.announced.Height, body)
				}
			}
		}
	}
}

func (r *Runs) dropOldBundles() {
	maps.DeleteFunc(r.bundles, func(name bundleName, b *bundle) bool {
		old := !r.isNear(&name) || r.Clock.Now().Sub(b.came) > longestLife
		if old {
			r.charge(b, 0)
		}
		return old
	})
}

// bundled cuts runs into shards for relays. It runs off the loop, and gives nothing if they can't be signed for.
func (c *Config) bundled(planner Planner, announced wire.Bundle, runs ...[]byte) Outgoing {
	plan := planner.forRelays(codec.Encode(runs), partBytesPerRelay(len(planner.Relays)))
	announced.Origin, announced.Shards = c.Self, plan.layout
	signature, err := c.Key.Sign(announced.Statement(c.ChainID))
	if err != nil {
		return Outgoing{}
	}
	announced.Signature = signature
	return plan.shardsUnder(&announced)
}
