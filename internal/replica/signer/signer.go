// Package signer owns a validator's signing record: the one thing that stops it
// from contradicting itself, across crashes and forks.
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
	chainID chain.Hash
	key     chain.Signer
	file    disk.File
	record  Record
}

// Create writes the record of a key that has never signed.
func Create(dir disk.Dir) error {
	file, err := dir.Open(recordName)
	if err != nil {
		return err
	}
	if size, err := file.Size(); err != nil || size > 0 {
		return errors.Join(errors.New("a signing record already exists"), err, file.Close())
	}
	return errors.Join(writeRecord(file, Record{}), file.Close())
}

// Open loads the record. One that is missing or damaged opens as recovering.
func Open(dir disk.Dir, chainID chain.Hash, key chain.Signer) (*Signer, error) {
	file, err := dir.Open(recordName)
	if err != nil {
		return nil, err
	}
	// A vote that is on record is sent again with no new write, and the last process's sync may
	// not have happened. If it failed, Linux keeps the page but won't sync it until it is written again.
	record, err := readRecord(file)
	if err == nil {
		err = writeRecord(file, record)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Signer{chainID: chainID, key: key, file: file, record: record}, nil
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
	commit := chain.Certificate{Header: block, Step: chain.Precommit}
	return s.sign(commit.Ballot())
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
			next.Lock = b
		}
		if err := s.save(next); err != nil {
			return chain.Vote{}, err
		}
	}
	return chain.Vote{Ballot: b, Signature: s.key.Sign(b.Digest(s.chainID))}, nil
}

// MarkRecovering saves that the record is older than something this key signed.
func (s *Signer) MarkRecovering() error {
	next := s.record
	next.Recovering = true
	return s.save(next)
}

// Recover ends recovery: the key will sign only above this height of this fork.
func (s *Signer) Recover(fork chain.Fork, floor chain.Height) error {
	next := s.record
	next.Recovering = false
	if !next.underFloor(fork, floor) {
		next.FloorFork, next.Floor = fork, floor
	}
	return s.save(next)
}

func (s *Signer) save(next Record) error {
	if err := writeRecord(s.file, next); err != nil {
		return fmt.Errorf("save the signing record: %w", err)
	}
	s.record = next
	return nil
}
