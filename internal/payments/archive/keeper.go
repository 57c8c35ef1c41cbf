package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/payments/history"
)

const (
	// takeEvery spares the disk some syncs. The node itself answers for the newest blocks meanwhile.
	takeEvery = 2 * time.Second
	// restFor is how long a source that gave nothing is not asked the same again.
	restFor = 30 * time.Second
	// mergers lets small runs be merged while large ones are, which can take hours.
	mergers    = 3
	mergeEvery = 250 * time.Millisecond
	// maxRuns holds up the taking if the mergers fall behind, since every search reads every run.
	maxRuns = 96
)

// A Keeper has an archive follow its node, and fill its gaps and mend its damage from others.
type Keeper struct {
	Archive *Archive
	Node    Source
	// Others are asked only about gaps and damage. Each is logged by its String.
	Others []Source
	Log    *slog.Logger

	records map[Source]*sourceRecord
	resting map[question]time.Time
	// stopped is why new blocks find no room, and gapsStopped why old ones don't.
	stopped, gapsStopped atomic.Pointer[error]
}

// Stopped returns why the archive is not growing, if that is for want of room.
func (k *Keeper) Stopped() error {
	if cause := cmp.Or(k.stopped.Load(), k.gapsStopped.Load()); cause != nil {
		return *cause
	}
	return nil
}

// Run returns nil when ctx ends, and an error if the archive's files fail.
func (k *Keeper) Run(ctx context.Context) error {
	tasks, running := errgroup.WithContext(ctx)
	repeat := func(pause time.Duration, step func(context.Context) (bool, error)) {
		tasks.Go(func() error {
			for running.Err() == nil {
				if moved, err := step(running); err != nil && !errors.Is(err, ErrNoRoom) && running.Err() == nil {
					return err
				} else if !moved {
					_ = wait.For(running, pause)
				}
			}
			return nil
		})
	}
	repeat(takeEvery, k.take)
	repeat(takeEvery, k.fill)
	repeat(takeEvery, k.Archive.Writer.scrubAndRest)
	repeat(takeEvery, k.mend)
	for range mergers {
		repeat(mergeEvery, k.Archive.Writer.Merge)
	}
	return tasks.Wait()
}

// take adds a stretch at the end. It reports whether more may be waiting.
func (k *Keeper) take(ctx context.Context) (more bool, err error) {
	after, size := k.Archive.Top(), k.Archive.Size()
	if err = k.awaitMerges(ctx); err == nil {
		err = k.takeFrom(ctx, k.Node, after, usualTerms)
	}
	if _, theirs := errors.AsType[SourceError](err); theirs {
		err = nil
	}
	// Only growth ends a stop, since a step with nothing to take never looks at the disk.
	if grew := k.Archive.Top() > after; grew || err != nil {
		k.noteRoom(&k.stopped, err)
	}
	return err == nil && (k.Archive.Size()-size >= outlinePayments || k.Archive.Top()-after >= outlineBlocks), err
}

func (k *Keeper) awaitMerges(ctx context.Context) (err error) {
	for len(k.Archive.contents.Load().Runs) > maxRuns && err == nil {
		if _, err = k.Archive.Writer.Merge(ctx); err == nil {
			err = wait.For(ctx, mergeEvery)
		}
	}
	return err
}

// takeFrom logs a source's fault.
func (k *Keeper) takeFrom(ctx context.Context, source Source, after chain.Height, allowed terms) error {
	err := k.Archive.Writer.takeOn(ctx, source, after, allowed)
	if isAtFault(err) && ctx.Err() == nil {
		k.Log.Warn("the archive took nothing from a source", "source", fmt.Sprint(source), "after_height", after, "cause", err)
	}
	return err
}

// isAtFault reports that a source failed, and did not just lack the blocks.
func isAtFault(err error) bool {
	_, theirs := errors.AsType[SourceError](err)
	return theirs && !errors.Is(err, history.ErrUnknown) && !errors.Is(err, history.ErrBusy)
}

func (k *Keeper) noteRoom(stopped *atomic.Pointer[error], err error) {
	if !errors.Is(err, ErrNoRoom) {
		if stopped.Swap(nil) != nil {
			k.Log.Info("the archive has room again")
		}
	} else if stopped.Swap(&err) == nil {
		k.Log.Error("the archive has stopped, and deletes nothing; it will go on once space is freed", "cause", err)
	}
}
