//go:build amd64 && !purego

package lanes

const (
	// fewGroups or fewer are checked singly, which is then as cheap as a sum.
	fewGroups = 2
	// Halving costs more than it saves once one group in denseShare holds a forgery.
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

// settle finds the forgeries in a range of groups, given its sum, which it uses up. Only
// the first half needs a new sum, since the second half's is what remains of the total.
// So one forgery costs about one more sum of the batch. Only its own check refuses a claim.
func (s *search) settle(total *point, from, to int) {
	if isIdentity(total)&1 == 1 {
		return
	}
	// A range is never much longer than all that came before it, so a crowd of
	// forgeries at the start does not send the whole batch to be checked singly.
	dense := s.spoilt >= denseEvidence && s.spoilt*denseShare > from
	if dense || to-from <= fewGroups {
		s.checkSingly(from, to)
		return
	}
	middle := (from + to) / 2
	var first point
	s.sum(&first, from, middle)
	minusFirst := first
	negate(&minusFirst)
	add(total, &minusFirst)
	s.settle(&first, from, middle)
	s.settle(total, middle, to)
}

func (s *search) checkSingly(from, to int) {
	for i := from; i < to; i++ {
		if failed := s.good[i] &^ s.holds(&s.groups[i]); failed != 0 {
			s.good[i] &^= failed
			s.spoilt++
		}
	}
}
