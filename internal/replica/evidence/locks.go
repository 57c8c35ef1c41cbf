package evidence

import (
	"errors"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/peers"
)

// showLockEvery repeats a lock to the coming proposer, in case the link lost it.
const showLockEvery = 400 * time.Millisecond

// locks is what peers and this node have told each other of their prevote quorums.
type locks struct {
	// Peers have claimed a prevote quorum of rank claimed, and voted for a block in the round before backed.
	claimed, backed uint64
	pull            peers.Request
	// showing has the peers whose prevote quorum is being checked, or was bad.
	showing map[chain.Key]bool
	// This node last sent its own to the proposer of shownFor.
	shownFor chain.Round
	shownAt  chain.Time
}

func (b *Book) position(round chain.Round, step chain.Step) chain.Position {
	return chain.Position{Fork: b.cfg.Fork, Height: b.cfg.Height, Round: round, Step: step}
}

func (b *Book) isLevel(s *wire.Status) bool {
	return s.Fork == b.cfg.Fork && s.Height == b.cfg.Height-1
}

// OnStatus counts a peer's wish for a round, and its claim to a prevote quorum.
func (b *Book) OnStatus(from chain.Key, s *wire.Status) {
	if (s.Wish == 0 && s.Valid == 0) || !b.isLevel(s) {
		return
	}
	b.claimed = max(b.claimed, s.Valid)
	if i, member := b.cfg.Set.Index(from); member {
		b.cfg.Tally.Hear(i, s.Wish, s.Valid)
	}
}

// ShowLock sends the best prevote quorum to the proposer of the round that this node wishes for, if that one
// lacks it. A liar can complete a quorum for a few nodes only, and they would refuse any other block.
func (b *Book) ShowLock(proposerOf func(chain.Round) chain.Key) {
	wish := b.cfg.Rounds.Wish()
	if b.valid == nil || b.valid.Round >= wish {
		return
	}
	proposer := proposerOf(wish)
	i, _ := b.cfg.Set.Index(proposer)
	if _, held := b.cfg.Tally.Said(i); proposer == b.cfg.Self || held >= b.ValidRank() {
		return
	}
	if b.shownFor != wish {
		b.shownFor, b.shownAt = wish, 0
	}
	if b.cfg.Clock.Every(&b.shownAt, showLockEvery) {
		b.cfg.Node.Send(proposer, wire.About(wire.Round{Valid: b.valid}))
	}
}

// RecallLock reads the prevote quorum of this node's lock from the signer's folder, if the data folder has lost it.
func (b *Book) RecallLock(lock chain.Ballot, read func() (*chain.Certificate, error)) {
	if lock.Fork != b.cfg.Fork || lock.Height != b.cfg.Height || !b.beatsValid(lock.Round) || b.showing[b.cfg.Self] {
		return
	}
	b.showing[b.cfg.Self] = true
	var sound *chain.Certificate
	b.cfg.Jobs.Run(jobs.Durable, "signer", func() error {
		cert, err := read()
		if cert != nil && cert.Verify(b.cfg.ChainID, b.cfg.Set, b.cfg.Verifier) == nil {
			sound = cert
		}
		return err
	}, func() {
		if sound != nil && sound.Step == chain.Prevote && b.cfg.Node.CheckNext(sound.Header) == nil {
			b.Learn(sound)
		}
	})
}

// KnowsLocks reports that no honest validator can have a lock that this proposer has not seen:
// there can be none, or none higher than its own, or each has left the round before and claims none, or there has been time for it to come.
func (b *Book) KnowsLocks() bool {
	round, rank := b.cfg.Rounds.Round(), b.ValidRank()
	if rank >= uint64(round) || b.cfg.Tally.Barren(b.position(round, 0)) {
		return true
	}
	for i, v := range b.cfg.Set.Members() {
		if wish, valid := b.cfg.Tally.Said(i); (wish < round || valid > rank) && !b.cfg.Node.Gone(v.Key) {
			return b.cfg.Clock.Reached(b.cfg.Rounds.LocksKnownAt())
		}
	}
	return true
}

// Pull fetches the present round's proposal, or a better prevote quorum, if a peer has acted on one.
func (b *Book) Pull(lacksProposal bool) {
	round, rank := b.cfg.Rounds.Round(), b.ValidRank()
	if b.claimed <= rank && (!lacksProposal || b.backed <= uint64(round)) {
		b.pull = peers.Request{}
		return
	}
	prevote := b.position(round, chain.Prevote)
	want := wire.Want{Kind: wire.WantRound, From: uint64(b.cfg.Height), Count: uint64(round)}
	b.cfg.Peers.Pull(&b.pull, want, peers.Sources{Patience: peers.InFlight, Claims: func(p *peers.Peer) bool {
		if !b.isLevel(&p.Status) {
			return false
		}
		if p.Status.Valid > rank {
			return true
		}
		newest := b.cfg.Node.Newest(p.Key)
		return lacksProposal && newest != nil && newest.Compare(prevote) >= 0 && !newest.Value.IsZero() && newest.Round == round
	}})
}

// OnValid takes a better prevote quorum from a validator, or from a peer that was asked for it.
// Each peer has one checked at a time, and none after a bad one.
func (b *Book) OnValid(p *peers.Peer, cert *chain.Certificate) {
	asked := p.Answered(peers.Question{Kind: wire.WantRound})
	if (!asked && !b.cfg.Set.Has(p.Key)) || b.cfg.Rounds == nil || b.showing[p.Key] {
		return
	}
	if cert.Position() != b.position(cert.Round, chain.Prevote) || !b.beatsValid(cert.Round) {
		return
	}
	if err := b.cfg.Node.CheckNext(cert.Header); err != nil {
		if !errors.Is(err, anchor.ErrUnseen) {
			b.cfg.Node.Complain(p.Key, err)
		}
		return
	}
	b.showing[p.Key] = true
	b.cfg.Node.Verify(p.Key, cert, func(sound bool) {
		if sound {
			delete(b.showing, p.Key)
			b.Learn(cert)
		}
	})
}
