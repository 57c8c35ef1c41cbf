package node

import (
	"context"
	"math"
	"path/filepath"
	"strings"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/keys"
)

// openArchive leaves the node without a keeper, unless it is set to keep an archive.
func (n *node) openArchive(ctx context.Context) error {
	config := n.home.Config.Archive
	if !config.Keep {
		return nil
	}
	lock, err := n.home.LockArchive()
	if err != nil {
		return err
	}
	n.closers = append(n.closers, lock.Close)
	dir, err := disk.OS(n.home.Path(home.ArchiveDir))
	if err != nil {
		return err
	}
	past, err := archive.Open(ctx, archive.Config{
		Log: n.log, Genesis: n.home.Genesis, Verifier: keys.Verifier{}, Dir: dir, Room: n.archiveRoom,
		RulesOf: n.store.RulesOf, NextProof: n.nextProof,
		Keys: n.anchorKeys, Confirm: n.confirmAnchored,
	})
	if err != nil {
		return err
	}
	n.keeper = &archive.Keeper{Archive: past, Log: n.log}
	for _, url := range config.Sources {
		source := archive.NewRemote(strings.TrimRight(url, "/"), n.chainID)
		n.keeper.Others, n.sources = append(n.keeper.Others, source), append(n.sources, source)
	}
	return nil
}

// placeOldSpans has an archive keep the old spans of orders beside its history, and any other node beside its batches.
func (n *node) placeOldSpans(books disk.Dir) (store.OldSpans, error) {
	if !n.home.Config.Archive.Keep {
		return store.OldSpans{Dir: books}, nil
	}
	dir, err := disk.OS(filepath.Join(n.home.Path(home.ArchiveDir), "orders"))
	return store.OldSpans{Dir: dir, Room: n.archiveRoom}, err
}

// archiveRoom has the archive stop after the node has begun to delete what is archived, and before it refuses payments.
func (n *node) archiveRoom() (int64, error) {
	disk, err := roomAt(n.home.Path(home.ArchiveDir))
	return disk.Free - n.store.NextSnapshotBytes() - disk.Margin()*3/2, err
}

func (n *node) keepArchive(ctx context.Context, own archive.Source) {
	if n.keeper != nil {
		n.keeper.Node = own
		n.tasks.Go(func() error {
			return explain("the archive in "+n.home.Path(home.ArchiveDir)+" failed", n.keeper.Run(ctx))
		})
	}
}

// mayPrune returns the highest batch that the node can do without, as far as its archive goes.
func (n *node) mayPrune() uint64 {
	if n.keeper == nil {
		return math.MaxUint64
	}
	_, newest := n.keeper.Archive.Unbroken()
	return newest
}
