package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// mostSlack is how many times the usual time a source can get for a stretch's bodies.
	mostSlack = 64
	// Past maxSpans, a source may split a gap only once in splitEvery, so that none can do so without end.
	maxSpans   = 32
	splitEvery = time.Hour
)

// A sourceRecord is how a source has served the filling of gaps.
type sourceRecord struct {
	// slowness is the seconds a block that it last took, or 0 if it is untried.
	slowness float64
	failed   bool
	// slack doubles at each failure, since a stretch is taken whole and a slow link must get through one.
	slack time.Duration
	split time.Time
}

type question struct {
	source     Source
	after      chain.Height
	lastResort bool
}

// fill adds a stretch to each gap, and reports whether it added any. A source that
// has failed is asked only when no other gives anything, so that it can't hold them up.
func (k *Keeper) fill(ctx context.Context) (took bool, err error) {
	sources := append([]Source{k.Node}, k.Others...)
	if k.records == nil {
		k.records, k.resting = map[Source]*sourceRecord{}, map[question]time.Time{}
		for _, source := range sources {
			k.records[source] = &sourceRecord{slack: 1}
		}
	}
	maps.DeleteFunc(k.resting, func(_ question, until time.Time) bool { return time.Now().After(until) })
	slices.SortStableFunc(sources, func(a, b Source) int { return cmp.Compare(k.records[a].slowness, k.records[b].slowness) })
	for _, turn := range []struct{ failed, lastResort bool }{{}, {failed: true}, {lastResort: true}} {
		if turn.lastResort && slices.ContainsFunc(k.Others, func(other Source) bool { return k.records[other].failed }) {
			break // that one may have the entries which another leaves out
		}
		for _, after := range k.Archive.gaps() {
			for _, source := range sources {
				q := question{source, after, turn.lastResort}
				if _, resting := k.resting[q]; resting || k.records[source].failed != turn.failed || (turn.lastResort && source == k.Node) { // anyone may be among its peers
					continue
				}
				gave, err := k.fillFrom(ctx, q)
				if err != nil {
					k.noteRoom(&k.gapsStopped, err)
					return false, err
				} else if gave {
					took = true
					break
				}
			}
		}
		if took {
			break
		}
	}
	k.noteRoom(&k.gapsStopped, nil)
	return took, nil
}

// fillFrom returns only the archive's own errors.
func (k *Keeper) fillFrom(ctx context.Context, q question) (gave bool, err error) {
	source, after := q.source, q.after
	if err := k.awaitMerges(ctx); err != nil {
		return false, err
	}
	record, began, missing := k.records[source], time.Now(), k.Archive.Missing()
	err = k.takeFrom(ctx, source, after, terms{record.slack, len(k.Archive.Spans()) < maxSpans || time.Since(record.split) >= splitEvery, q.lastResort})
	if _, joined := k.Archive.holds(after + 1); err == nil && !joined {
		record.split = time.Now()
	}
	if _, theirs := errors.AsType[SourceError](err); theirs {
		k.resting[q] = time.Now().Add(restFor)
		record.failed = isAtFault(err)
		if record.failed {
			record.slack = min(2*record.slack, mostSlack)
		}
		return false, nil
	}
	// The node's newest blocks may have opened a gap meanwhile.
	record.failed, record.slowness = false, time.Since(began).Seconds()/max(float64(missing)-float64(k.Archive.Missing()), 1)
	return err == nil, err
}

// gaps returns the height before each.
func (a *Archive) gaps() (after []chain.Height) {
	var end chain.Height
	for _, span := range a.Spans() {
		if span.After.Height > end {
			after = append(after, end)
		}
		end = span.Through.Height
	}
	return after
}
