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
)

// A snapshot file is every account, the records of the table of orders, and a trailer. The ledger root checks the first two.
//
//	accounts (48 each) | records (16 each) | manifest (CBOR) | its length (4) | version (4) | CRC-32C of the last three (4)
const (
	snapshotVersion = 5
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
	// Hashes are the pieces' subtree roots, end to end.
	Hashes []byte `json:"hashes"`
}

func (m *manifest) runs() ledger.Runs {
	return ledger.Runs{Total: m.Total, Size: m.Size, Orders: m.Orders, Amendments: m.Amendments}
}

// A snapshot is an open snapshot file.
type snapshot struct {
	manifest
	name snapshotName
	file disk.File
	path func(piece uint64) []chain.Hash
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

func (s *snapshot) damaged(cause any) error {
	return fmt.Errorf("%s is %w: %v", s.name, reclog.ErrDamaged, cause)
}

// writeSnapshot fails unless the runs lead to the batch's root. Finalize hashes nothing, so this is where the final state is checked.
func writeSnapshot(w io.Writer, m manifest, appendRun func([]byte, ledger.Runs, uint64) ([]byte, chain.Hash)) error {
	var run []byte
	var hashes []chain.Hash
	for i := range m.runs().Count() {
		var hash chain.Hash
		run, hash = appendRun(run[:0], m.runs(), i)
		hashes, m.Hashes = append(hashes, hash), append(m.Hashes, hash[:]...)
		if _, err := w.Write(run); err != nil {
			return err
		}
	}
	if err := sameRoot(m.runs().Root(hashes), m.Batch); err != nil {
		return err
	}
	tail := codec.Encode(m)
	tail = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(tail, uint32(len(tail))), snapshotVersion)
	_, err := w.Write(binary.BigEndian.AppendUint32(tail, crc32.Checksum(tail, castagnoli)))
	return err
}

// openSnapshot reads and checks the manifest, but not the accounts.
func openSnapshot(dir disk.Dir, name snapshotName, chainID chain.Hash) (*snapshot, error) {
	file, err := dir.Open(name.String())
	if err != nil {
		return nil, err
	}
	s := &snapshot{name: name, file: file}
	if err = s.readManifest(); err == nil && s.ChainID != chainID {
		err = fmt.Errorf("%s belongs to chain %s, not to this genesis file's %s", name, s.ChainID, chainID)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

func (s *snapshot) readManifest() error {
	size, err := s.file.Size()
	if err != nil {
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
	if binary.BigEndian.Uint32(trailer[8:]) != crc32.Checksum(tail, castagnoli) {
		return s.damaged("its manifest fails its checksum")
	}
	if found := binary.BigEndian.Uint32(trailer[4:]); found != snapshotVersion && found != firstSnapshotVersion {
		return fmt.Errorf("%s: %w", s.name, unknownVersion(int(found), snapshotVersion))
	}
	if err := codec.Decode(tail[:length], &s.manifest); err != nil {
		return s.damaged(err)
	}
	if s.runs().Check() != nil || start != s.runs().Offset(s.runs().Count()) || uint64(len(s.Hashes)) != 32*s.runs().Count() ||
		s.Batch.Ref() != s.Block.Tip || s.name != (snapshotName{s.Block.Height, s.Block.Tip.Seq}) {
		return s.damaged("its manifest does not describe it")
	}
	var hashes []chain.Hash
	for hash := range slices.Chunk(s.Hashes, 32) {
		hashes = append(hashes, chain.Hash(hash))
	}
	s.path = s.runs().Paths(hashes)
	return nil
}

func (s *snapshot) read(offset int64, length int) ([]byte, error) {
	return s.readInto(nil, offset, length)
}

func (s *snapshot) readInto(buf []byte, offset int64, length int) ([]byte, error) {
	if offset < 0 {
		return nil, s.damaged("it is too short")
	}
	buf = slices.Grow(buf[:0], length)[:length]
	if _, err := s.file.ReadAt(buf, offset); errors.Is(err, io.EOF) {
		return nil, s.damaged("it is too short")
	} else if err != nil {
		return nil, fmt.Errorf("read %s: %w", s.name, err)
	}
	return buf, nil
}

func (s *snapshot) readRun(buf []byte, i uint64) ([]byte, error) {
	return s.readInto(buf, s.runs().Offset(i), s.runs().Bytes(i))
}

// load returns the state, once it has matched the batch's ledger root.
func (s *snapshot) load(rules chain.LedgerRules) (*ledger.State, error) {
	loader := &ledger.Loader{}
	if err := loader.ReadRuns(s.runs(), s.readRun); err != nil {
		return nil, err
	}
	state, err := loader.Load(rules, s.Block.Tip)
	if err != nil {
		return nil, s.damaged(err)
	}
	if state.Root() != s.Batch.LedgerRoot {
		return nil, s.damaged("its contents don't match its ledger root")
	}
	return state, nil
}

// piece checks what it reads, so that damage shows here and not at a peer.
func (s *snapshot) piece(index uint64) (*SnapshotPiece, error) {
	if index >= s.runs().Count() {
		return nil, fmt.Errorf("piece %d of %s: %w", index, s.name, ErrNotFound)
	}
	run, err := s.readRun(nil, index)
	if err != nil {
		return nil, err
	}
	piece := &SnapshotPiece{
		Height: s.Block.Height, Index: index, Batch: s.Batch, Total: s.Total, Orders: s.Orders, Amendments: s.Amendments, Accounts: run, Path: s.path(index),
	}
	if _, err := piece.verify(s.Block, s.Size); err != nil {
		return nil, s.damaged(err)
	}
	return piece, nil
}
