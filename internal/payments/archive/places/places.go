package places

import (
	"math/bits"
	"slices"

	"harbor.example/kestrel/internal/base/rowfile"
)

// Find answers a search from some runs, with one file open at a time.
func Find(dir rowfile.Folder, runs []Run, s Search) (found []uint64, err error) {
	var spare reader
	for _, run := range runs {
		if found, err = run.find(dir, s, found, &spare); err != nil {
			return nil, err
		}
		if found = First(found, s.Limit, s.Backward); len(found) == s.Limit && s.Backward {
			s.From = found[s.Limit-1]
		} else if len(found) == s.Limit {
			s.Until = found[s.Limit-1]
		}
	}
	return found, nil
}

// First sorts places, and keeps the first few or the last.
func First(found []uint64, limit int, backward bool) []uint64 {
	slices.Sort(found)
	if backward {
		slices.Reverse(found)
	}
	return found[:min(limit, len(found))]
}

// fanIn runs of one size are merged. So a slot is written again each time that
// the index grows eightfold, and a search reads up to seven runs more.
const (
	fanInBits = 3
	fanIn     = 1 << fanInBits
)

// Due returns the smallest runs that should be merged, or nil.
func Due(runs []Run) []Run {
	var bySize [64/fanInBits + 1][]Run
	for _, run := range runs {
		size := bits.Len64(run.Slots/pageSlots) / fanInBits
		bySize[size] = append(bySize[size], run)
	}
	for _, alike := range bySize {
		if len(alike) >= fanIn {
			return alike[:fanIn]
		}
	}
	return nil
}
