package pool

import "harbor.example/kestrel/chain"

// A sponsor or a grant pays fees that no payer's balance vouches for, and one sponsor can stand behind any number of payers.
// So a wary owner counts what is in its runs by the backer too, and a backer that fails wastes no more than a payer can.

func backerOf(e *entry) *chain.Key {
	if e.Attached == nil {
		return nil
	}
	return e.Attached.Backer
}

// restrainsBacked holds for a cancel too, since that costs its payer's balance nothing.
func (w *orderWaste) restrainsBacked(e *entry) bool {
	backer := backerOf(e)
	return backer != nil && w.restrains(w.backers[*backer])
}

// fly notes that an order goes into a run, or with a negative sign that it leaves one.
func (w *orderWaste) fly(e *entry, sign int, landed bool) {
	if backer := backerOf(e); backer != nil {
		its := w.backers[*backer]
		its.inRuns += int32(sign * e.Room())
		if landed {
			its.landed += int32(e.Room())
		}
		w.backers[*backer] = its
	}
}

// forgetLandings is for the start of a block's sweep.
func (w *orderWaste) forgetLandings() {
	for backer, its := range w.backers {
		w.backers[backer] = flight{inRuns: its.inRuns}
		if its.inRuns == 0 {
			delete(w.backers, backer)
		}
	}
}
