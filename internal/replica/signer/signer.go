// Package signer owns a validator's signing record: the one thing that stops it
// from contradicting itself, across crashes and forks. A ballot goes in, and its vote comes
// out once the record is synced. It alone signs votes and proposals, and of the disk it writes only in signer/.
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
	witness witness
	record  Record
	foreign error
	// rebooted says that nothing but the witness was missing when the record was opened.
	rebooted bool
}

// Open loads the record. It opens as recovering unless memory, a folder that no restored disk takes back, vouches for it.
func Open(dir, memory disk.Dir, chainID chain.Hash, key chain.Signer) (s *Signer, err error) {
	s = &Signer{owner: owner{chainID, key.Public()}, key: key}
	s.witness, err = openWitness(memory, s.owner)
	if err != nil {
		return nil, err
	}
	s.file, err = dir.Open(recordName)
	if err != nil {
		return nil, errors.Join(err, s.witness.file.Close())
	}
	if err := s.load(dir); err != nil {
		return nil, errors.Join(err, s.Close())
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
	said, err := s.witness.testify(stored.sector())
	if err != nil {
		return err
	}
	s.record = stored.Record
	s.rebooted = said == forgotten && !s.record.Recovering && !s.record.LostData
	if said != vouched {
		s.record.Recovering, s.record.LostData, s.record.Name, s.record.NoVoids = true, true, chain.Hash{}, false
	}
	// A vote that is on record is sent again with no new write, and the last process's sync may
	// not have happened. If it failed, Linux keeps the page but won't sync it until it is written again.
	return s.save(s.record)
}

// Foreign says whose record Open found in place of this key's, or returns nil.
func (s *Signer) Foreign() error { return s.foreign }

// Rebooted reports that Open found no witness, and no other sign that the record is old.
func (s *Signer) Rebooted() bool { return s.rebooted }

// Close releases the files.
func (s *Signer) Close() error { return errors.Join(s.file.Close(), s.witness.file.Close()) }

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

// Mark saves new marks. The floor stays if theirs is lower, unless it rests on a reset, which
// a restore of the anchor can lose, and they go back to recovering.
func (s *Signer) Mark(marks Marks) error {
	next := s.record
	if !next.AtOpening() || !marks.Recovering {
		marks = marks.WithFloor(next.FloorFork, next.Floor)
	}
	next.Marks = marks
	return s.save(next)
}

func (s *Signer) save(next Record) error {
	if err := s.write(storedRecord{recordVersion, next, s.owner}.sector()); err != nil {
		return fmt.Errorf("save the signing record: %w", err)
	}
	s.record = next
	return nil
}

// write leaves the witness in step with the disk wherever the process dies. Once it returns, no earlier record passes.
func (s *Signer) write(sector []byte) error {
	if err := s.witness.expect(storedRecord{recordVersion, s.record, s.owner}.sector(), sector); err != nil {
		return err
	}
	if err := saveSector(s.file, sector); err != nil {
		return err
	}
	return s.witness.settle(sector)
}
