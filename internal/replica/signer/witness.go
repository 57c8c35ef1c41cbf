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

// A witness keeps the record's hash in a place that outlives the process and that no restored
// disk takes back. It is all that tells the newest record from an old one, since a snapshot of a disk leaves no trace there.
type witness struct{ file disk.File }

// WitnessName names a key's file in the machine's memory.
func WitnessName(chainID chain.Hash, key chain.Key) string {
	return chain.Digest("kestrel/witness/v1", []chain.Hash{chainID, chain.Hash(key)}).String()
}

func openWitness(memory disk.Dir, o owner) (witness, error) {
	file, err := memory.Open(WitnessName(o.ChainID, o.Key))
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

// settle names the only sector that passes from now on. If the power fails before this, the new record is merely doubted.
func (w witness) settle(sector []byte) error {
	if err := w.expect(sector, sector); err != nil {
		return err
	}
	if err := w.file.Sync(); err != nil {
		return fmt.Errorf("sync its witness: %w", err)
	}
	return nil
}

// A testimony is what a witness says of a record.
type testimony uint8

const (
	// forgotten is all that one in memory can say after a reboot.
	forgotten testimony = iota
	vouched
	denied
)

func (w witness) testify(sector []byte) (testimony, error) {
	expected, hash := make([]byte, 2*sha256.Size), sha256.Sum256(sector)
	if _, err := w.file.ReadAt(expected, 0); err != nil && !errors.Is(err, io.EOF) {
		return denied, fmt.Errorf("read the signing record's witness: %w", err)
	}
	switch {
	case bytes.HasPrefix(expected, hash[:]) || bytes.HasSuffix(expected, hash[:]):
		return vouched, nil
	case bytes.Equal(expected, make([]byte, len(expected))):
		return forgotten, nil
	}
	return denied, nil
}
