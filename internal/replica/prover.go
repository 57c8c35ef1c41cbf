package replica

import (
	"errors"
	"time"

	"harbor.example/kestrel/chain"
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
	warned chain.Time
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
	if r.reached(wake); blocks.Limit > 0 {
		r.readProof(blocks)
	}
}

func (r *Replica) readProof(blocks proving.Range) {
	read, count := r.commitReader(blocks.From, blocks.Limit)
	if count == 0 {
		r.prover.Skipped()
		return
	}
	fork := r.fork
	var run []chain.Certificate
	r.run(Parallel, "read certificates for a proof", func() (err error) {
		if run, err = read(); errors.Is(err, reclog.ErrDropped) {
			return nil // another node's proof anchored them, and they were pruned meanwhile
		}
		return err
	}, func() {
		switch {
		case r.fork != fork:
		case len(run) == 0:
			r.prover.Skipped()
		default:
			r.sendProof(run)
		}
	})
}

func (r *Replica) sendProof(run []chain.Certificate) {
	p, fork, sent := &r.prover, r.fork, r.now
	r.cfg.Env.Prove(run, func(err error) {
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
