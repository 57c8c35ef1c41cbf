package orphans

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset/carry"
)

// CarryEnd returns the tip that the carry leads to; outside one, the head's.
func (o *Orphans) CarryEnd() chain.BatchRef {
	if path := o.Carry.Progress().Path; len(path) > 0 {
		return path[len(path)-1]
	}
	return o.Chain.Head().Tip
}

// CarryHeld returns the highest batch that this node holds on the carry's way, or 0.
func (o *Orphans) CarryHeld() uint64 {
	if c := o.Carry.Progress(); c.Held > 0 {
		return c.Path[c.Held-1].Seq
	}
	return 0
}

// CarryChanged says that the head or the known batches have changed.
func (o *Orphans) CarryChanged() { o.Changed(o.Chain.Head()) }

// CarryLacks returns the batches whose headers the carry needs.
func (o *Orphans) CarryLacks() (lacked []chain.BatchRef) {
	for _, gap := range o.Carry.Progress().Gaps {
		lacked = append(lacked, gap.Lacks)
	}
	for _, probe := range o.Carry.Demands.Probes() {
		lacked = append(lacked, probe.Lacks)
	}
	return lacked
}

// Disputed reports that a voter has given the carry up for ended since this node last proposed one.
func (o *Orphans) Disputed() bool { return o.disputed }

// ProposedCarry says that this node has proposed to carry some orphans.
func (o *Orphans) ProposedCarry() { o.disputed = false }

func (o *Orphans) pullHeaders() {
	gaps := o.Carry.Progress().Gaps
	if len(gaps)+len(o.headers) == 0 {
		return
	}
	before := o.headers
	o.headers = map[chain.BatchRef]*peers.Request{}
	for _, gap := range gaps {
		o.headers[gap.Tip] = cmp.Or(before[gap.Tip], &peers.Request{})
		o.CatchUp.PullBatchHeaders(o.headers[gap.Tip], gap.Lacks, o.Chain.Head().Tip.Seq)
	}
}

func (o *Orphans) pullProbes() {
	probes, before := o.Carry.Demands.Probes(), o.probes
	if len(probes)+len(before) == 0 {
		return
	}
	o.probes = map[chain.BatchRef]*peers.Request{}
	for _, probe := range probes {
		q, b := cmp.Or(before[probe.Tip], &peers.Request{}), o.Chain.Batch(probe.Lacks.ID)
		o.probes[probe.Tip] = q
		want := wire.Want{Kind: wire.WantBatch, ID: probe.Lacks.ID, From: probe.Lacks.Seq}
		from := peers.Sources{Need: peers.Next, Claims: func(p *peers.Peer) bool { return o.Carry.Demands.Insists(p.Key, probe.Tip) }}
		switch {
		case probe.Header:
			want.Kind, want.Count = wire.WantBatchHeaders, probe.Lacks.Seq-o.Chain.Head().Tip.Seq
			o.Peers.Pull(q, want, from)
		case b.Stage != chainstate.Missing:
			o.Peers.Land(q)
		case b.Header.Count == 0:
			o.Checks.Body(probe.Lacks, nil, nil)
		case !o.Upkeep.Disk().Full:
			from.Bytes = int(b.Header.Count) * chain.EntrySize
			o.Peers.Pull(q, want, from)
		}
	}
}

// Probed reports that a batch is the next of a carry that another voter demands.
func (o *Orphans) Probed(ref chain.BatchRef) bool {
	return slices.ContainsFunc(o.Carry.Demands.Probes(), func(p carry.Probe) bool { return p.Lacks == ref })
}
