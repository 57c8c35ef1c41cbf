package spread

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
)

// nextInLine returns a job's worth of some runs, in their order of arrival. The oldest get half of it, so that none
// starves. The rest goes to the origins with least waiting for their windows, so that one's flood holds up no other's runs.
func (r *Runs) nextInLine(waiting []*run) (chosen []*run, size int) {
	oldest := 0
	for ; oldest < len(waiting) && size < checkMost/2; oldest++ {
		size += len(waiting[oldest].body)
	}
	type place struct {
		index   int
		windows float64
	}
	var line []place
	queued, basis := map[chain.Key]int{}, r.Basis(r.Genesis.MaxBatch)
	for i, held := range waiting {
		if queued[held.origin] += len(held.body); i >= oldest {
			line = append(line, place{i, float64(queued[held.origin]) / float64(r.window(held.origin, basis))})
		}
	}
	slices.SortStableFunc(line, func(a, b place) int { return cmp.Compare(a.windows, b.windows) })
	var later []int
	for ; len(line) > 0 && size < checkMost; line = line[1:] {
		later, size = append(later, line[0].index), size+len(waiting[line[0].index].body)
	}
	slices.Sort(later)
	chosen = slices.Clone(waiting[:oldest])
	for _, i := range later {
		chosen = append(chosen, waiting[i])
	}
	return chosen, size
}
