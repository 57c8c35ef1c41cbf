package ledger

// PaidPerOverdraft is how many payments that pay earn room for one that fails.
const PaidPerOverdraft = 16

// NoRoom is the Openings of a proposer whose ledger fills its memory. No overdrawn ration is as low.
const NoRoom = -1 << 20

// A Ration is how many more payments may fail, and so pay no fee, and how many may open an account.
// It is a proposer's policy for what it takes from one source. A batch is valid without it.
type Ration struct {
	Overdrafts, Openings int
	paid                 int
}

// IsFull reports that it takes no lasting records either.
func (r *Ration) IsFull() bool { return r.Openings <= NoRoom }

// Admits spends the ration on a payment, if it needs any. A nil ration admits all.
func (r *Ration) Admits(pays, opens bool) bool {
	switch {
	case r == nil:
		return true
	case !pays:
		return spend(&r.Overdrafts)
	case opens && !spend(&r.Openings):
		return false
	}
	r.paid++
	if r.paid%PaidPerOverdraft == 0 {
		r.Overdrafts++
	}
	return true
}

func spend(left *int) bool {
	if *left <= 0 {
		return false
	}
	*left--
	return true
}
