// Package evidence owns what a node has seen signed at one height. Votes and peers' certificates go in.
// It checks them, and out come prevote quorums, the commit, and proof of double signing.
package evidence

import (
	"log/slog"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/peers"
)

// A Node is the rest of the replica.
type Node interface {
	// CheckNext says why a header can't follow the head, if it can't.
	CheckNext(chain.Header) error
	// Verify passes done whether a peer's certificate is sound.
	Verify(from chain.Key, cert *chain.Certificate, done func(sound bool))
	// Prevoted takes each verified prevote quorum, before the consensus machine does. best says that none is from a later round.
	Prevoted(cert *chain.Certificate, best bool)
	Committed(*chain.Certificate)
	Equivocated(chain.Equivocation)
	Complain(peer chain.Key, err error)
	Send(to chain.Key, m *wire.Message)
	// Checked reports that a vote's signature has been found sound already.
	Checked(voter chain.Key, vote chain.Vote) bool
	// Gone reports that a validator is not worth waiting for.
	Gone(chain.Key) bool
	// Newest returns the last message that a peer has signed, or nil.
	Newest(peer chain.Key) *chain.Vote
}

// Rounds is the part of consensus.Machine that depends on evidence.
type Rounds interface {
	Round() chain.Round
	Wish() chain.Round
	LocksKnownAt() chain.Time
	NotePrevoteQuorum(chain.Ballot)
}

// Config is all that a Book may touch.
type Config struct {
	ChainID  chain.Hash
	Self     chain.Key
	Fork     chain.Fork
	Height   chain.Height
	Set      *chain.Set
	Verifier chain.Verifier
	Tally    *consensus.Tally
	// Rounds is nil for a fork block, which needs no prevotes.
	Rounds Rounds
	Clock  *alarm.Alarm
	Jobs   *jobs.Runner
	Peers  *peers.Table
	Log    *slog.Logger
	Node   Node
}

// A Book serves one height.
type Book struct {
	cfg    Config
	closed bool
	// candidates are the blocks that could follow the head, by hash.
	candidates map[chain.Hash]chain.Header
	valid      *chain.Certificate
	certifying map[chain.Ballot]bool
	// charged has each peer's word against a validator that has been checked, and proven the validators that signed twice.
	charged map[charge]bool
	proven  map[chain.Key]bool
	locks
}

type charge struct{ accuser, accused chain.Key }

// New returns an empty book.
func New(cfg Config) *Book {
	return &Book{
		cfg: cfg, candidates: map[chain.Hash]chain.Header{}, certifying: map[chain.Ballot]bool{},
		charged: map[charge]bool{}, proven: map[chain.Key]bool{}, locks: locks{showing: map[chain.Key]bool{}},
	}
}

// Close says that the node has left the height, so checks that are still running lead to no quorum.
func (b *Book) Close() { b.closed = true }

// AddCandidate notes a block that can follow the head.
func (b *Book) AddCandidate(block chain.Header) { b.candidates[block.Hash()] = block }

// Candidate looks one up by its hash.
func (b *Book) Candidate(hash chain.Hash) (chain.Header, bool) {
	block, known := b.candidates[hash]
	return block, known
}

// Valid returns the best prevote quorum, or nil.
func (b *Book) Valid() *chain.Certificate { return b.valid }

// ValidRank is one more than the round of Valid, or 0.
func (b *Book) ValidRank() uint64 {
	if b.valid == nil {
		return 0
	}
	return uint64(b.valid.Round) + 1
}

// ValidTip is the tip of Valid, or zero.
func (b *Book) ValidTip() chain.BatchRef {
	if b.valid == nil {
		return chain.BatchRef{}
	}
	return b.valid.Header.Tip
}

// Backs reports that Valid is for a block with this tip.
func (b *Book) Backs(tip chain.BatchRef) bool { return b.valid != nil && b.valid.Header.Tip == tip }

func (b *Book) beatsValid(round chain.Round) bool { return uint64(round) >= b.ValidRank() }

// OnVote takes a peer's own vote at this height, unchecked.
func (b *Book) OnVote(from chain.Key, vote chain.Vote) {
	if !vote.Value.IsZero() {
		b.backed = max(b.backed, uint64(vote.Round)+1)
	}
	i, member := b.cfg.Set.Index(from)
	if !member {
		return
	}
	if earlier := b.cfg.Tally.Add(i, vote); earlier != nil {
		b.Accuse(from, from, *earlier, vote)
	}
}

// Accuse reports a validator that signed two values. Each peer's word against
// it is checked once a height, so a forgery can't hide another peer's evidence.
func (b *Book) Accuse(accuser, accused chain.Key, first, second chain.Vote) {
	if b.charged[charge{accuser, accused}] || b.proven[accused] {
		return
	}
	b.charged[charge{accuser, accused}] = true
	b.cfg.Jobs.Beside(func() func() {
		forged := b.cfg.Verifier.Forged([]chain.Claim{first.Claim(b.cfg.ChainID, accused), second.Claim(b.cfg.ChainID, accused)})
		return func() {
			if len(forged) == 0 && !b.proven[accused] {
				b.proven[accused] = true
				b.cfg.Log.Warn("a validator signed two values", "validator", accused, "at", first.Position)
				b.cfg.Node.Equivocated(chain.Equivocation{Validator: accused, First: first, Second: second})
			}
		}
	})
}

// Certify checks the signatures of each quorum that the tally has found,
// as one batch. Votes that arrive after their quorum are never checked at all.
func (b *Book) Certify() {
	for _, ballot := range b.cfg.Tally.Quorums() {
		block, known := b.candidates[ballot.Value]
		outdone := ballot.Step == chain.Prevote && (b.cfg.Rounds == nil || !b.beatsValid(ballot.Round))
		if known && !outdone && !b.certifying[ballot] {
			b.certify(ballot, block)
		}
	}
}

func (b *Book) certify(ballot chain.Ballot, block chain.Header) {
	b.certifying[ballot] = true
	cert := b.cfg.Tally.Certificate(ballot, block)
	var unchecked, forged []int
	for i, signer := range cert.Signers {
		if !b.cfg.Node.Checked(b.cfg.Set.At(int(signer)).Key, chain.Vote{Ballot: ballot, Signature: cert.Signatures[i]}) {
			unchecked = append(unchecked, i)
		}
	}
	b.cfg.Jobs.Run(jobs.Parallel, "gather a certificate", func() error {
		claims, err := cert.Claims(b.cfg.ChainID, b.cfg.Set)
		if err == nil {
			for at, i := range unchecked {
				claims[at] = claims[i]
			}
			forged = b.cfg.Verifier.Forged(claims[:len(unchecked)])
		}
		return err
	}, func() {
		switch {
		case b.closed:
		case len(forged) > 0:
			for _, i := range forged {
				signer := int(cert.Signers[unchecked[i]])
				b.cfg.Log.Warn("a validator sent a vote with a bad signature", "validator", b.cfg.Set.At(signer).Key)
				b.cfg.Tally.Ban(signer)
			}
			delete(b.certifying, ballot)
		case cert.Step == chain.Precommit:
			b.cfg.Node.Committed(cert)
		default:
			b.Learn(cert)
		}
	})
}

// Learn takes a verified prevote quorum at this height.
func (b *Book) Learn(cert *chain.Certificate) {
	if !b.closed {
		b.cfg.Node.Prevoted(cert, b.beatsValid(cert.Round))
		b.Restore(cert)
	}
}

// Restore is Learn for one that the node has saved already.
func (b *Book) Restore(cert *chain.Certificate) {
	if b.cfg.Rounds == nil {
		return
	}
	b.AddCandidate(cert.Header)
	b.cfg.Rounds.NotePrevoteQuorum(cert.Ballot())
	if b.beatsValid(cert.Round) {
		b.valid = cert
	}
}
