package signer

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
)

const (
	horizonName = "horizon"
	// Lead is how many heights a signer signs past the last that it has seen decided. It spares most votes a sight.
	Lead = 32
)

// ErrUnseen means that a request lies too far past all that the signer has been shown.
var ErrUnseen = errors.New("the signer has not been shown that the chain has come so far")

// A Sight is a node's evidence of how far the chain has come. Any part may be missing.
type Sight struct {
	Handovers []chain.Handover
	Anchored  *anchor.Newest
	Reset     *anchor.Reset
	// Commit is the head's, and Signers are its set.
	Commit  *chain.Certificate
	Signers []anchor.Member
}

// SightOf returns a node's. The head has no commit if the node has skipped to it.
func SightOf(log *anchor.Log, head *chain.Certificate) *Sight {
	s := &Sight{Handovers: log.Keys().Handovers, Anchored: log.Newest(), Reset: log.LastReset()}
	if head != nil {
		s.Commit, s.Signers = head, anchor.MembersOf(log.SetAt(head.Header.SetCursor))
	}
	return s
}

// A horizon is the furthest block that a signer knows of, with its set. It keeps a thief of the node from
// taking the key to a fork or a height that the chain may never reach. A signer has none until its first sight.
type horizon struct {
	Fork    chain.Fork
	Height  chain.Height
	Signers []anchor.Member
}

func (h *horizon) reaches(fork chain.Fork, height chain.Height) bool {
	return h == nil || fork < h.Fork || (fork == h.Fork && height <= h.Height+Lead)
}

// covers is false only for what a node has said, since the signer itself signs nothing beyond it.
func (h *horizon) covers(r Record) bool {
	return h.reaches(r.FloorFork, r.Floor) && !slices.ContainsFunc([]chain.Ballot{r.Last, r.Lock, r.PriorLock}, func(b chain.Ballot) bool {
		return !h.reaches(b.Fork, b.Height)
	})
}

// clamped keeps of such a record only that the key may have signed anything within reach.
func (h *horizon) clamped(r Record) Record {
	edge := chain.Position{Fork: h.Fork, Height: h.Height + Lead, Round: math.MaxUint32, Step: chain.Precommit}
	clamped := Record{Last: r.Last, Digest: r.Digest, Prior: r.Prior, Displaced: r.Displaced, Marks: Marks{Inherits: r.Inherits}}
	if !h.reaches(r.Last.Fork, r.Last.Height) {
		clamped.Last = chain.Ballot{Position: edge}
	}
	return clamped.doubted()
}

func (h *horizon) moveTo(block chain.Header, signers []anchor.Member) {
	if block.Fork > h.Fork || (block.Fork == h.Fork && block.Height >= h.Height) {
		*h = horizon{block.Fork, block.Height, signers}
	}
}

// after passes over any part of a sight that does not hold.
func (h horizon) after(s *Sight, first anchor.Keys, v chain.Verifier) horizon {
	keys, _ := first.Follow(v, s.Handovers) // bad hand-overs leave the first key
	holds := func(entry *anchor.Entry, signers func() (*chain.Set, error)) bool {
		_, unsigned := keys.SignerOf(v, entry)
		_, foreign := signers()
		return unsigned == nil && foreign == nil
	}
	if n := s.Anchored; n != nil && holds(&n.Proof, n.Set) {
		h.moveTo(*n.Proof.Proof, n.Signers)
	}
	if r := s.Reset; r != nil && holds(&r.Opening, r.Set) {
		h.moveTo(r.Block, r.Signers)
	}
	if s.Commit != nil && h.believes(s.Commit, anchor.SetOf(s.Signers), keys.ChainID, v) {
		h.moveTo(s.Commit.Header, s.Signers)
	}
	return h
}

// believes reports that an honest validator of the known set has signed a block, which may be a later set's.
// So a signer goes on while nothing is anchored.
func (h horizon) believes(commit *chain.Certificate, signers *chain.Set, chainID chain.Hash, v chain.Verifier) bool {
	claims, err := commit.Claims(chainID, signers)
	if err != nil || commit.Step != chain.Precommit {
		return false
	}
	known, stake := anchor.SetOf(h.Signers), chain.Stake(0)
	for i, claim := range claims {
		if stake += known.StakeOfKey(claim.Key); known.MeetsEveryQuorum(stake) || known.IsQuorum(stake) {
			return len(v.Forged(claims[:i+1])) == 0
		}
	}
	return false
}

// look moves the horizon. The first takes in all that the key has signed, so that clamped never forgets a signature.
func (k *Keeper) look(s *Sight) error {
	if s == nil {
		return nil
	}
	from := k.horizon
	if from == nil {
		from = &horizon{Signers: anchor.MembersOf(k.genesis.Set())}
	}
	next := from.after(s, anchor.FirstKeys(k.genesis), k.verifier)
	if last := k.record.Last; k.horizon == nil && !next.reaches(last.Fork, last.Height) {
		next.Fork, next.Height = last.Fork, last.Height
	}
	if k.horizon != nil && next.Fork == from.Fork && next.Height == from.Height {
		return nil
	}
	// A full disk must not stop the votes. But an older horizon must not come back, since the key is about to sign past it.
	if unsaved := disk.Replace(k.dir, horizonName, disk.Bytes(codec.Encode(next))); unsaved != nil {
		if err := k.dir.Remove(horizonName); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("save how far the chain has come: %w", errors.Join(unsaved, err))
		}
	}
	k.horizon = &next
	return nil
}

// readHorizon returns none for a damaged file, since the node's next sight makes up for that.
func readHorizon(dir disk.Dir) (h *horizon, err error) {
	names, err := dir.List()
	if err != nil || !slices.Contains(names, horizonName) {
		return nil, err
	}
	data, err := disk.ReadAll(dir, horizonName)
	if codec.Decode(data, &h) != nil {
		h = nil
	}
	return h, err
}
