// Package signer owns a validator's signing record: the one thing that stops it
// from contradicting itself, across crashes and forks. A ballot goes in, and its vote comes
// out once the record is synced. It alone signs votes and proposals, and it writes only in signer/.
package signer

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
)

// ErrRefused means that signing could contradict an earlier signature.
var ErrRefused = errors.New("signer refused")

// A Signer checks and saves each ballot before it signs it. One caller at a time.
type Signer struct {
	owner   owner
	key     chain.Signer
	file    disk.File
	record  Record
	foreign error
	// version stays an earlier release's until Adopt, so that a restart does not pass the record off as this one's.
	version uint32
}

// Open loads the record. One that is missing, damaged, a copy, or another chain's or key's opens as recovering.
func Open(dir disk.Dir, chainID chain.Hash, key chain.Signer) (*Signer, error) {
	file, err := dir.Open(recordName)
	if err != nil {
		return nil, err
	}
	s := &Signer{owner: owner{chainID, key.Public()}, key: key, file: file}
	if err := s.load(dir); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

func (s *Signer) load(dir disk.Dir) error {
	stored, err := readRecord(s.file)
	if err != nil {
		return err
	}
	if stored.Owner != (owner{}) && stored.Owner != s.owner {
		if err := setAside(dir, stored); err != nil {
			return fmt.Errorf("set aside another chain's or key's signing record: %w", err)
		}
		s.foreign = fmt.Errorf("the signing record belonged to key %s on chain %s, so it was set aside as %s and this key's own counts as lost",
			stored.Owner.Key, stored.Owner.ChainID, foreignName)
		stored.Record = lostRecord()
	}
	s.version = max(stored.Version, imprintedFrom-1)
	// A vote that is on record is sent again with no new write, and the last process's sync may
	// not have happened. If it failed, Linux keeps the page but won't sync it until it is written again.
	return s.save(stored.Record)
}

// Foreign says whose record Open found in place of this key's, or returns nil.
func (s *Signer) Foreign() error { return s.foreign }

// Inherited reports that the record is an earlier release's, and so can't show whether it is a copy.
func (s *Signer) Inherited() bool { return s.version < imprintedFrom }

// Adopt makes an inherited record this release's.
func (s *Signer) Adopt() error {
	s.version = recordVersion
	return s.save(s.record)
}

// Close releases the record's file.
func (s *Signer) Close() error { return s.file.Close() }

// Record returns what is saved.
func (s *Signer) Record() Record { return s.record }

// Sign signs a ballot of an ordinary round.
func (s *Signer) Sign(b chain.Ballot) (chain.Vote, error) {
	if s.record.SitsOut(b.Fork, b.Height) {
		return chain.Vote{}, fmt.Errorf("%w: it may have signed at %s before its record was lost", ErrRefused, b.Position)
	}
	return s.sign(b)
}

// SignForkBlock is open to a recovering validator, because a fork block has
// only one valid value and so no vote for it can conflict with another.
func (s *Signer) SignForkBlock(block chain.Header) (chain.Vote, error) {
	if block.Fork < s.record.FloorFork {
		return chain.Vote{}, fmt.Errorf("%w: fork %d, after lost signatures on fork %d", ErrRefused, block.Fork, s.record.FloorFork)
	}
	commit := chain.Certificate{Header: block, Step: chain.Precommit}
	b := commit.Ballot()
	if last := s.record.Last; last.Fork == b.Fork && last.Height > b.Height {
		// The commit that it had seen may have been lost with its data folder. The record stays where it is.
		return s.vote(b), nil
	}
	return s.sign(b)
}

func (s *Signer) sign(b chain.Ballot) (chain.Vote, error) {
	if last := s.record.Last; b != last {
		if b.Fork < last.Fork {
			return chain.Vote{}, fmt.Errorf("%w: fork %d after fork %d", ErrRefused, b.Fork, last.Fork)
		}
		if b.Fork == last.Fork && b.Compare(last.Position) <= 0 {
			return chain.Vote{}, fmt.Errorf("%w: %s after %s", ErrRefused, b.Position, last.Position)
		}
		next := s.record
		next.Last = b
		if b.Step == chain.Precommit && !b.Value.IsZero() {
			if next.Lock.Fork < b.Fork {
				next.PriorLock = next.Lock
			}
			next.Lock = b
		}
		if err := s.save(next); err != nil {
			return chain.Vote{}, err
		}
	}
	return s.vote(b), nil
}

func (s *Signer) vote(b chain.Ballot) chain.Vote {
	return chain.Vote{Ballot: b, Signature: s.key.Sign(b.Digest(s.owner.ChainID))}
}

// Mark saves new marks. The floor stays if theirs is lower.
func (s *Signer) Mark(marks Marks) error {
	next := s.record
	next.Marks = marks.WithFloor(next.FloorFork, next.Floor)
	return s.save(next)
}

func (s *Signer) save(next Record) error {
	if err := saveRecord(s.file, s.version, next, s.owner); err != nil {
		return fmt.Errorf("save the signing record: %w", err)
	}
	s.record = next
	return nil
}
