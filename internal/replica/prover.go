package replica

import (
	"cmp"
	"errors"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/replica/consensus"
)

// ProofTimeout is how long one proof may take to be sent and answered.
const ProofTimeout = 5 * time.Second

const (
	proofEvery = 2 * time.Second
	// lateAfter is the number of turns without a new checkpoint after which others step in.
	lateAfter = 3
	// stepIn is how many nodes prove at once when it is urgent or late.
	stepIn = 3
	// urgentRetry is shorter than a block, since the last moment before a deadline may hold none.
	urgentRetry = 200 * time.Millisecond
	// slowProof is the time from which a proof twice as long could time out.
	slowProof = ProofTimeout / 2
	// A link that can't carry shortestProof in time could hardly keep up with new blocks.
	shortestProof = 8
	// warnEvery keeps an outage at the anchor from filling the log.
	warnEvery = 30 * time.Second
)

// prover takes this node's turns at sending proofs to the anchor.
type prover struct {
	busy   bool
	warned chain.Time
	turn   chain.Time
	head   chain.Height
	// failed is when this node's latest proof was lost or refused, or 0.
	failed chain.Time
	// proved is as far as the anchor has accepted from this node, whose view of it may lag.
	proved chain.Height
	// limit is the most blocks that its link is trusted to carry in time, or 0 at first.
	limit int
	// checkpoint was first seen in the turn checkpointTurn.
	checkpoint     chain.Height
	checkpointTurn chain.Time
}

func (r *Replica) prove() {
	p, checkpoint := &r.prover, r.anchor.Checkpoint()
	head := r.blocks[r.head.Height]
	if p.busy || r.head.Height <= checkpoint.Height || !head.saved {
		return
	}
	period := chain.Time(max(min(proofEvery, r.cfg.Genesis.Epoch/5).Milliseconds(), 1))
	turn := r.now / period
	r.reached((turn + 1) * period)
	if p.checkpoint != checkpoint.Height {
		p.checkpoint, p.checkpointTurn = checkpoint.Height, turn
	}
	urgent := checkpoint.Fork < r.fork || (r.head.Cursor > checkpoint.Cursor && r.deadlineNear(checkpoint.Cursor))
	again := urgent && (p.head != r.head.Height || (p.failed > 0 && r.reached(p.failed.Add(urgentRetry))))
	if turn == p.turn && !again {
		return
	}
	p.turn, p.head, p.failed = turn, r.head.Height, 0
	provers := 1
	if urgent || turn-p.checkpointTurn >= lateAfter {
		provers = stepIn
	}
	// Turns draw from their own range of rotas. A follower's turn comes when all the signers are gone.
	for _, key := range r.anchor.SetAt(r.head.SetCursor).Rota(r.fork, chain.Height(turn)|1<<63) {
		if key == r.self {
			break
		}
		if r.presence(key) != consensus.Gone {
			if provers--; provers == 0 {
				return
			}
		}
	}
	r.sendProof()
}

func (r *Replica) sendProof() {
	p, fork := &r.prover, r.fork
	from := max(r.anchor.Checkpoint().Height, p.proved) + 1
	limit := cmp.Or(p.limit, anchor.MaxProof)
	read, count := r.commitReader(from, limit)
	if count == 0 {
		return
	}
	p.busy = true
	var run []chain.Certificate
	r.run(Parallel, "read certificates for a proof", func() (err error) {
		if run, err = read(); errors.Is(err, reclog.ErrDropped) {
			return nil // another node's proof anchored them, and they were pruned meanwhile
		}
		return err
	}, func() {
		if len(run) == 0 {
			p.busy = false
			return
		}
		sent := r.now
		r.cfg.Env.Prove(run, func(err error) {
			if r.fork != fork {
				return
			}
			p.busy = false
			if slow := r.now.Sub(sent) >= slowProof; slow && err != nil {
				p.limit = max(count/2, shortestProof)
			} else if !slow && err == nil {
				p.limit = min(max(limit, 2*count), anchor.MaxProof)
			}
			if err != nil {
				p.proved, p.failed = 0, r.now
				r.counters.ProofsFailed++
				if r.now.Sub(p.warned) >= warnEvery {
					p.warned = r.now
					r.cfg.Log.Warn("the anchor did not take a proof", "from", from, "blocks", count, "cause", err)
				}
				return
			}
			p.proved = from + chain.Height(count) - 1
			r.counters.Proofs++
			if count == limit {
				r.sendProof()
			}
		})
	})
}
