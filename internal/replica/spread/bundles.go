package spread

import (
	"errors"
	"maps"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	maxBundleBytes = 2 * maxRunBytes
	// bundleHeights is how far a bundle's height may be from this node's.
	bundleHeights = 3
)

type bundleName struct {
	origin chain.Key
	height chain.Height
	resent bool
	layout shard.Layout
}

// A bundle is runs on their way through relays. It takes their room until they have come, and then only a little.
type bundle struct {
	assembly
	charge charge
}

// OnBundle takes a shard of a bundle. It may return a message to pass to all, and a job that opens the bundle.
func (r *Runs) OnBundle(from chain.Key, m *wire.Message) (toAll *wire.Message, job Job, err error) {
	announced := m.Bundle
	name := bundleName{announced.Origin, announced.Height, announced.Resent, announced.Shards}
	b := r.bundles[name]
	if b == nil {
		if !r.isNear(name.height) || int(name.layout.Size) > maxBundleBytes {
			return nil, nil, nil
		}
		charge, ok := r.charge(name.origin, int(name.layout.Size)+leastCharge)
		if !ok {
			return nil, nil, nil
		}
		if !r.Verifier.Verify(announced.Claim(r.ChainID)) {
			r.rooms.release(name.origin, &charge, charge.bytes)
			return nil, nil, errors.New("a bundle is not signed by its origin")
		}
		b = &bundle{assembly{layout: name.layout, source: name.origin, cover: wire.Message{Bundle: announced}}, charge}
		r.bundles[name] = b
	}
	toAll, complete, err := r.collect(from, &b.assembly, m)
	if complete {
		job = r.openBundle(b)
	}
	return toAll, job, err
}

func (r *Runs) isNear(height chain.Height) bool {
	present := r.Turns.Present().Height
	return height <= present+bundleHeights && height+bundleHeights >= present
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
			r.rooms.release(b.source, &b.charge, max(0, b.charge.bytes-leastCharge))
			for i, body := range bodies {
				if b.cover.Bundle.Resent {
					r.takeResent(b.source, names[i], body)
				} else {
					r.take(b.source, names[i], body)
				}
			}
		}
	}
}

func (r *Runs) dropOldBundles() {
	maps.DeleteFunc(r.bundles, func(name bundleName, b *bundle) bool {
		old := !r.isNear(name.height)
		if old {
			r.rooms.release(name.origin, &b.charge, b.charge.bytes)
		}
		return old
	})
}

// bundled cuts runs into shards for relays. It may be called off the loop.
func (c *Config) bundled(planner Planner, announced wire.Bundle, runs ...[]byte) Outgoing {
	plan := planner.forRelays(codec.Encode(runs), partBytesPerRelay(len(planner.Relays)))
	announced.Origin, announced.Shards = c.Self, plan.layout
	announced.Signature = c.Key.Sign(announced.Claim(c.ChainID).Digest)
	return plan.shardsUnder(wire.Message{Bundle: &announced})
}
