//go:build amd64 && !purego

package lanes

const (
	// fewGroups or fewer are checked singly, which is then as cheap as a sum.
	fewGroups = 2
	// Cutting costs more than it saves once one group in denseShare holds a forgery.
	// Fewer than denseEvidence such groups could be neighbours by chance.
	denseShare    = 16
	denseEvidence = 4
)

// A search goes through a batch from its start, and counts the groups in which it has found forgeries.
type search struct {
	*batch
	spoilt int
}

// check takes the forged claims out of b.good.
func (b *batch) check() {
	s := search{batch: b}
	if len(b.groups) <= fewGroups {
		s.checkSingly(0, len(b.groups))
		return
	}
	var total point
	s.sum(&total, 0, len(b.groups))
	s.settle(&total, 0, len(b.groups))
}

func (s *search) sum(total *point, from, to int) {
	s.buckets.sum(total, s.groups[from:to], cheapestLayout(to-from))
}

// settle finds the forgeries in a range of groups, given its sum, which it uses up. It cuts the
// range in two. Only the first part needs a new sum, since the second's is what remains of the total.
// So one forgery costs about one more sum of the batch. Only its own check refuses a claim.
func (s *search) settle(total *point, from, to int) {
	if isIdentity(total)&1 == 1 {
		return
	}
	if to-from <= fewGroups {
		s.checkSingly(from, to)
		return
	}
	cut := from
	for ; cut < to && s.spoilt >= denseEvidence && s.spoilt*denseShare > cut; cut++ {
		s.checkSingly(cut, cut+1)
	}
	var first point
	switch {
	case cut == to:
		return
	case cut > from: // The forgeries have thinned out.
		s.sum(&first, from, cut)
		subtract(total, first)
	default:
		cut = whereToCut(from, to)
		s.sum(&first, from, cut)
		subtract(total, first)
		s.settle(&first, from, cut)
	}
	s.settle(total, cut, to)
}

// whereToCut halves a range, but cuts the batch's start short, to learn cheaply whether forgeries are dense.
func whereToCut(from, to int) int {
	if from == 0 {
		return max(to/8, fewGroups)
	}
	return (from + to) / 2
}

func subtract(p *point, q point) {
	negate(&q)
	add(p, &q)
}

func (s *search) checkSingly(from, to int) {
	for i := from; i < to; i++ {
		if failed := s.good[i] &^ s.holds(&s.groups[i]); failed != 0 {
			s.good[i] &^= failed
			s.spoilt++
		}
	}
}
