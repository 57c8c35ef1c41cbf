package replica

import (
	"errors"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/replica/consensus"
	proving "harbor.example/kestrel/internal/replica/prover"
)

// ProofTimeout is how long one proof may take to be sent and answered.
const ProofTimeout = proving.Timeout

// warnEvery keeps an outage at the anchor from filling the log.
const warnEvery = 30 * time.Second

// prover starts afresh with each fork.
type prover struct {
	proving.Prover
	custody proving.Custody
	warned  chain.Time
}

// custody waits for a fresh log, since nothing may be signed for a fork that this key has left.
func (r *Replica) custody() *anchor.Custody {
	if !r.maySignForkBlock() {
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
	blocks, wake := r.prover.Step(&proving.View{
		Now: r.now, Epoch: r.cfg.Genesis.Epoch, Self: r.self, Head: r.chain.Head().Height, Checkpoint: checkpoint.Height,
		Urgent: checkpoint.Fork < r.fork || (r.chain.Head().Cursor > checkpoint.Cursor && r.deadlineNear(checkpoint.Cursor)),
		// Turns draw from their own range of rotas.
		Rota: func(turn uint64) chain.Rota {
			return r.anchor.Rota(r.fork, r.chain.Head().SetCursor, chain.Height(turn)|1<<63)
		},
		Present: func(key chain.Key) bool { return r.presence(key) != consensus.Gone },
	})
	r.reached(wake)
	if blocks.Limit > 0 {
		r.readProof(blocks)
	}
}

func (r *Replica) readProof(blocks proving.Range) {
	read, count := r.blockLog.Commits(blocks.From, blocks.Limit)
	if count == 0 {
		r.prover.Skipped()
		return
	}
	fork, words := r.fork, r.custodyHeard()
	parent, _ := r.headerAt(blocks.From - 1)
	var run []chain.Certificate
	var custodians []anchor.Custodian
	r.jobs.Run(Parallel, "read certificates for a proof", func() (err error) {
		if run, err = read(); errors.Is(err, reclog.ErrDropped) {
			return nil // another node's proof anchored them, and they were pruned meanwhile
		}
		run, custodians = words.Provable(parent, run)
		return err
	}, func() {
		switch {
		case r.fork != fork:
		case len(run) == 0:
			r.prover.Skipped()
		default:
			r.sendProof(run, custodians)
		}
	})
}

func (r *Replica) sendProof(run []chain.Certificate, custodians []anchor.Custodian) {
	p, fork, sent := &r.prover, r.fork, r.now
	r.cfg.Env.Prove(run, custodians, func(err error) {
		switch {
		case r.fork != fork:
		case err == nil:
			p.Accepted(len(run), r.now.Sub(sent))
			r.counters.Proofs++
		default:
			p.Failed(r.now, len(run), r.now.Sub(sent))
			r.counters.ProofsFailed++
			if r.now.Sub(p.warned) >= warnEvery {
				p.warned = r.now
				r.cfg.Log.Warn("the anchor did not take a proof", "from", run[0].Header.Height, "blocks", len(run), "cause", err)
			}
		}
	})
}
