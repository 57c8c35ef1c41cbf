package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/payments/archive/places"
	"harbor.example/kestrel/internal/payments/history"
)

const (
	scrubEvery = 24 * time.Hour
	// A scrub works for scrubTurn, and then rests scrubRest times as long, which leaves the disk to clients.
	scrubTurn = 10 * time.Millisecond
	scrubRest = 9
	// scrubPages of the index are read at once.
	scrubPages = 64
	// Damage is noted by sections of this many blocks, so that a lost file costs little memory.
	sectionBlocks = 64
)

// damage is what is known to need mending. It is not saved, since a scrub follows each start.
type damage struct {
	mu sync.Mutex
	// sections are named by the height before their first block.
	sections map[chain.Height]bool
	// index is the contents as they were when one of their runs was found damaged.
	index atomic.Pointer[contents]
	// suspected ends a scrub's rest.
	suspected chan struct{}
}

// Damaged reports whether the archive has found damage that is not yet mended.
func (a *Archive) Damaged() bool {
	return len(a.damagedSections()) > 0 || a.damage.index.Load() != nil
}

// Suspect brings the next scrub forward, after a read has failed.
func (a *Archive) Suspect() {
	select {
	case a.damage.suspected <- struct{}{}:
	default:
	}
}

func (a *Archive) damagedSections() []chain.Height {
	a.damage.mu.Lock()
	defer a.damage.mu.Unlock()
	return slices.Sorted(maps.Keys(a.damage.sections))
}

func (a *Archive) noteDamage(height chain.Height, cause error) {
	a.damage.mu.Lock()
	defer a.damage.mu.Unlock()
	if len(a.damage.sections) == 0 {
		a.cfg.Log.Error("the archive is damaged, and will fetch that part again", "height", height, "cause", cause)
	}
	a.damage.sections[(height-1)/sectionBlocks*sectionBlocks] = true
}

// holds returns the span that has a block.
func (a *Archive) holds(height chain.Height) (Span, bool) {
	span, ok := a.spanAt(height)
	return span, ok && height > span.After.Height
}

// checkBlock reads all of a block's rows, and returns its batches.
func (a *Archive) checkBlock(height chain.Height) ([]batchRow, error) {
	_, batches, err := a.readBlock(height)
	for i := 0; err == nil && i < len(batches); i++ {
		err = a.checkBody(&batches[i])
	}
	return batches, err
}

// scrub reads the whole archive, and notes what is damaged. It calls pause often, and ends with pause's error.
func (w *Writer) scrub(pause func() error) error {
	for _, run := range w.contents.Load().Runs {
		for page := uint64(0); page < run.Pages(); page += scrubPages {
			w.scrubRun(run, page)
			if err := pause(); err != nil {
				return err
			}
		}
	}
	// It starts anywhere, so that a node that often restarts leaves no part unread for good.
	top := w.Top()
	start := rand.N(top + 1)
	for i := range top {
		height := (start+i)%top + 1
		if _, held := w.holds(height); held {
			w.scrubBlock(height)
			if err := pause(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *Writer) scrubRun(run places.Run, page uint64) {
	w.searching.RLock()
	defer w.searching.RUnlock()
	if slices.Contains(w.contents.Load().Runs, run) {
		if err := run.Check(w.folder, page, scrubPages); err != nil {
			w.condemnIndex(err)
		}
	}
}

func (w *Writer) scrubBlock(height chain.Height) {
	batches, err := w.checkBlock(height)
	if err != nil {
		w.noteDamage(height, err)
		return
	}
	// Checksums pass on a run that another process wrote under the same name.
	for i := range batches {
		if header := &batches[i].Header; header.Count > 0 {
			if _, err := w.batchByID(header.ID()); errors.Is(err, history.ErrUnknown) {
				w.condemnIndex(fmt.Errorf("it lacks batch %d", header.Seq))
			}
		}
	}
}

// scrubAndRest returns when the next scrub is due.
func (w *Writer) scrubAndRest(ctx context.Context) (again bool, err error) {
	began := time.Now()
	err = w.scrub(func() error {
		if worked := time.Since(began); worked >= scrubTurn {
			_ = wait.For(ctx, scrubRest*min(worked, time.Second)) // a longer turn was a pause of the process
			began = time.Now()
		}
		return ctx.Err()
	})
	select {
	case <-ctx.Done():
	case <-w.damage.suspected:
	case <-time.After(scrubEvery):
	}
	return false, err
}
