package check

import (
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// A proposal may travel on the bulk stream, which later votes overtake.
const bulkDelay = 5 * record.Second

type signing struct {
	signer spec.Hash
	spec.Position
}

type ballot struct {
	spec.Position
	value spec.Hash
}

// tally gathers every valid signature, however it arrived.
type tally struct {
	signed map[signing]spec.Vote
	voters map[ballot]map[spec.Hash]bool
}

func (a *audit) checkSignatures() {
	t := tally{map[signing]spec.Vote{}, map[ballot]map[spec.Hash]bool{}}
	for _, vote := range a.Votes {
		a.addSignature(t, vote.Signer, vote.Vote)
		if !a.openedBy(vote.Fork, vote.Seen) && !a.lied(vote.Signer, vote.Seen) {
			a.violate(Agreement, "node %d signed for fork %d at %s, before the anchor required it", a.node(vote.Signer), vote.Fork, a.at(vote.Seen))
		}
	}
	for _, c := range a.certificates() {
		a.checkCertificate(t, c)
	}
	for b, voters := range t.voters {
		if header, ok := a.headers[b.value]; ok && b.Step == spec.Precommit && a.log.Set(header.SetCursor).Quorum(voters) {
			a.committed(place{b.Fork, b.Height}, b.value, "a quorum's precommits")
			a.count("precommit quorums")
		}
	}
	a.checkForkOrder()
	a.checkEvidence()
}

func (a *audit) node(key spec.Hash) int { return slices.Index(a.Nodes, key) }

func (a *audit) addSignature(t tally, signer spec.Hash, vote spec.Vote) (valid bool) {
	first, again := t.signed[signing{signer, vote.Position}]
	if again && first == vote {
		return true
	}
	if !spec.Verify(signer, vote.Digest(a.chain), vote.Signature) {
		a.violate(Interface, "node %d's signature at %+v is not valid", a.node(signer), vote.Position)
		return false
	}
	if again && first.Value != vote.Value && a.lied(signer, a.End) {
		a.count("double signatures by liars")
	} else if again && first.Value != vote.Value {
		a.violate(Agreement, "node %d signed both %v and %v at %+v", a.node(signer), first.Value, vote.Value, vote.Position)
	}
	a.count("signatures")
	t.signed[signing{signer, vote.Position}] = vote
	b := ballot{vote.Position, vote.Value}
	if t.voters[b] == nil {
		t.voters[b] = map[spec.Hash]bool{}
	}
	t.voters[b][signer] = true
	return true
}

func (a *audit) checkCertificate(t tally, c spec.Certificate) {
	set, vote, signers := a.log.Set(c.Header.SetCursor), c.Vote(), map[spec.Hash]bool{}
	for i, seat := range c.Signers {
		if seat >= 0 && seat < len(set) && i < len(c.Signatures) {
			vote.Signature = c.Signatures[i]
			signers[set[seat].Key] = a.addSignature(t, set[seat].Key, vote)
		}
	}
	if a.count("certificates"); !set.Quorum(signers) {
		a.violate(Agreement, "a certificate at %+v has no quorum", vote.Position)
	}
}

// checkForkOrder holds the second half of the first promise. The record has each
// signature where it first arrived, so one that is merely sent again doesn't count.
func (a *audit) checkForkOrder() {
	signed := slices.Concat(a.Votes, a.wordsAsVotes())
	slices.SortStableFunc(signed, func(x, y record.Vote) int { return x.Message - y.Message })
	highest := map[spec.Hash]record.Vote{}
	for _, vote := range signed {
		top := highest[vote.Signer]
		switch {
		case vote.Relayed, a.lied(vote.Signer, vote.Seen):
		case vote.Fork > top.Fork:
			highest[vote.Signer] = vote
		case vote.Fork == top.Fork, vote.Message == top.Message:
		case vote.Step == spec.Propose && vote.Seen < top.Seen+bulkDelay:
		default:
			a.violate(Agreement, "node %d signed for fork %d at %s, and then at %+v at %s",
				a.node(vote.Signer), top.Fork, a.at(top.Seen), vote.Position, a.at(vote.Seen))
		}
	}
}
