package check

import (
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// checkFirstStarts wants every new key marked, and silent until the log has its first start.
func (a *audit) checkFirstStarts() {
	if a.Version < 3 {
		return // older anchors marked no key
	}
	freed, known := map[spec.Hash]record.Time{}, map[spec.Hash]bool{}
	for founder := range a.Genesis.Stakes {
		freed[founder], known[founder] = never, true
	}
	for i, entry := range a.Log {
		switch r := entry.Registration; {
		case i == 0 && !entry.New:
			a.violate(Keys, "entry 0 does not mark the founders as new")
		case entry.Started != nil && freed[*entry.Started] == never:
			freed[*entry.Started] = entry.Absent
			a.countFirstStart(*entry.Started, a.moments[i].Terms)
		case r == nil:
		case r.Stake == 0:
			known[r.Key] = true
		case !known[r.Key]:
			freed[r.Key], known[r.Key] = never, true
			if !entry.New {
				a.violate(Keys, "entry %d is a key's first registration, and does not mark it as new", i)
			}
		}
	}
	for _, vote := range a.Votes {
		if vote.Seen < freed[vote.Signer] && !a.lied(vote.Signer, vote.Seen) {
			a.violate(Keys, "node %d signed at %s, before the log had its first start", a.node(vote.Signer), a.at(vote.Seen))
			delete(freed, vote.Signer)
		}
	}
}

// awaitsFirstRecord says whether a new key's node may not yet have read that it is new, and so takes its missing record for a lost one.
func (a *audit) awaitsFirstRecord(poll record.Poll) bool {
	first := slices.IndexFunc(a.Log, func(e record.Entry) bool { return e.Started != nil && *e.Started == a.Nodes[poll.Node] })
	return !poll.Ready && first >= 0 && a.Log[first].Seen > poll.Asked
}

// replacesRecord says whether a start is of a key that has had one, and names another signing record.
func (a *audit) replacesRecord(entry record.Entry) bool {
	listed, started := a.log.Records[*entry.Started]
	return started && entry.Record != nil && *entry.Record != listed
}

func (a *audit) countFirstStart(key spec.Hash, terms spec.Terms) {
	a.count("first starts")
	if terms.Fork > terms.Checkpoint.Fork && overAThird(a.log.Set(terms.Cutoff), map[spec.Hash]bool{key: true}) {
		a.count("first starts with a third of a new fork's stake")
	}
}

func overAThird(set spec.Set, keys map[spec.Hash]bool) bool { return 3*set.Held(keys) > set.Whole() }

// checkAttempts holds each token to its terms, and a removal for good.
func (a *audit) checkAttempts() {
	removed, removals := a.removals(), 0
	for _, attempt := range a.Attempts {
		r, grant := attempt.Registration, attempt.Grant
		allowed := grant == nil || r != nil && r.Key == grant.Key && r.Stake <= grant.MaxStake
		taken := attempt.Code == ""
		if r != nil {
			since, gone := removed[r.Key]
			allowed = allowed && (!gone || since > attempt.Asked)
			// The log counts, since a reply can be lost.
			logged := slices.ContainsFunc(a.Log, func(e record.Entry) bool { return e.Registration != nil && *e.Registration == *r })
			taken = logged || taken && !allowed
		}
		switch {
		case !allowed && taken:
			a.violate(Keys, "at %s the anchor took a call of %s that its token or a removal rules out", a.at(attempt.Asked), attempt.Path)
		case !allowed:
			a.count("calls that the anchor had to refuse")
		case !taken:
			a.violate(Keys, "at %s the anchor did not take a call of %s that its token allows: %q", a.at(attempt.Asked), attempt.Path, attempt.Code)
		case r == nil:
			removals++
		case grant != nil:
			a.count("registrations with a joiner's token")
		}
	}
	if len(removed) != removals {
		a.violate(Keys, "the log removes %d keys, and the operator removed %d", len(removed), removals)
	}
}

// removals says by when each removed key was so.
func (a *audit) removals() map[spec.Hash]record.Time {
	removed := map[spec.Hash]record.Time{}
	for i, entry := range a.Log {
		r, cursor := entry.Registration, a.moments[i].Posted
		if r == nil || !r.Imposed() || isRenewal(entry) {
			continue
		}
		removed[r.Key] = entry.Seen
		forced := slices.ContainsFunc(a.resets, func(reset moment) bool { return reset.Checkpoint.Cursor < cursor && reset.Cutoff >= cursor })
		if forced && overAThird(a.log.Set(cursor-1), map[spec.Hash]bool{r.Key: true}) {
			a.count("resets that removed a third of the stake")
		}
	}
	return removed
}
