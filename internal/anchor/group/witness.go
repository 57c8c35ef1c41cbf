package group

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
)

// A witness keeps the mark of the last write in a place that outlives the process and that no
// restored disk takes back. Nothing on a disk can show that it is not an old copy.
type witness struct{ file disk.File }

// WitnessName names a member's file in the machine's memory.
func WitnessName(chainID chain.Hash, member string) string {
	return chain.Digest("kestrel/member-witness/v1", []chain.Hash{chainID, sha256.Sum256([]byte(member))}).String()
}

// openWitness returns a mark of 0, which no write has, if the witness has forgotten.
func openWitness(cfg Config) (w witness, mark uint64, err error) {
	if w.file, err = cfg.Memory.Open(WitnessName(cfg.Chain, cfg.Name)); err != nil {
		return w, 0, fmt.Errorf("open the member's witness: %w", err)
	}
	var data [8]byte
	if _, err := w.file.ReadAt(data[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return w, 0, errors.Join(fmt.Errorf("read the member's witness: %w", err), w.file.Close())
	}
	return w, binary.BigEndian.Uint64(data[:]), nil
}

func (w witness) tell(mark uint64) error {
	if _, err := w.file.WriteAt(binary.BigEndian.AppendUint64(nil, mark), 0); err != nil {
		return fmt.Errorf("tell the member's witness: %w", err)
	}
	if err := w.file.Sync(); err != nil {
		return fmt.Errorf("sync the member's witness: %w", err)
	}
	return nil
}
