package store

import (
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A snapshot is a state on disk: a whole file, which is its base, and any files of changes since.
type snapshot struct {
	*snapshotFile
	// files has the base first, and its own last.
	files []*snapshotFile
	// over takes the place of the base in a saved head of changes.
	over *ledger.State
	// path is nil unless the snapshot is served.
	path func(piece uint64) []chain.Hash
}

func newSnapshot(under []*snapshotFile, own *snapshotFile) *snapshot {
	s := &snapshot{snapshotFile: own, files: append(slices.Clone(under), own)}
	var hashes []chain.Hash
	for hash := range slices.Chunk(own.Hashes, len(chain.Hash{})) {
		hashes = append(hashes, chain.Hash(hash))
	}
	if len(hashes) > 0 {
		s.path = s.runs().Paths(hashes)
	}
	return s
}

func (s *snapshot) served() bool { return s.path != nil }

// unsound is for damage that may be in any of the snapshot's files.
func (s *snapshot) unsound(cause any) error {
	if s.Changes == nil || len(s.Changes.Under) == 0 {
		return s.damaged(cause)
	}
	return fmt.Errorf("%s is %w, or one of the files that it rests on is (%v): %v", s.name, reclog.ErrDamaged, s.Changes.Under, cause)
}

func (s *snapshot) readRun(buf []byte, i uint64) ([]byte, error) {
	runs := s.runs()
	if i < runs.AccountRuns() {
		return s.editedRun(buf, i)
	}
	section, _, offset := runs.InSection(i)
	for _, f := range slices.Backward(s.files) {
		if at, held := f.sectionsAt[section]; held {
			return f.readInto(buf, at+offset, runs.Bytes(i))
		}
	}
	return nil, s.unsound("a span of orders or a chunk of lasting records is missing")
}

func (s *snapshot) readBase(buf []byte, i uint64) ([]byte, error) {
	if s.over == nil {
		return s.files[0].readAccounts(buf, i)
	}
	if runs := (ledger.Runs{Total: uint64(s.over.Len()), Size: s.Size}); i < runs.AccountRuns() {
		return s.over.AppendRun(buf[:0], runs, i), nil
	}
	return buf[:0], nil
}

// editedRun reads a run of accounts from the base, and makes its edits since it was last restated.
func (s *snapshot) editedRun(buf []byte, i uint64) ([]byte, error) {
	first := len(s.files) - 1
	for first > 0 && !s.files[first].restates(i) {
		first--
	}
	run, unread := s.readBase(buf, i)
	var edits []byte
	for _, f := range s.files[first:] {
		if f.editBytes(i) == 0 {
			continue
		}
		var err error
		if edits, err = f.readInto(edits, f.editsAt[i], f.editBytes(i)); err != nil {
			return nil, err
		}
		if unread != nil && !ledger.EditsStandAlone(edits) {
			continue
		}
		unread = nil
		if run, err = ledger.ApplyEdits(run, edits); err != nil {
			return nil, s.unsound(err)
		}
	}
	if unread == nil && len(run) != s.runs().Bytes(i) {
		return nil, s.unsound("a run of accounts has the wrong length")
	}
	return run, unread
}

// load returns the state, once it has matched the batch's ledger root.
func (s *snapshot) load(rules chain.LedgerRules) (*ledger.State, error) {
	loader := &ledger.Loader{}
	if err := loader.ReadRuns(s.runs(), s.readRun); err != nil {
		return nil, err
	}
	state, err := loader.Load(rules, s.Block.Tip)
	if err != nil {
		return nil, s.unsound(err)
	}
	if state.Root() != s.Batch.LedgerRoot {
		return nil, s.unsound("its contents don't match its ledger root")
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
	piece := newPiece(s.Block.Height, s.Batch, s.runs(), index, run, s.path(index))
	if _, err := piece.verify(s.Block, s.Size, s.Lasting, nil); err != nil {
		return nil, s.unsound(err)
	}
	return piece, nil
}
