package replica

import (
	"cmp"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/attendance"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/replica/signer"
)

// A key is the node's own until a standby takes over, and the validator's from then on. Jobs may be using it meanwhile.
type key struct{ present atomic.Pointer[statement.Key] }

func (k *key) set(to statement.Key) { k.present.Store(&to) }
func (k *key) get() statement.Key   { return *k.present.Load() }

func (k *key) Public() chain.Key                                       { return k.get().Public() }
func (k *key) Sign(s statement.Statement) (chain.Signature, error)     { return k.get().Sign(s) }
func (k *key) Later(s statement.Statement, done func(chain.Signature)) { k.get().Later(s, done) }
func (k *key) AfterSigning(done func())                                { k.get().AfterSigning(done) }

// Standing returns what a standby tells its signer, or nil while it has no chain to take over with.
func (r *Replica) Standing() *signer.Standby {
	called := r.feed.IsAnswering()
	if !r.blockLog.IsOpen() || (!r.freshness.Fresh() && !called) {
		return nil
	}
	return &signer.Standby{Current: !called && r.start.Health().ClaimsLease(), Called: called}
}

// KeepsLease returns what the lease's holder tells its signer.
func (r *Replica) KeepsLease() bool { return r.start.Health().KeepsLease() && !r.start.State().CutOff }

func (r *Replica) completesQuorum() bool {
	return r.cfg.StandsByFor != chain.Key{} && r.Tree.SeesQuorumWith(r.cfg.StandsByFor)
}

// TakeOver turns a standby into the validator, on the chain and the ledger that it has. For its key this is a new start, so
// the challenge must have been made since the lease was granted. The caller must end all links, which are under the old key.
func (r *Replica) TakeOver(lease *signer.Lease, challenge chain.Hash) {
	r.cfg.Lease, r.cfg.Challenge, r.Ready.Challenge = lease, challenge, challenge
	r.key.set(lease.Statements(r.basis.Jobs))
	self := lease.Public()
	r.basis.Self, r.Orphans.View.Self = self, self
	r.Peers.Become(self)
	r.Tree.Become(self)
	r.net.Rekey()

	r.signing.Switch(lease)
	record := r.signing.Record()
	r.freshness.Restart(challenge)
	r.start.Restart(r.startUpConfig(), record)
	r.spread.Owner.NoteRestart(!record.NoVoids)
	r.Vote.EnterHeight()
	r.Vote.InheritLock()
	r.awaitPredecessor()
	if marks := r.start.Inspect(r.Ready.View(), record, r.Permit.Best); marks != nil {
		r.signing.Mark(*marks)
	}
}

// awaitPredecessor gives the key's last node as long to come back with its orphans as the anchor gives a validator that has no standby.
// No wait could be endless: both nodes would look the same if that one were gone for good.
func (r *Replica) awaitPredecessor() {
	if r.cfg.Lease != nil && r.cfg.Lease.Displaces() {
		record := r.signing.Record()
		kept := chain.Position{Fork: record.Inherits.Fork, Height: record.Inherits.Kept}
		r.Orphans.Carry.Inherit(r.basis.Now().Add(attendance.RescueAfter), record.Lock.Position, record.PriorLock.Position, kept)
	}
}

// voter is the key that the node would vote and propose by. The machines that a follower has no use for go by it from the start.
func (r *Replica) voter() chain.Key { return cmp.Or(r.cfg.StandsByFor, r.basis.Self) }

func (r *Replica) noteHoldings() {
	r.signing.NoteHoldings(signer.Holdings{Entries: r.basis.Anchor.Len(), Noted: r.feed.Noted(), Fork: r.basis.Anchor.Fork(), Kept: r.Poll.Kept(), Roll: r.feed.Roll()})
}

// acknowledge is signed by a call that first tells any signer what the node holds.
func (r *Replica) acknowledge() {
	r.noteHoldings()
	r.cfg.Env.Acknowledge(r.Poll.Holding())
}
