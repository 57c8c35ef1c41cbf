package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/base/rowfile"
)

// In this version a row's checksum did not cover which file it was in.
const unlabelledVersion = 1

// convertTables labels the tables of version 1, and does so again after a crash. The index is left to reindex.
func (a *Archive) convertTables(ctx context.Context, names []string) error {
	if a.contents.Load().Version == unlabelledVersion {
		a.cfg.Log.Warn("the archive is of an older format, so the node checks and rewrites it before it starts", "payments", a.Size())
		// A label would make misplaced rows look right for good.
		for _, span := range a.Spans() {
			if err := a.checkHashes(ctx, span); err != nil {
				return fmt.Errorf("%w; nothing was changed, so restore the file, or move the archive away to have it filled in again", err)
			}
		}
		if err := a.takeOwner(true); err != nil {
			return err
		}
	}
	if !a.contents.Load().Converting {
		return nil
	}
	for _, table := range a.tables() {
		for _, name := range names {
			if !strings.HasPrefix(name, table.Name+"-") || strings.HasSuffix(name, disk.TempSuffix) {
				continue
			}
			if err := errors.Join(rowfile.Relabel(a.folder, name, table.RowBytes), ctx.Err()); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkHashes walks a span back from its last block, which the contents name.
func (a *Archive) checkHashes(ctx context.Context, span Span) error {
	hash := span.Through.Hash()
	for height := span.Through.Height; height > span.After.Height && ctx.Err() == nil; height-- {
		block, batches, err := a.readBlock(height)
		if err != nil {
			return err
		}
		if block.Header.Hash() != hash {
			return misplaced(&a.blocks, uint64(height))
		}
		hash = block.Header.Parent
		tip := block.Header.Tip
		for _, batch := range slices.Backward(batches) {
			if batch.Header.Ref() != tip {
				return misplaced(&a.batches, tip.Seq)
			}
			if err := a.checkBody(&batch); err != nil {
				return err
			}
			tip = batch.Header.ParentRef()
		}
	}
	return ctx.Err()
}

func (a *Archive) checkBody(row *batchRow) error {
	batch, err := a.readBatch(row)
	if err != nil {
		return err
	}
	if sha256.Sum256(batch.Body) != row.Header.BodyHash {
		return misplaced(&a.payments, row.Payments)
	}
	if len(batch.Attached) > 0 && batch.VerifyContent() != nil {
		return misplaced(&a.tops, row.Tops)
	}
	tops, err := readRows[chain.Hash](&a.tops, row.Tops, topsOf(row.Header.Count))
	if err == nil && len(tops) > 0 && chain.NewMerkleTree(tops).Root() != row.Header.ReceiptsRoot {
		return misplaced(&a.tops, row.Tops)
	}
	return err
}

func misplaced(table *rowfile.Table, at uint64) error {
	return fmt.Errorf("%s is %w: it holds rows that belong elsewhere", table.FileOf(at), reclog.ErrDamaged)
}
