package archive

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/payments/archive/places"
)

// Merge joins a few of the index's runs into one, and reports whether any were due. Several calls may run at once.
func (w *Writer) Merge(ctx context.Context) (merged bool, err error) {
	due := w.claimRuns()
	if due == nil {
		return false, nil
	}
	defer w.releaseRuns(due)
	bytes := bytesOf(due)
	if err := w.needRoom(bytes); err != nil {
		return false, err
	}
	w.promised.Add(bytes)
	defer w.promised.Add(-bytes)
	run, err := places.Merge(ctx, w.folder, w.lastRun.Add(1), w.runForm(), due)
	if errors.Is(err, reclog.ErrDamaged) {
		if w.mayMerge(due) {
			w.condemnIndex(err)
		}
		return false, w.remove([]places.Run{run})
	} else if err != nil {
		return false, err // the next Open deletes the unfinished file
	}
	spent := []places.Run{run}
	if err := w.save(func(c *contents) {
		if w.mayMerge(due) {
			c.Runs, spent = replaced(c.Runs, due, run), due
		}
	}); err != nil {
		return false, err
	}
	return true, w.retire(spent)
}

func bytesOf(runs []places.Run) (bytes int64) {
	for _, run := range runs {
		bytes += run.Bytes()
	}
	return bytes
}

// mayMerge is false for runs that a new index will replace, or has replaced.
func (w *Writer) mayMerge(runs []places.Run) bool {
	condemned := w.damage.index.Load()
	return !slices.ContainsFunc(runs, func(r places.Run) bool {
		return !slices.Contains(w.contents.Load().Runs, r) || (condemned != nil && slices.Contains(condemned.Runs, r))
	})
}

// retire deletes runs that the contents no longer name.
func (a *Archive) retire(runs []places.Run) error {
	a.searching.Lock()
	a.searching.Unlock() //nolint:staticcheck // it only waits for the searches in progress
	return a.remove(runs)
}

func (w *Writer) claimRuns() []places.Run {
	w.saving.Lock()
	defer w.saving.Unlock()
	due := places.Due(slices.DeleteFunc(slices.Clone(w.contents.Load().Runs), func(r places.Run) bool { return w.merging[r] || !w.mayMerge([]places.Run{r}) }))
	for _, run := range due {
		w.merging[run] = true
	}
	return due
}

func (w *Writer) releaseRuns(runs []places.Run) {
	w.saving.Lock()
	defer w.saving.Unlock()
	for _, run := range runs {
		delete(w.merging, run)
	}
}

func (a *Archive) remove(runs []places.Run) (err error) {
	for _, run := range runs {
		// A run may be condemned because its file is missing.
		if failure := a.cfg.Dir.Remove(run.Name()); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}
