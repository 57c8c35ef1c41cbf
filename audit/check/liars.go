package check

import (
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// hostileTurn is what each turn of a liar may add to the wait for a block.
const hostileTurn = 2500

func (a *audit) findLiars() (nodes []int) {
	a.liars = map[spec.Hash]record.Time{}
	for _, fault := range a.Faults {
		if fault.Kind == record.Lying {
			a.liars[a.Nodes[fault.Node]], nodes = fault.From, append(nodes, fault.Node)
		}
	}
	return nodes
}

// lied says whether this key was a liar's by time t.
func (a *audit) lied(key spec.Hash, t record.Time) bool {
	from, ok := a.liars[key]
	return ok && from <= t
}

// checkEvidence wants only liars accused, and only by two votes that they signed at one step.
func (a *audit) checkEvidence() {
	for _, e := range a.Evidence {
		signed := func(v spec.Vote) bool { return spec.Verify(e.Validator, v.Digest(a.chain), v.Signature) }
		if a.count("pairs of evidence"); !a.lied(e.Validator, e.Answered) {
			a.violate(Agreement, "%s holds evidence against node %d, which is honest", a.who(e.Call), a.node(e.Validator))
		} else if e.First.Position != e.Second.Position || e.First.Value == e.Second.Value || !signed(e.First) || !signed(e.Second) {
			a.violate(Interface, "%s holds evidence that shows no double signature", a.who(e.Call))
		}
	}
	for _, poll := range a.Polls {
		if poll.Evidence > 0 && !slices.ContainsFunc(a.Evidence, func(e record.Evidence) bool { return e.Node == poll.Node }) {
			a.violate(Agreement, "%s holds evidence of double-signing, and never showed it", a.who(poll.Call))
			break
		}
	}
	for _, commit := range a.commitTimes() {
		set := a.log.Set(a.termsAt(commit.at).Checkpoint.Cursor)
		if slices.ContainsFunc(set, func(v spec.Validator) bool { return a.lied(v.Key, commit.at) }) {
			a.count("blocks committed beside a liar")
		}
	}
}

// hostileTime is what liars may add to a wait between two moments. A round in which honest
// validators voted, and none of them proposed, counts as a liar's turn. A fork block has no turns.
func (a *audit) hostileTime(from, to record.Time) (extra record.Time) {
	if len(a.liars) == 0 {
		return 0
	}
	proposed, voted := map[spec.Position]bool{}, map[spec.Position]bool{}
	for _, vote := range a.Votes {
		round := spec.Position{Fork: vote.Fork, Height: vote.Height, Round: vote.Round}
		switch {
		case a.lied(vote.Signer, vote.Seen):
		case vote.Step == spec.Propose:
			proposed[round] = true
		case vote.Step == spec.Prevote && vote.Seen >= from && vote.Seen <= to && a.during(record.Lying, vote.Seen, vote.Seen):
			voted[round] = true
		}
	}
	for round := range voted {
		if !proposed[round] {
			extra += hostileTurn
		}
	}
	return extra
}

// honestPlaces lists the heights at which proposals were heard, and none from a liar.
func (a *audit) honestPlaces() map[place]bool {
	honest, hostile := map[place]bool{}, map[place]bool{}
	for _, vote := range a.Votes {
		if at := (place{vote.Fork, vote.Height}); vote.Step == spec.Propose {
			hostile[at] = hostile[at] || a.lied(vote.Signer, vote.Seen)
			honest[at] = !hostile[at]
		}
	}
	return honest
}
