package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/peers"
	proving "harbor.example/kestrel/internal/replica/prover"
)

// ProofTimeout is how long one proof may take to be sent and answered.
const ProofTimeout = proving.Timeout

// prover starts afresh with each fork.
type prover struct {
	*proving.Sender
	custody proving.Custody
}

func (r *Replica) openProver() {
	r.prover = prover{Sender: proving.NewSender(proving.SenderConfig{
		Clock: &r.clock, Jobs: r.jobs, Chain: r.chain, Log: r.cfg.Log, Prove: r.cfg.Env.Prove, Words: r.custodyHeard,
		// The block log may be opened later than this.
		Commits: func(from chain.Height, limit int) (func() ([]chain.Certificate, error), int) {
			return r.blockLog.Commits(from, limit)
		},
		Answered: func(accepted bool) {
			if accepted {
				r.counters.Proofs++
			} else {
				r.counters.ProofsFailed++
			}
		},
	})}
}

// custody waits for a fresh log, since nothing may be signed for a fork that this key has left.
func (r *Replica) custody() *anchor.Custody {
	if !r.anchorIsFresh() || r.unstarted() {
		return nil
	}
	return r.prover.custody.Word(r.chainID, r.cfg.Key, r.anchor.Checkpoint().Height)
}

func (r *Replica) custodyHeard() proving.Words {
	words := proving.Words{ChainID: r.chainID, Verifier: r.cfg.Verifier, SetAt: r.anchor.Frozen().SetAt}
	if own := r.custody(); own != nil {
		words.Heard = append(words.Heard, anchor.Custodian{Key: r.self, Custody: *own})
	}
	for _, p := range r.net.Connected() {
		if s := &p.Status; s.Custody != nil && s.Fork == r.fork && !p.Guest() {
			words.Heard = append(words.Heard, anchor.Custodian{Key: p.Key, Custody: *s.Custody})
		}
	}
	return words
}

func (r *Replica) prove() {
	if head, _ := r.chain.Block(r.chain.Head().Height); !head.Saved {
		return
	}
	checkpoint := r.anchor.Checkpoint()
	last := r.chain.LastKept(checkpoint)
	r.prover.Step(&proving.View{
		Now: r.now, Self: r.self, Head: last.Height, Checkpoint: checkpoint.Height,
		Urgent: checkpoint.Fork < r.fork || (r.chain.Head().Cursor > checkpoint.Cursor && r.deadlineNear(checkpoint.Cursor)),
		// Turns draw from their own range of rotas.
		Rota: func(turn uint64) chain.Rota {
			return r.anchor.Rota(r.fork, r.chain.Head().SetCursor, chain.Height(turn)|1<<63)
		},
		Present: func(key chain.Key) bool { return r.couldProve(key, checkpoint.Tip, last.Tip) },
	})
}

// couldProve reports that a validator is there, and says that it has about as many of the unanchored batches as this node.
func (r *Replica) couldProve(key chain.Key, anchored, kept chain.BatchRef) bool {
	if r.presence(key) == consensus.Gone || r.table.Excused(r.height.set, key) {
		return false
	}
	p := r.net.Find(key)
	return p == nil || kept == anchored || (p.Status.Oldest <= anchored.Seq+1 && p.Status.Held+peers.Slack >= kept.Seq)
}
