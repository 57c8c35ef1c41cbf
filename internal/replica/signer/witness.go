package signer

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
)

// A witness keeps the record's hash in the machine's memory, which outlives the process and which no restored
// disk takes back. It is all that tells the newest record from an old one, since a snapshot of a disk leaves no trace there.
type witness struct{ file disk.File }

// WitnessName names a key's file in the machine's memory.
func WitnessName(chainID chain.Hash, key chain.Key) string {
	return chain.Digest("kestrel/witness/v1", []chain.Hash{chainID, chain.Hash(key)}).String()
}

// KeepersWitnessName is a signer's, which may share a machine with its node.
func KeepersWitnessName(chainID chain.Hash, key chain.Key) string {
	return "signer-" + WitnessName(chainID, key)
}

func openWitness(memory disk.Dir, name string) (witness, error) {
	file, err := memory.Open(name)
	if err != nil {
		return witness{}, fmt.Errorf("open the signing record's witness: %w", err)
	}
	return witness{file}, nil
}

// expect names the two sectors that the disk may hold if the process dies now. They differ only during a write.
func (w witness) expect(one, other []byte) error {
	first, second := sha256.Sum256(one), sha256.Sum256(other)
	if _, err := w.file.WriteAt(append(first[:], second[:]...), 0); err != nil {
		return fmt.Errorf("tell its witness: %w", err)
	}
	return nil
}

// A Testimony is what a witness says of a record.
type Testimony uint8

const (
	// Forgotten is all that it can say after a reboot.
	Forgotten Testimony = iota
	Vouched
	Denied
)

func (w witness) testify(sector []byte) (Testimony, error) {
	expected, hash := make([]byte, 2*sha256.Size), sha256.Sum256(sector)
	if _, err := w.file.ReadAt(expected, 0); err != nil && !errors.Is(err, io.EOF) {
		return Denied, fmt.Errorf("read the signing record's witness: %w", err)
	}
	switch {
	case bytes.HasPrefix(expected, hash[:]) || bytes.HasSuffix(expected, hash[:]):
		return Vouched, nil
	case bytes.Equal(expected, make([]byte, len(expected))):
		return Forgotten, nil
	}
	return Denied, nil
}
