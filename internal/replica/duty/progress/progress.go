// Package progress measures how far this node has got with the batches, and judges each validator against that.
// Proposers, voters and provers all go by it when they decide whom to wait for.
package progress

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/catchup"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/duty/orphans"
	"harbor.example/kestrel/internal/replica/headstate"
	"harbor.example/kestrel/internal/replica/height"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/internal/replica/spread"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Peers   *peers.Table
	Net     *network.Network
	Spread  spread.Machines
	CatchUp *catchup.Machine
	Ledger  *headstate.Machine
	Disk    *jobs.Gauge
	Signing *signer.Queue
	Cores   *jobs.Backlog
	Speed   *jobs.Speed

	Height  *height.Current
	Orphans *orphans.Orphans
	// Failing is as in a status.
	Failing func() bool
}

// A Meter also tells the table of peers when this node is too slow to take its turns.
type Meter struct {
	Config
	trail   jobs.Trail
	overlap overlap
	// behind says that the ledger has trailed the head by far, and has yet to reach it.
	behind bool
}

// Held returns the highest batch that this node holds on the way to what it expects to commit.
func (m *Meter) Held() uint64 {
	tip := m.Chain.Head().Tip
	if !m.Chain.Holds(tip) {
		next, _ := m.CatchUp.Next()
		return max(next.Seq, m.Chain.Published().Tip.Seq+1) - 1
	}
	if carried := max(m.Orphans.CarryHeld(), m.Orphans.Carry.HeldBelow()); carried > 0 {
		return max(tip.Seq, carried)
	}
	if m.AwaitsHistory() {
		return m.Chain.Published().Tip.Seq // so that proposers leave the tip alone if they need this vote
	}
	if prop := m.Height.ProposalAt(m.Height.Round()); prop != nil && prop.Fresh && m.Chain.Holds(prop.Signed.Header.Tip) {
		return tip.Seq + 1
	}
	if valid := m.Height.Evidence.Valid(); valid != nil && m.Chain.Holds(valid.Header.Tip) {
		return valid.Header.Tip.Seq // it will be proposed again, and others must then find its batch
	}
	return tip.Seq
}

// Own is what peers are measured against.
func (m *Meter) Own() peers.Progress {
	return peers.Progress{Set: m.Height.Set, Fork: m.Fork(), Height: m.Chain.Head().Height, Held: m.Held()}
}

// Replaying reports a long move, as after a start, which takes seconds if millions of payments are unanchored.
func (m *Meter) Replaying() bool {
	return m.Ledger.Moving() && !m.Level()
}

// Level reports that this node's ledger is at the chain's tip, or nearly.
func (m *Meter) Level() bool { return m.Ledger.Near(m.Orphans.CarryEnd()) }

// Lendable returns the end of the carry if this node can vouch for it, and otherwise zero.
func (m *Meter) Lendable() chain.BatchRef {
	if !m.Carrying() || m.Replaying() || m.Chain.Bare() || m.Chain.Batch(m.Orphans.CarryEnd().ID).Stage != chainstate.Stored {
		return chain.BatchRef{}
	}
	return m.Orphans.CarryEnd()
}

// BringsOrphans reports a carry, or a replay that is at work.
func (m *Meter) BringsOrphans() bool { return m.Carrying() || m.Orphans.Replay.Busy() }

// NoteOwnPace gives up no turn in a carry or the replay, since this node may be the only one with the orphans.
func (m *Meter) NoteOwnPace() {
	m.Peers.SetSwamped(m.Cores.Swamped())
	m.Peers.SetSpeed(m.Speed.PerSecond())
	holdsOrphans, unfit := m.BringsOrphans(), m.Disk.Slow() || m.Signing.Slow() || m.Peers.OnProbation(m.Own)
	if holdsOrphans || unfit || !m.Height.Set.Has(m.Self) {
		m.trail = jobs.Trail{} // it would say nothing of a validator's cores
		m.Peers.SetSlow(unfit && !holdsOrphans)
		return
	}
	// Its turn could only bring an idle block, and the payments have gone to the next proposer.
	m.behind = m.Anchor.Allows(release.Pulses) && !m.Ledger.RestsAtHead() && (m.behind || !m.Level())
	m.Peers.SetSlow(m.trail.Slow(m.Clock, m.Chain.Head().Tip.Seq, m.Held(), m.nextWaitsForCores()) || m.behind)
}

// nextWaitsForCores reports that all of the next batch to execute has come.
func (m *Meter) nextWaitsForCores() bool {
	next, known := m.CatchUp.Next()
	return known && (m.Spread.Receiver.Assembled(next) || m.Chain.Batch(next.ID).InHand())
}
