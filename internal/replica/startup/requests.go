package startup

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// requestEvery is the time between tries, since a request or the anchor's memory of it may be lost.
	requestEvery = time.Second
	// longHalt is how long a chain must stand before less than proof will do.
	longHalt = 15 * time.Second
	// beyondLuck is longer than 20 hostile turns in a row, which a third of the stake draws once in 3 billion.
	beyondLuck = 50 * time.Second
	// longestDrip leaves time for a renewal and its carry, within the 2 minutes in which blocks must anchor.
	longestDrip = 95 * time.Second
)

// Renewals decides when the node asks the anchor for a fork. It only reads the rest of the Machine.
type Renewals struct {
	*Machine
	missed    missed
	unvouched unvouched

	considered chain.Time
	// head has been the newest block since headAt.
	head   chain.Header
	headAt chain.Time
	// unsupplied is how long a quorum has been there with a batch lacking, from when stored last changed until counted.
	unsupplied time.Duration
	counted    chain.Time
	stored     uint64
	// scarce is how much of the whole wait has had View.FewHolders.
	scarce time.Duration
	// hopedAt is when the batch last could have come from someone.
	hopedAt chain.Time
}

func (r *Renewals) stepRequests(v *View) {
	if !v.Fresh || r.headAt == 0 || r.head != v.Head {
		r.head, r.headAt = v.Head, v.Now
	}
	r.countUnsupplied(v)
	unvouched := r.lacksWords(v)
	if unvouched && r.considered < r.headAt {
		r.considered = 0 // each block that is anchored ends the requests from before it
	}
	// Nodes with no seat ask too, since the anchor goes by the set that it requires, which may have left or be yet to come.
	missed := r.missesSitters(v) || unvouched
	if (!missed && !r.halted(v) && !r.stranded(v)) || !r.reached(v, r.considered.Add(requestEvery)) {
		return
	}
	r.considered = v.Now
	r.reached(v, v.Now.Add(requestEvery))
	if missed || r.stranded(v) || r.forkWouldHelp(v) {
		r.out.Needs = append(r.out.Needs, anchor.NeedFork)
	}
}

// countUnsupplied leaves out the time without a quorum, since the holders may be among the absent.
// It can't go by blocks alone: liars can keep those rare while some voters lack the ledger.
func (r *Renewals) countUnsupplied(v *View) {
	lacks := v.Fresh && v.LacksBatch
	if !v.Unclaimed || r.unsupplied == 0 {
		r.hopedAt = v.Now
	}
	if passed := v.Now.Sub(r.counted); passed >= requestEvery || !lacks {
		r.counted = v.Now
		if lacks && (v.Now.Sub(r.headAt) <= r.lateBlock() || r.hearsAQuorum(v)) {
			r.unsupplied += min(passed, r.lateBlock())
			if v.FewHolders {
				r.scarce += min(passed, r.lateBlock())
			}
		}
	}
	if !lacks {
		r.scarce = 0
	}
	if !lacks || r.stored != v.Stored {
		r.unsupplied, r.stored, r.hopedAt = 0, v.Stored, v.Now
	}
}

func (r *Renewals) hearsAQuorum(v *View) bool {
	own, member := v.Set.Index(r.cfg.Self)
	return member && v.Set.IsQuorum(v.Set.At(own).Stake+r.stakeSaying(v, func(*wire.Status) bool { return true }))
}

// halted does not count a fork block that is missing, since a node that sits out signs that too.
func (r *Renewals) halted(v *View) bool {
	return v.Fresh && v.Head.Fork == v.Fork && r.reached(v, r.headAt.Add(r.renewalWait()))
}

func (r *Renewals) renewalWait() time.Duration {
	return max(min(r.cfg.Epoch(), longHalt), r.lateBlock())
}

// stranded reports that the batches which the chain has taken do not come, so that no block can be anchored.
// It sets no pace while some holder must be honest, since a renewal would then only bring the same loan again.
func (r *Renewals) stranded(v *View) bool {
	late := r.unsupplied > r.lateBlock()+beyondLuck || (v.FewHolders && r.scarce > longestDrip)
	return (late || v.Now.Sub(r.hopedAt) > r.renewalWait()) && v.Set.Has(r.cfg.Self)
}

// forkWouldHelp reports that this validator sits out, or that those who do would make up the quorum.
func (r *Renewals) forkWouldHelp(v *View) bool {
	if member := v.Set.Has(r.cfg.Self); !member || r.AwaitsFork(v.Fork, v.Head.Height+1, v.Last.Position) {
		return member
	}
	sound, sittingOut := r.stakePresent(v, func(s *wire.Status) bool { return s.SitsOut })
	// Liars can seem sound and never vote, but only so long a halt shows that.
	tooFew := !v.Set.IsQuorum(sound) || v.Now.Sub(r.headAt) > r.lateBlock()+beyondLuck
	return tooFew && sittingOut > 0 && v.Set.IsQuorum(sound+sittingOut)
}
