package archive

import (
	"context"
	"errors"
	"slices"

	"harbor.example/kestrel/internal/payments/archive/places"
)

// Merge joins a few of the index's runs into one, and reports whether any were due. Several calls may run at once.
func (a *Archive) Merge(ctx context.Context) (merged bool, err error) {
	due := a.claimRuns()
	if due == nil {
		return false, nil
	}
	defer a.releaseRuns(due)
	var bytes int64
	for _, run := range due {
		bytes += run.Bytes()
	}
	if err := a.needRoom(bytes); err != nil {
		return false, err
	}
	a.promised.Add(bytes)
	defer a.promised.Add(-bytes)
	run, err := places.Merge(ctx, a.folder, a.lastRun.Add(1), due)
	if err != nil {
		return false, err // the next Open deletes the unfinished file
	}
	if err := a.save(func(c *contents) { c.Runs = replaced(c.Runs, due, run) }); err != nil {
		return false, err
	}
	// Searches that begin after this see the new contents.
	a.searching.Lock()
	a.searching.Unlock() //nolint:staticcheck // it only waits for the searches in progress
	return true, a.remove(due)
}

func (a *Archive) claimRuns() []places.Run {
	a.saving.Lock()
	defer a.saving.Unlock()
	due := places.Due(slices.DeleteFunc(slices.Clone(a.contents.Load().Runs), func(r places.Run) bool { return a.merging[r] }))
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
		err = errors.Join(err, a.cfg.Dir.Remove(run.Name()))
	}
	return err
}
