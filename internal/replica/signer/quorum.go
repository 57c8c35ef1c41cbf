package signer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
)

const (
	// quorumAt is a page past the record, so that writing one can't tear the other.
	quorumAt = 4096
	// maxQuorum holds a certificate of the largest set.
	maxQuorum = 256 << 10
)

// KeepQuorum puts a prevote quorum behind the record, where the sync of the lock that it leads to covers it.
// A lock outlives the data folder, and a node that could not show its quorum would refuse every proposal.
func (s *Signer) KeepQuorum(cert *chain.Certificate) error { return s.keepQuorum(codec.Encode(cert)) }

func (b *book) keepQuorum(data []byte) error {
	if len(data) == 0 || len(data) > maxQuorum {
		return nil
	}
	if _, err := b.file.WriteAt(append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...), quorumAt); err != nil {
		return fmt.Errorf("keep a prevote quorum beside the signing record: %w", err)
	}
	return nil
}

// Quorum returns the one last kept, or nil. It may be damaged, so the caller must verify it.
func (s *Signer) Quorum() (*chain.Certificate, error) {
	data, err := s.quorum()
	cert := new(chain.Certificate)
	if codec.Decode(data, cert) != nil {
		cert = nil
	}
	return cert, err
}

func (b *book) quorum() ([]byte, error) {
	data := make([]byte, maxQuorum)
	if _, err := b.file.ReadAt(data, quorumAt); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read the prevote quorum beside the signing record: %w", err)
	}
	size, rest := binary.BigEndian.Uint32(data), data[4:]
	return rest[:min(size, uint32(len(rest)))], nil
}
