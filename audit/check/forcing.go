package check

import (
	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// asSigned leaves out what the anchor adds to a forced withdrawal.
func asSigned(m spec.Movement) spec.Movement {
	m.Forcing.Fork, m.Forcing.Yields, m.Forcing.HeedsStamp, m.Forcing.NoPast, m.Forcing.Order.Payer = 0, false, false, false, spec.Hash{}
	return m
}

// checkForces wants each forced withdrawal logged no more often than its controller signed it, and none refused without cause.
func (a *audit) checkForces() {
	signatures, numbers := map[spec.Movement]map[spec.Hash]bool{}, map[spec.Hash]uint64{}
	for _, f := range a.Forces {
		m := asSigned(f.Movement)
		if signatures[m] == nil {
			signatures[m] = map[spec.Hash]bool{}
		}
		if !f.Stolen {
			signatures[m][f.Signed] = true
		}
		if untruth := a.falseForce(f, numbers); untruth != "" {
			a.violate(Escrow, "the anchor answered a forced withdrawal at %s with %q and movement %d, but %s", a.at(f.Answered), f.Code, f.Number, untruth)
		}
	}
	logged := map[spec.Movement]int{}
	for number, m := range a.movements {
		if m.Kind != spec.Forced {
			continue
		}
		if logged[asSigned(m)]++; logged[asSigned(m)] > len(signatures[asSigned(m)]) {
			a.violate(Escrow, "movement %d forces a withdrawal that its controller has not signed so often", number)
		}
		if outcome, final := a.outcomes[m.Entry(uint64(number)).Digest(a.chain)]; final {
			a.count(map[bool]string{true: "forced withdrawals paid", false: "forced withdrawals failed"}[outcome.Paid])
		}
	}
}

// falseForce notes the number that each signature got.
func (a *audit) falseForce(f record.Force, numbers map[spec.Hash]uint64) string {
	switch first, again := numbers[f.Signed]; {
	case f.Answered == 0:
	case f.Stolen && f.Code == "":
		return "a stranger had signed it"
	case f.Stolen:
		a.count("forced withdrawals refused to a stranger")
	case f.Code != "":
		if f.Code != "bad_proof" {
			return "only its proof can have been too old"
		}
	case f.Number >= uint64(len(a.movements)) || asSigned(a.movements[f.Number]) != asSigned(f.Movement) || !a.wasConfirmed(a.movements[f.Number], f.Number, f.Answered):
		return "that is not its confirmed movement"
	case again && first != f.Number:
		return "a copy had another"
	default:
		numbers[f.Signed] = f.Number
	}
	return ""
}
