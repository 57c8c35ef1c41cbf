// Package signer owns a validator's signing record: the one thing that stops it
// from contradicting itself, across crashes and forks. A ballot goes in, and its vote comes
// out once the record is synced. It alone signs votes and proposals, and of the disk it writes only in signer/.
//
// A Signer has the key in the node's own process. Otherwise a Keeper has it in another, and the node holds a Lease
// and a copy of the record. docs/starting.md argues when each may trust its record.
package signer

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
)

// A Signer checks and saves each ballot before it signs it. One caller at a time.
type Signer struct {
	*book
	key      chain.Signer
	rebooted bool
}

// Open loads the record. It opens as recovering unless memory, a folder that no restored disk takes back, vouches for it.
func Open(dir, memory disk.Dir, chainID chain.Hash, key chain.Signer) (*Signer, error) {
	s, err := openNodesRecord(dir, memory, owner{chainID, key.Public()})
	if err != nil {
		return nil, err
	}
	s.key = key
	record := s.record
	// A copy of a signer's record says nothing of what the signer has done since.
	if s.said != Vouched || record.Shared() {
		record = record.doubted()
	}
	record = Record{Last: record.Last, Lock: record.Lock, PriorLock: record.PriorLock, Marks: record.Marks}
	record.Inherits = Holdings{}
	// A vote that is on record is sent again with no new write, and the last process's sync may
	// not have happened. If it failed, Linux keeps the page but won't sync it until it is written again.
	if err := s.save(record); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func openNodesRecord(dir, memory disk.Dir, o owner) (*Signer, error) {
	b, err := openBook(dir, memory, WitnessName(o.ChainID, o.Key), o)
	if err != nil {
		return nil, err
	}
	return &Signer{book: b, rebooted: b.said == Forgotten && !b.record.Recovering && !b.record.LostData}, nil
}

// Rebooted reports that the record was opened with no witness, and no other sign that it is old.
func (s *Signer) Rebooted() bool { return s.rebooted }

// Sign signs a ballot of an ordinary round.
func (s *Signer) Sign(b chain.Ballot) (chain.Vote, error) { return s.sign(Request{Ballot: b}) }

// SignForkBlock signs the first block of a fork.
func (s *Signer) SignForkBlock(block chain.Header) (chain.Vote, error) {
	return s.sign(forkBlockRequest(block))
}

func (s *Signer) sign(request Request) (chain.Vote, error) {
	next, err := s.record.after(request)
	if err == nil && next != s.record {
		err = s.save(next)
	}
	if err != nil {
		return chain.Vote{}, err
	}
	return s.vote(s.key, request.Ballot), nil
}

// Mark saves new marks.
func (s *Signer) Mark(marks Marks) error { return s.save(s.record.marked(marks)) }
