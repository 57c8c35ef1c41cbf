package spread

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
)

// An audience is the validators that could take one of this node's runs when it was sent to them.
type audience map[chain.Key]bool

func (o *Owner) presentAudience() audience {
	present := audience{o.Self: true}
	for _, v := range o.Turns.Set().Members() {
		if p := o.Peers.Get(v.Key); o.Peers.Serves(p) && p.Status.Spreads {
			present[v.Key] = true
		}
	}
	return present
}

// canRelay reports that half of the relays' stake is in the audience. The rest may lack the links to pass a shard on, as a hub's spokes do.
func (a audience) canRelay(relays peers.Relays) bool {
	var able, total chain.Stake
	for _, v := range relays {
		total += v.Stake
		if a[v.Key] {
			able += v.Stake
		}
	}
	return able >= total-able
}

// repeatRuns sends this node's runs to those that missed them, if they are needed to confirm them, as joiners are after a reset.
func (o *Owner) repeatRuns(present audience) (sends []Send) {
	set := o.Turns.Set()
	for _, own := range o.runs.live {
		if own.audience == nil || set.IsQuorum(set.StakeOf(func(key chain.Key) bool { return own.audience[key] })) {
			continue
		}
		m := own.message()
		for _, v := range set.Members() {
			if present[v.Key] && !own.audience[v.Key] {
				own.audience[v.Key], sends = true, append(sends, Send{v.Key, m})
			}
		}
	}
	return sends
}

func (held *run) message() *wire.Message {
	m := wire.Run{Body: held.body, CutAt: held.cutAt}
	if held.after != (wire.RunName{}) {
		m.After = new(held.after)
	}
	return wire.About(m)
}
