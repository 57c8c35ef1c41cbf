//go:build amd64 && !purego

package lanes

// singles is the room for checking the claims of a group each by itself.
type singles struct {
	total, entry, sB point
	// multiples[n] has n·A for each lane.
	multiples [16][laneCount]row
}

// holds returns the lanes in which 8·(R + h·A - s·B) is the identity. It says nothing of malformed lanes.
func (s *singles) holds(g *group) mask {
	var rows [laneCount]*row
	s.entry = identity
	for n := range s.multiples {
		for lane := range rows {
			rows[lane] = &s.multiples[n][lane]
		}
		scatterPoints(&rows, &s.entry)
		addAddend(&s.entry, &g.key)
	}

	s.total = identity
	for digit := 63; digit >= 0; digit-- {
		for lane := range rows {
			rows[lane] = &s.multiples[g.h[digit/16][lane]>>(digit%16*4)&15][lane]
		}
		gatherPoints(&s.entry, &rows)
		double(&s.total, 4)
		add(&s.total, &s.entry)
	}

	addAddend(&s.total, &g.r)
	basePoint().multiply(&s.sB, &s.entry, &g.s)
	negate(&s.sB)
	add(&s.total, &s.sB)
	clearCofactor(&s.total)
	return isIdentity(&s.total)
}
