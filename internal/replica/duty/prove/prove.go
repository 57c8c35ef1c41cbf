// Package prove gets blocks anchored. It tells the machine in ../../prover what there is to prove, how urgent that is, and which
// validators could take their turns at it. It also gives this node's word that it has custody of a carry.
package prove

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/duty/admit"
	"harbor.example/kestrel/internal/replica/duty/progress"
	"harbor.example/kestrel/internal/replica/follow"
	"harbor.example/kestrel/internal/replica/height"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/prover"
	"harbor.example/kestrel/internal/replica/startup"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	BlockLog  *blocklog.Log
	Start     *startup.Machine
	Freshness *startup.Freshness
	Peers     *peers.Table
	Net       *network.Network
	Tree      *follow.Tree

	Height   *height.Current
	Progress *progress.Meter
	Admit    *admit.Gate

	// Send is as Prove in replica.Env.
	Send func(run []chain.Certificate, custodians []anchor.Custodian, done func(error))
}

// A Prover starts afresh with each fork.
type Prover struct {
	Config
	// Accepted and Failed count this process's proofs.
	Accepted, Failed uint64

	sender  *prover.Sender
	custody prover.Custody
}

// EnterFork gives up any proof of the last fork.
func (p *Prover) EnterFork() {
	if p.sender != nil {
		p.sender.Close()
	}
	p.custody = prover.Custody{}
	p.sender = prover.NewSender(prover.SenderConfig{
		Clock: p.Clock, Jobs: p.Jobs, Chain: p.Chain, Log: p.Log, Prove: p.Send, Words: p.custodyHeard,
		Commits: p.BlockLog.Commits,
		Answered: func(accepted bool) {
			if accepted {
				p.Accepted++
			} else {
				p.Failed++
			}
		},
	})
}

// Step starts a proof if one is due.
func (p *Prover) Step() {
	if head, _ := p.Chain.Block(p.Chain.Head().Height); !head.Saved || !p.mayProve() {
		return
	}
	checkpoint := p.Anchor.Checkpoint()
	last := p.Chain.LastKept(checkpoint)
	p.sender.Step(&prover.View{
		Now: p.Now(), Self: p.Self, Head: last.Height, Checkpoint: checkpoint.Height,
		Urgent:    checkpoint.Fork < p.Fork() || (p.Chain.Head().Cursor > checkpoint.Cursor && p.Admit.DeadlineNear(checkpoint.Cursor)),
		PerSecond: int(p.Chain.Tempo().In(time.Second)),
		// Turns draw from their own range of rotas.
		Rota: func(turn uint64) chain.Rota {
			return p.Anchor.Rota(p.Fork(), p.Chain.Head().SetCursor, chain.Height(turn)|1<<63)
		},
		Present: func(key chain.Key) bool { return p.couldProve(key, checkpoint.Tip, last.Tip) }, Cedes: p.Height.Cedes,
	})
}

// ProveAgain follows an election at the anchor, whose new leader has none of the proofs that were not logged.
func (p *Prover) ProveAgain() { p.sender.Forget() }

// mayProve lets a follower stand in for validators that are gone, but only at the first level, which has few.
func (p *Prover) mayProve() bool {
	return !p.Tree.Role().Follows() || (p.Start.State().CutOff && p.Tree.Level() == 1)
}

// couldProve reports that a validator is there, and says that it has about as many of the unanchored batches as this node.
func (p *Prover) couldProve(key chain.Key, anchored, kept chain.BatchRef) bool {
	if p.Progress.Presence(key) == consensus.Gone || p.Peers.Excused(p.Height.Set, key) || p.Peers.Silent(p.Height.Set, key) {
		return false
	}
	peer := p.Net.Find(key)
	return peer == nil || kept == anchored || (peer.Status.Oldest <= anchored.Seq+1 && peer.Status.Held+p.Peers.Slack() >= kept.Seq)
}
