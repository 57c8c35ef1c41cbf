package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/tx/trie"
)

// A whole snapshot file is every account, the records of the table of orders, the lasting records, and a trailer. The ledger root checks all but that.
//
//	accounts (48 each) | records (16 each) | lasting records | manifest (CBOR) | its length (4) | version (4) | CRC-32C of the last three (4)
const (
	snapshotVersion = 5
	// A file of changes has the same trailer.
	changesVersion = 6
	// A file of this version is one with no orders.
	firstSnapshotVersion = 1
	trailerBytes         = 12
	maxManifest          = 16 << 20
)

type manifest struct {
	ChainID    chain.Hash        `json:"chain_id"`
	Block      chain.Header      `json:"block"`
	Batch      chain.BatchHeader `json:"batch"`
	Total      uint64            `json:"total"`
	Size       uint64            `json:"piece_accounts"`
	Orders     *ledger.Outline   `json:"orders,omitempty"`
	Amendments chain.Amendments  `json:"amendments,omitempty"`
	Supply     chain.Supply      `json:"supply,omitzero"`
	Lasting    *trie.Outline     `json:"lasting,omitempty"`
	// Hashes are the pieces' subtree roots, end to end. A snapshot that is not served has none.
	Hashes  []byte      `json:"hashes"`
	Changes *changeList `json:"changes,omitempty"`
}

func newManifest(chainID chain.Hash, block chain.Header, tip chain.BatchHeader, runs ledger.Runs) manifest {
	return manifest{ChainID: chainID, Block: block, Batch: tip, Total: runs.Total, Size: runs.Size, Orders: runs.Orders, Amendments: runs.Amendments, Supply: runs.Supply, Lasting: runs.Lasting}
}

// setHashes fails unless they lead to the batch's root. Finalize hashes nothing, so this is where the final state is checked.
func (m *manifest) setHashes(hashes []chain.Hash) error {
	m.Hashes = nil
	for _, hash := range hashes {
		m.Hashes = append(m.Hashes, hash[:]...)
	}
	return sameRoot(m.runs().Root(hashes), m.Batch)
}

func (m *manifest) runs() ledger.Runs {
	return ledger.Runs{Total: m.Total, Size: m.Size, Orders: m.Orders, Amendments: m.Amendments, Supply: m.Supply, Lasting: m.Lasting}
}

// wholeBytes is about the size of a whole file of the state.
func (m *manifest) wholeBytes() int64 { return m.runs().Offset(m.runs().Count()) }

// A snapshotFile is an open file, whole or of changes.
type snapshotFile struct {
	manifest
	placement
	name snapshotName
	file disk.File
	// checksum is that of the manifest.
	checksum uint32
}

// A snapshotName says where a snapshot was taken even if the file is unreadable. A saved head has no height.
type snapshotName struct {
	height chain.Height
	seq    uint64
}

func headName(seq uint64) snapshotName { return snapshotName{seq: seq} }

func (n snapshotName) String() string {
	if n.height == 0 {
		return fmt.Sprintf("head-%012d", n.seq)
	}
	return fmt.Sprintf("snapshot-%012d-%012d", n.height, n.seq)
}

func parseHeadName(text string) (name snapshotName, ok bool) {
	_, err := fmt.Sscanf(text, "head-%d", &name.seq)
	return name, err == nil && text == name.String()
}

func parseSnapshotName(text string) (name snapshotName, ok bool) {
	_, err := fmt.Sscanf(text, "snapshot-%d-%d", &name.height, &name.seq)
	return name, err == nil && text == name.String()
}

func (s *snapshotFile) damaged(cause any) error {
	if err, _ := cause.(error); disk.IsUnreadable(err) {
		return fmt.Errorf("%s is %w: %w", s.name, reclog.ErrDamaged, err)
	}
	return fmt.Errorf("%s is %w: %v", s.name, reclog.ErrDamaged, cause)
}

// writeSnapshot writes a whole file, and fails unless the runs lead to the batch's root.
func writeSnapshot(w io.Writer, m manifest, appendRun func([]byte, ledger.Runs, uint64) ([]byte, chain.Hash)) error {
	var run []byte
	hashes := make([]chain.Hash, m.runs().Count())
	for i := range hashes {
		run, hashes[i] = appendRun(run[:0], m.runs(), uint64(i))
		if _, err := w.Write(run); err != nil {
			return err
		}
	}
	if err := m.setHashes(hashes); err != nil {
		return err
	}
	_, err := w.Write(m.trailer())
	return err
}

func (m *manifest) trailer() []byte {
	version := uint32(snapshotVersion)
	if m.Changes != nil {
		version = changesVersion
	}
	tail := codec.Encode(m)
	tail = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(tail, uint32(len(tail))), version)
	return binary.BigEndian.AppendUint32(tail, crc32.Checksum(tail, castagnoli))
}

// openSnapshotFile reads and checks the manifest, but not the accounts.
func openSnapshotFile(dir disk.Dir, name snapshotName, chainID chain.Hash) (*snapshotFile, error) {
	file, err := dir.Open(name.String())
	if disk.IsUnreadable(err) {
		return nil, (&snapshotFile{name: name}).damaged(err)
	} else if err != nil {
		return nil, err
	}
	s := &snapshotFile{name: name, file: file}
	if err = s.readManifest(); err == nil && s.ChainID != chainID {
		err = fmt.Errorf("%s belongs to chain %s, not to this genesis file's %s", name, s.ChainID, chainID)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

func (s *snapshotFile) readManifest() error {
	size, err := s.file.Size()
	if disk.IsUnreadable(err) {
		return s.damaged(err)
	} else if err != nil {
		return err
	}
	trailer, err := s.read(size-trailerBytes, trailerBytes)
	if err != nil {
		return err
	}
	length := int(min(binary.BigEndian.Uint32(trailer), maxManifest))
	start := size - trailerBytes - int64(length)
	tail, err := s.read(start, length+8)
	if err != nil {
		return err
	}
	s.checksum = binary.BigEndian.Uint32(trailer[8:])
	if s.checksum != crc32.Checksum(tail, castagnoli) {
		return s.damaged("its manifest fails its checksum")
	}
	if found := binary.BigEndian.Uint32(trailer[4:]); !slices.Contains([]uint32{firstSnapshotVersion, snapshotVersion, changesVersion}, found) {
		return fmt.Errorf("%s: %w", s.name, unknownVersion(int(found), changesVersion))
	}
	if err := codec.Decode(tail[:length], &s.manifest); err != nil {
		return s.damaged(err)
	}
	if err := s.runs().Check(); err != nil {
		return s.damaged(err)
	}
	s.placement, err = s.place()
	if err != nil {
		return s.damaged(err)
	}
	unserved := s.Changes != nil && len(s.Hashes) == 0
	if start != s.bodyBytes || (uint64(len(s.Hashes)) != 32*s.runs().Count() && !unserved) ||
		s.Batch.Ref() != s.Block.Tip || s.name != (snapshotName{s.Block.Height, s.Block.Tip.Seq}) {
		return s.damaged("its manifest does not describe it")
	}
	return nil
}

func (s *snapshotFile) read(offset int64, length int) ([]byte, error) {
	return s.readInto(nil, offset, length)
}

func (s *snapshotFile) readInto(buf []byte, offset int64, length int) ([]byte, error) {
	if offset < 0 {
		return nil, s.damaged("it is too short")
	}
	buf = slices.Grow(buf[:0], length)[:length]
	if _, err := s.file.ReadAt(buf, offset); errors.Is(err, io.EOF) {
		return nil, s.damaged("it is too short")
	} else if disk.IsUnreadable(err) {
		return nil, s.damaged(err)
	} else if err != nil {
		return nil, fmt.Errorf("read %s: %w", s.name, err)
	}
	return buf, nil
}

// readAccounts returns run i of a whole file, which is empty if its ledger ended before that.
func (s *snapshotFile) readAccounts(buf []byte, i uint64) ([]byte, error) {
	runs := s.runs()
	if i >= runs.AccountRuns() {
		return buf[:0], nil
	}
	return s.readInto(buf, runs.Offset(i), runs.Bytes(i))
}
