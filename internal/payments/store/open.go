package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"slices"
	"strings"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	defaultSegmentBytes  = 64 << 20
	defaultPinBytes      = 4 << 30
	defaultPieceAccounts = 1 << 14 // 768 KiB
	defaultShareFrom     = 1 << 23 // 600 MB
	defaultCopyAtOnce    = 512 << 20
)

// Open starts both states at the newest sound snapshot. If there is none it
// starts them at genesis, from the accounts file that accounts opens. A saved head that is further on becomes the head state.
func Open(dir disk.Dir, g *chain.Genesis, accounts func() (io.ReadCloser, error), options ...Options) (*Store, error) {
	b := &Store{chainID: g.ChainID(), rules: rules{first: g.LedgerRules()}}
	b.opening = opening{genesis: g, open: accounts}
	b.damage = make(chan chain.Hash, 1)
	b.changes.byBatch = map[chain.BatchRef]*ledger.Change{}
	b.snapshots = &snapshotStore{dir: dir, chainID: b.chainID}
	b.copies = &snapshotStore{dir: copyDir{dir}, chainID: b.chainID}
	if len(options) > 0 {
		b.options = options[0]
	}
	b.opening.progress = b.options.OpeningProgress
	b.options.SegmentBytes = cmp.Or(b.options.SegmentBytes, defaultSegmentBytes)
	b.options.PinBytes = cmp.Or(b.options.PinBytes, defaultPinBytes)
	b.options.CopyAtOnceFrom = cmp.Or(b.options.CopyAtOnceFrom, defaultCopyAtOnce)
	b.partial.dir = dir
	b.oldSpans.OldSpans, b.oldSpans.fileBytes = b.options.OldSpans, b.options.SegmentBytes/spanFilesPerSegment
	b.spares = newSpares()
	b.loanAllowance = loanAllowance
	b.options.PieceAccounts = cmp.Or(b.options.PieceAccounts, defaultPieceAccounts)
	b.options.ShareFrom = cmp.Or(b.options.ShareFrom, defaultShareFrom)
	if err := (ledger.Runs{Total: 1, Size: uint64(b.options.PieceAccounts)}).Check(); err != nil {
		return nil, err
	}
	names, err := dir.List()
	if err != nil {
		return nil, err
	}
	b.batches, err = openBatches(dir, b.chainID, names, b.options.SegmentBytes)
	if err != nil {
		return nil, err
	}
	b.repairs = slices.Clone(b.batches.passedOver)
	if err := b.load(names, g); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

// load deletes nothing until it has a state, so a failure leaves the folder as it was.
func (b *Store) load(names []string, g *chain.Genesis) error {
	var unwanted []string
	var heads []snapshotName // newest first
	for _, text := range slices.Backward(names) {
		if name, ok := parseHeadName(text); ok {
			heads = append(heads, name)
		} else if name, ok := parsePartialName(text); ok && b.PartialSnapshot() == 0 {
			_ = b.partial.become(name) // there is no other to delete
		} else if strings.HasSuffix(text, disk.TempSuffix) && (strings.HasPrefix(strings.TrimPrefix(text, copyPrefix), "snapshot-") || strings.HasPrefix(text, "head-")) {
			unwanted = append(unwanted, text)
		}
	}
	borrowed := slices.Contains(names, borrowedMark)
	if err := b.loadFinal(names, borrowed, g); err != nil {
		return err
	}
	if len(heads) > 0 && heads[0].seq > b.base.Tip.Seq {
		switch err := b.loadHead(heads[0]); {
		case err == nil:
			heads = heads[1:]
		case errors.Is(err, reclog.ErrDamaged):
			b.repairs = append(b.repairs, err)
		case !errors.Is(err, errHeadPassedBy):
			return err
		}
	}
	for _, name := range heads {
		unwanted = append(unwanted, name.String())
	}
	var undeleted error
	if b.base.Height > 0 {
		undeleted = b.snapshots.keepServed(keptSnapshots + maxPinned)
		if borrowed {
			unwanted = append(unwanted, borrowedMark)
		}
	}
	for _, name := range unwanted {
		if err := b.snapshots.dir.Remove(name); !errors.Is(err, fs.ErrNotExist) { // a repair may have reused it
			undeleted = errors.Join(undeleted, err)
		}
	}
	if isDamage(undeleted) {
		b.repairs = append(b.repairs, undeleted)
	} else if undeleted != nil {
		return undeleted
	}
	return b.loadSettled(names)
}

// loadFinal starts from a snapshot, from its copy, or else from genesis. Then their files stay until a sound one replaces them.
func (b *Store) loadFinal(names []string, borrowed bool, g *chain.Genesis) error {
	newest, damage, err := b.snapshots.takeAll(names, "")
	if err != nil {
		return err
	}
	newestCopy, damagedCopies, err := b.copies.takeAll(names, copyPrefix)
	if err != nil {
		return err
	}
	b.repairs = slices.Concat(b.repairs, damage, damagedCopies)
	// An older start will do only if the stored batches reach the newest snapshot from it.
	reaches := func(from chain.BatchRef) bool { return b.batches.leadsOn(from, max(newest, newestCopy)) }
	if err := b.loadNewestSound(reaches); err != nil {
		return err
	}
	genesis := g.Batch()
	if b.final.Load() == nil {
		lost := !reaches(genesis.Ref())
		if !lost && !borrowed && len(b.batches.byID) > 0 && !b.batches.leadsOn(genesis.Ref(), 1) {
			b.repairs = append(b.repairs, errors.New("a snapshot or the first batches are missing, so this node fetches them from its peers"))
		}
		if err := b.loadGenesis(g, borrowed || lost || newest > 0 || (len(b.repairs) > 0 && b.batches.log.NamesChain())); err != nil {
			return errors.Join(append(b.repairs, err)...)
		}
		if lost || (b.Bare() && newest > 0) {
			b.unread = max(newest, newestCopy)
			b.repairs = append(b.repairs, errStateLost)
			b.noteUnmended(errStateLost) // the files may be the last, and may yet be read
			if err := disk.Replace(b.snapshots.dir, borrowedMark, disk.Bytes(nil)); err != nil {
				return err
			}
		}
	} else if b.batches.leadsOn(genesis.Ref(), 1) || b.finalBlock.Tip.Seq == 0 {
		b.batches.put(storedBatch{header: genesis})
	}
	b.base = b.finalBlock
	return nil
}

// MayReplaceFiles reports whether the state after a batch can take the place of the snapshots. If the
// start could not load those, they may be sound and the last, so the stored batches must lead as far as they did.
func (b *Store) MayReplaceFiles(tip chain.BatchRef) bool {
	return tip.Seq >= b.unread || !b.Damaged() || b.batches.leadsOn(tip, b.unread)
}

var errStateLost = errors.New("no snapshot is sound, and the stored batches can't rebuild one, so this node needs a snapshot from its peers")

// loadNewestSound turns to the copies once a served snapshot has failed, since those before it probably share the damage.
func (b *Store) loadNewestSound(reaches func(chain.BatchRef) bool) error {
	loadCopy := sync.OnceValue(func() error { return b.loadCopy(reaches) })
	for _, file := range slices.Backward(b.snapshots.files) {
		err := b.loadSnapshot(file, reaches)
		if err == nil {
			continue
		}
		if !errors.Is(err, reclog.ErrDamaged) {
			return err
		}
		b.repairs = append(b.repairs, err)
		if len(file.Hashes) == 0 {
			continue
		}
		if err := loadCopy(); err != nil || b.final.Load() != nil {
			return err
		}
	}
	if b.final.Load() != nil {
		return nil
	}
	return loadCopy()
}

// loadSnapshot keeps a file's snapshot if it is of any use, and starts from the first such. Most files only serve later ones to rest on.
func (b *Store) loadSnapshot(file *snapshotFile, reaches func(chain.BatchRef) bool) error {
	newest := file == b.snapshots.files[len(b.snapshots.files)-1]
	s, err := b.snapshots.snapshotOf(file)
	if err != nil && newest {
		return err
	}
	if s == nil || (!s.served() && !newest) || !reaches(s.Block.Tip) {
		return nil
	}
	if b.final.Load() == nil {
		state, err := b.loadAtStart(s)
		if err != nil {
			return err
		}
		b.install(s.Block, s.Batch, state)
	}
	b.batches.put(storedBatch{header: s.Batch})
	b.snapshots.kept = slices.Insert(b.snapshots.kept, 0, &keptSnapshot{snapshot: s})
	return nil
}

func (b *Store) loadAtStart(s *snapshot) (*ledger.State, error) {
	state, err := s.load(b.rules.first)
	if err != nil && s.Total >= defaultShareFrom {
		runtime.GC() // or the next try might not fit in memory
	}
	return state, err
}

// loadGenesis takes hadState if the node has had a snapshot or a loan, and so need not have the first batches or the accounts file.
func (b *Store) loadGenesis(g *chain.Genesis, hadState bool) error {
	genesis := g.Batch()
	if !hadState && len(b.batches.byID) > 0 && len(b.batches.passedOver) == 0 && !b.batches.leadsOn(genesis.Ref(), 1) {
		return errors.New("the stored batches start at neither a snapshot nor this genesis. If the genesis file was edited, " +
			"put the original back. Otherwise a snapshot is missing or the data is another chain's; empty the data folder to sync from peers")
	}
	file, err := b.opening.open()
	bare := b.options.DeferOpening && (errors.Is(err, ErrNoOpening) || (hadState && errors.Is(err, fs.ErrNotExist)))
	if err != nil && !bare {
		return fmt.Errorf("open the accounts file: %w", err)
	}
	b.opening.file = file
	if bare || (b.options.DeferOpening && !b.batches.leadsOn(genesis.Ref(), 1)) {
		b.deferOpening()
		return nil
	}
	state, err := b.readOpening(&ledger.Loader{})
	if err != nil {
		return err
	}
	b.install(g.Header(), genesis, state)
	return nil
}
