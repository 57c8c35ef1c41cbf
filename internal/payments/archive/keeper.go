package archive

import (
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
	// restFor is how long a source that failed is left alone.
	restFor = 30 * time.Second
	// mergers lets small runs be merged while large ones are, which can take hours.
	mergers    = 3
	mergeEvery = 250 * time.Millisecond
	// maxRuns holds up the taking if the mergers fall behind, since every search reads every run.
	maxRuns = 96
)

// A Keeper has an archive follow its node, and fill its gaps from others.
type Keeper struct {
	Archive *Archive
	Node    Source
	// Others are asked in order. Each is logged by its String.
	Others []Source
	Log    *slog.Logger

	resting map[Source]time.Time
	stopped atomic.Pointer[error]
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
	k.resting = map[Source]time.Time{}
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
			took, err = k.fill(ctx, after, append([]Source{k.Node}, k.Others...))
			more = more || took
		}
		after = span.Through.Height
	}
	if err == nil {
		size := k.Archive.Size()
		_, err = k.fill(ctx, after, []Source{k.Node})
		more = more || k.Archive.Size()-size >= outlinePayments || k.Archive.Top()-after >= outlineBlocks
	}
	k.noteRoom(err)
	return more && err == nil, err
}

func (k *Keeper) fill(ctx context.Context, after chain.Height, sources []Source) (took bool, err error) {
	for _, source := range sources {
		if time.Now().Before(k.resting[source]) {
			continue
		}
		err := k.Archive.Take(ctx, source, after)
		if _, theirs := errors.AsType[SourceError](err); !theirs || ctx.Err() != nil {
			return err == nil, err
		}
		lacks := errors.Is(err, history.ErrUnknown) || errors.Is(err, history.ErrBusy)
		if !lacks {
			k.Log.Warn("the archive took nothing from a source", "source", fmt.Sprint(source), "after_height", after, "cause", err)
		}
		if source != k.Node && !lacks {
			k.resting[source] = time.Now().Add(restFor)
		}
	}
	return false, nil
}

func (k *Keeper) noteRoom(err error) {
	if !errors.Is(err, ErrNoRoom) {
		if k.stopped.Swap(nil) != nil && err == nil {
			k.Log.Info("the archive has room again")
		}
	} else if k.stopped.Swap(&err) == nil {
		k.Log.Error("the archive has stopped, and deletes nothing; it will go on once space is freed", "cause", err)
	}
}
