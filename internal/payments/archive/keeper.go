package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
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

	// slowness is the seconds a block that each source last took: 0 if it is untried, and infinite if it gave none.
	slowness map[Source]float64
	resting  map[question]time.Time
	stopped  atomic.Pointer[error]
}

type question struct {
	source Source
	after  chain.Height
}

// Stopped returns why the archive is not growing, if that is for want of room.
func (k *Keeper) Stopped() error {
	if cause := k.stopped.Load(); cause != nil {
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
	repeat(takeEvery, k.Archive.scrubAndRest)
	repeat(takeEvery, k.mend)
	for range mergers {
		repeat(mergeEvery, k.Archive.Merge)
	}
	return tasks.Wait()
}

// take adds a stretch to each gap and to the end. It reports whether more may be waiting.
func (k *Keeper) take(ctx context.Context) (more bool, err error) {
	for len(k.Archive.contents.Load().Runs) > maxRuns && err == nil {
		if _, err = k.Archive.Merge(ctx); err == nil {
			err = wait.For(ctx, mergeEvery)
		}
	}
	var after chain.Height
	for _, span := range k.Archive.Spans() {
		if span.After.Height > after && err == nil {
			var took bool
			took, err = k.fill(ctx, after)
			more = more || took
		}
		after = span.Through.Height
	}
	grew := more
	if err == nil {
		size := k.Archive.Size()
		_, err = k.takeFrom(ctx, k.Node, after)
		grew = grew || k.Archive.Top() > after
		more = more || k.Archive.Size()-size >= outlinePayments || k.Archive.Top()-after >= outlineBlocks
	}
	k.noteRoom(grew, err)
	return more && err == nil, err
}

// fill takes a stretch of a gap from the fastest source that has one, so that one which drips can't hold it up.
func (k *Keeper) fill(ctx context.Context, after chain.Height) (took bool, err error) {
	if k.slowness == nil {
		k.slowness, k.resting = map[Source]float64{}, map[question]time.Time{}
	}
	maps.DeleteFunc(k.resting, func(_ question, until time.Time) bool { return time.Now().After(until) })
	sources := append([]Source{k.Node}, k.Others...)
	slices.SortStableFunc(sources, func(a, b Source) int { return cmp.Compare(k.slowness[a], k.slowness[b]) })
	for _, source := range sources {
		if _, resting := k.resting[question{source, after}]; resting {
			continue
		}
		began, missing := time.Now(), k.Archive.Missing()
		if took, err = k.takeFrom(ctx, source, after); err != nil {
			return false, err
		}
		k.slowness[source] = time.Since(began).Seconds() / float64(missing-k.Archive.Missing())
		if took {
			return true, nil
		}
		k.resting[question{source, after}] = time.Now().Add(restFor)
	}
	return false, nil
}

// takeFrom logs a source's fault, and returns only the archive's own.
func (k *Keeper) takeFrom(ctx context.Context, source Source, after chain.Height) (took bool, err error) {
	err = k.Archive.Take(ctx, source, after)
	if _, theirs := errors.AsType[SourceError](err); !theirs || ctx.Err() != nil {
		return err == nil, err
	}
	if !errors.Is(err, history.ErrUnknown) && !errors.Is(err, history.ErrBusy) {
		k.Log.Warn("the archive took nothing from a source", "source", fmt.Sprint(source), "after_height", after, "cause", err)
	}
	return false, nil
}

// noteRoom ends a stop only when the archive has grown, since a step with nothing to take never looks at the disk.
func (k *Keeper) noteRoom(grew bool, err error) {
	if !errors.Is(err, ErrNoRoom) {
		if grew && k.stopped.Swap(nil) != nil {
			k.Log.Info("the archive has room again")
		}
	} else if k.stopped.Swap(&err) == nil {
		k.Log.Error("the archive has stopped, and deletes nothing; it will go on once space is freed", "cause", err)
	}
}
