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
func (a *Archive) Merge(ctx context.Context) (merged bool, err error) {
	due := a.claimRuns()
	if due == nil {
		return false, nil
	}
	defer a.releaseRuns(due)
	bytes := bytesOf(due)
	if err := a.needRoom(bytes); err != nil {
		return false, err
	}
	a.promised.Add(bytes)
	defer a.promised.Add(-bytes)
	run, err := places.Merge(ctx, a.folder, a.lastRun.Add(1), a.runForm(), due)
	if errors.Is(err, reclog.ErrDamaged) {
		if a.mayMerge(due) {
			a.condemnIndex(err)
		}
		return false, a.remove([]places.Run{run})
	} else if err != nil {
		return false, err // the next Open deletes the unfinished file
	}
	spent := []places.Run{run}
	if err := a.save(func(c *contents) {
		if a.mayMerge(due) {
			c.Runs, spent = replaced(c.Runs, due, run), due
		}
	}); err != nil {
		return false, err
	}
	return true, a.retire(spent)
}

func bytesOf(runs []places.Run) (bytes int64) {
	for _, run := range runs {
		bytes += run.Bytes()
	}
	return bytes
}

// mayMerge is false for runs that a new index will replace, or has replaced.
func (a *Archive) mayMerge(runs []places.Run) bool {
	condemned := a.damage.index.Load()
	return !slices.ContainsFunc(runs, func(r places.Run) bool {
		return !slices.Contains(a.contents.Load().Runs, r) || (condemned != nil && slices.Contains(condemned.Runs, r))
	})
}

// retire deletes runs that the contents no longer name.
func (a *Archive) retire(runs []places.Run) error {
	a.searching.Lock()
	a.searching.Unlock() //nolint:staticcheck // it only waits for the searches in progress
	return a.remove(runs)
}

func (a *Archive) claimRuns() []places.Run {
	a.saving.Lock()
	defer a.saving.Unlock()
	due := places.Due(slices.DeleteFunc(slices.Clone(a.contents.Load().Runs), func(r places.Run) bool { return a.merging[r] || !a.mayMerge([]places.Run{r}) }))
	for _, run := range due {
		a.merging[run] = true
	}
	return due
}

func (a *Archive) releaseRuns(runs []places.Run) {
	a.saving.Lock()
	defer a.saving.Unlock()
	for _, run := range runs {
		delete(a.merging, run)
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
