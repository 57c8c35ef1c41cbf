package book

// A book that has waived a payroll's stops counts its rounds from 0 again. Rows never outlast their seal's record, so either book sees the other's seal in time.

const (
	// sealsProbed is how many rounds a waiver is taken to hide at most.
	sealsProbed = 4096
	// seriesProbed is that for records other than seals. Each round adds a chance in a million for each other payroll to pass for this one.
	seriesProbed = 16
)

// Stray returns a round that may have rows on their way, though the book takes it for ended or for not begun.
func (r Rounds) Stray(s Sight) (round int, found bool) {
	open, gap := r.Open(), r.HaveWaivedGap(s)
	for round := range r.probed(s, sealsProbed) {
		if seal, sealed := r.LastSeal(round); sealed && (round < open || gap) {
			if stop, _ := r.LastStop(round); stop.Second < seal.Second {
				return round, true
			}
		}
	}
	return 0, false
}

func (r Rounds) probed(s Sight, hidden int) (rounds int) {
	if s.Waived <= r.placed {
		return r.Free()
	}
	return r.Free() + 1 + hidden
}

// HaveWaivedGap reports whether a round has records though the book has not seen it begin, as a waiver can cause.
func (r Rounds) HaveWaivedGap(s Sight) bool {
	if s.Waived <= r.placed {
		return false
	}
	for round, end := 1, r.probed(s, sealsProbed); round < end; round++ {
		if seal, sealed := r.Seal(round); sealed && seal.Second <= r.began(round-1) {
			return true
		}
	}
	for round, end := 1, r.probed(s, seriesProbed); round < end; round++ {
		_, sealed := r.Seal(round)
		stop, stopped := r.Stop(round - 1)
		for _, records := range r.b.InSeries(r.SealKey(round).Series) {
			if first := records[0]; !sealed && first.Meets(r.placed) && (!stopped || first.Second < stop.Second) {
				return true
			}
		}
	}
	return false
}

// StoppedAgain reports whether an ended round has been stopped anew since the open one was sealed. That may be a cancel which did not reach the open round.
func (r Rounds) StoppedAgain() bool {
	seal, sealed := r.Seal(r.Open())
	for round := range r.Open() {
		first, _ := r.Stop(round)
		if last, _ := r.LastStop(round); sealed && last.Second > max(first.Second, seal.Second) {
			return true
		}
	}
	return false
}
