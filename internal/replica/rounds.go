package replica

import (
	"errors"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/peers"
)

// showLockEvery repeats a lock to the coming proposer, in case the link lost it.
const showLockEvery = 400 * time.Millisecond

// pingGap spaces out the pings of a large set, which go straight to all and are each answered.
const pingGap = 5 * time.Millisecond

// pings measure the network while blocks are late, so that timeouts fit it.
type pings struct {
	consensus.RoundTrips
	sent chain.Time
}

// hearStatus counts a validator's wish for a round.
func (r *Replica) hearStatus(p *peer) {
	h, s := r.height, &p.Status
	if (s.Wish > 0 || s.Valid > 0) && s.Fork == r.fork && s.Height == r.chain.Head().Height {
		h.claimed = max(h.claimed, s.Valid)
		if i, ok := h.set.Index(p.Key); ok {
			h.tally.Hear(i, s.Wish, s.Valid)
		}
	}
}

// tellWish sends a new wish at once, unless a nil precommit is about to say the same.
func (r *Replica) tellWish(ballots []chain.Ballot) {
	h := r.height
	i, member := h.set.Index(r.self)
	if !member {
		return
	}
	if told, _ := h.tally.Said(i); h.machine.Wish() <= told {
		return
	}
	h.tally.Hear(i, h.machine.Wish(), 0)
	r.clock.WakeAt(r.now)
	if len(ballots) == 0 {
		r.broadcast(r.heartbeat())
	}
}

// showLock sends the best prevote quorum to the proposer of the round that this node wishes for, if that one
// lacks it. A liar can complete a quorum for a few nodes only, and they would refuse any other block.
func (r *Replica) showLock() {
	r.recallLock()
	h := r.height
	wish := h.machine.Wish()
	if h.valid == nil || h.valid.Round >= wish || r.proposalAt(wish) != nil || !r.voting() {
		return
	}
	proposer := r.proposerOf(wish)
	i, _ := h.set.Index(proposer)
	if _, held := h.tally.Said(i); proposer == r.self || held >= h.validRank() {
		return
	}
	if h.lockShownFor != wish {
		h.lockShownFor, h.lockShownAt = wish, 0
	}
	if r.every(&h.lockShownAt, showLockEvery) {
		r.net.Send(proposer, &wire.Message{Valid: h.valid})
	}
}

// recallLock takes the prevote quorum of this node's lock from the signer's folder, if the data folder has lost it.
func (r *Replica) recallLock() {
	h, lock := r.height, r.record.Lock
	if lock.Fork != r.fork || lock.Height != h.number || h.validRank() > uint64(lock.Round) || h.showing[r.self] || !r.anchorIsFresh() {
		return
	}
	h.showing[r.self] = true
	var cert *chain.Certificate
	r.jobs.Run(Durable, "signer", func() (err error) {
		if cert, err = r.signer.Quorum(); cert != nil && cert.Verify(r.chainID, h.set, r.cfg.Verifier) != nil {
			cert = nil
		}
		return err
	}, func() {
		if cert != nil && cert.Step == chain.Prevote && r.height == h && r.checkNext(cert.Header) == nil {
			r.learnValid(cert)
		}
	})
}

// knowsLocks reports that no honest validator can have a lock that this proposer has not seen:
// there can be none, or none higher than its own, or each has left the round before and claims none, or there has been time for it to come.
func (r *Replica) knowsLocks() bool {
	h := r.height
	if h.validRank() >= uint64(h.round()) || h.tally.Barren(chain.Position{Fork: r.fork, Height: h.number, Round: h.round()}) {
		return true
	}
	for i, v := range h.set.Members() {
		if wish, valid := h.tally.Said(i); (wish < h.round() || valid > h.validRank()) && r.presence(v.Key) != consensus.Gone {
			return r.reached(h.machine.LocksKnownAt())
		}
	}
	return true
}

// pullRound fetches the proposal or prevote quorum that a peer has acted on.
func (r *Replica) pullRound() {
	h := r.height
	round, rank := h.round(), h.validRank()
	prevote := chain.Position{Fork: r.fork, Height: h.number, Round: round, Step: chain.Prevote}
	lacksProposal := r.proposalAt(round) == nil
	if h.claimed <= rank && (!lacksProposal || h.backed <= uint64(round)) {
		h.pullRound = peers.Request{}
		return
	}
	want := wire.Want{Kind: wire.WantRound, From: uint64(h.number), Count: uint64(round)}
	r.table.Pull(&h.pullRound, want, peers.Sources{Patience: peers.InFlight, Claims: func(p *peers.Peer) bool {
		if p.Status.Fork != r.fork || p.Status.Height != r.chain.Head().Height {
			return false
		}
		if p.Status.Valid > rank {
			return true
		}
		newest := r.net.Find(p.Key).Newest
		return lacksProposal && newest != nil && newest.Compare(prevote) >= 0 && !newest.Value.IsZero() && newest.Round == round
	}})
}

// onValid takes a better prevote quorum from a validator, or from a peer that was asked for it.
// Each peer has one checked at a time, and none after a bad one.
func (r *Replica) onValid(p *peer, cert *chain.Certificate) {
	h := r.height
	if (!p.Answered(peers.Question{Kind: wire.WantRound}) && !h.set.Has(p.Key)) || h.machine == nil || h.showing[p.Key] ||
		cert.Step != chain.Prevote || cert.Header.Height != h.number || cert.Header.Fork != r.fork || uint64(cert.Round) < h.validRank() {
		return
	}
	if err := r.checkNext(cert.Header); err != nil {
		if !errors.Is(err, anchor.ErrUnseen) {
			r.net.Complain(p, err)
		}
		return
	}
	h.showing[p.Key] = true
	r.verifyCertificates(p, []chain.Certificate{*cert}, func(good []chain.Certificate) {
		if len(good) > 0 && r.height == h {
			delete(h.showing, p.Key)
			r.learnValid(&good[0])
		}
	})
}

func (r *Replica) ping() {
	if r.voting() && r.links.pings.Wanted(r.now, r.height.due) && r.every(&r.links.pings.sent, r.paced(consensus.PingEvery, pingGap)) {
		m := r.heartbeat()
		m.Ping = r.now
		r.links.pings.Pinged(r.now)
		r.broadcast(m)
	}
}

func (r *Replica) onPing(p *peer, m *wire.Message) {
	if !r.height.set.Has(p.Key) {
		return
	}
	if m.Ping != 0 {
		r.net.Send(p.Key, &wire.Message{Pong: m.Ping})
	}
	r.links.pings.Answered(r.height.set, r.self, p.Key, m.Pong, r.now)
}

// RoundTrip implements consensus.Judge.
func (j judge) RoundTrip() time.Duration { return j.r.links.pings.Quorum() }
