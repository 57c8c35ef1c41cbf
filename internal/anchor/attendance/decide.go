package attendance

import (
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

const (
	// RescueAfter is how long a quorum may be missing. It outlasts a restart of every node, and leaves a reset time within 30 s.
	RescueAfter = 20 * time.Second
	// RescueUnableAfter is the same for a quorum that polls. Its word is up to a poll old, and a renewal or a mended link may yet do.
	RescueUnableAfter = RescueAfter + silentAfter
	// ReturnAfter is how long a suspended key must be able to vote before it comes back.
	ReturnAfter = 30 * time.Second
	// listsApart bounds how fast lists fill the log and redraw the proposers.
	listsApart = 10 * time.Second
)

// A Step is what the anchor logs next. The zero value is nothing.
type Step struct {
	// Lists says to post List.
	Lists bool
	List  anchor.Suspensions
	// Rescues says to open a fork for the list that is posted.
	Rescues bool
	// Stuck says why a chain that has no quorum can't be rescued.
	Stuck string
}

// Decide must be called about every second, and its step logged. It goes by the log's state, so a new leader or a restored anchor
// finishes a rescue that another began.
func (r *Register) Decide(now time.Time, date chain.Time, log *anchor.Log) Step {
	r.look(now, log)
	after := log.Rules().SuspendAfter
	switch {
	case log.Checkpoint().Height == 0: // founders may start at any time
		return Step{}
	case after == 0:
		return r.postFirstSound(log, date, ifListedForGood, r.untilItReturns)
	case !r.hearsAThird && now.Sub(r.movedAt) >= RescueAfter:
		return Step{Stuck: "no quorum is left, and the anchor hears no more than a third of the stake, which is too little to go on with"}
	case r.lacksQuorum(log, RescueAfter, func(is record) time.Time { return is.heard }):
		// Keys that only poll come last. A new fork frees some, such as those that have rebooted.
		return r.rescueByFirst(log, date, append(r.plansOfTheAble(), plan{r.keepingTheUnable, r.polls}, plan{r.lostUnlessItPolls, r.polls}))
	}
	var stuck string
	if r.lacksQuorum(log, RescueUnableAfter, func(is record) time.Time { return is.able }) {
		if step := r.rescueByFirst(log, date, r.plansOfTheAble()); step.Stuck == "" {
			return step
		}
		stuck = "a quorum polls, but those who say that they can vote are too few to go on with; check the links between validators, and what each is waiting for"
	}
	if r.needsTheSuspended(log) {
		step := r.rescue(log, r.polls, list(log, date, func(key chain.Key, was *anchor.Suspension) anchor.Cause {
			if was == nil || r.mayReturn(log, key) {
				return ""
			}
			return was.Cause
		}))
		if step.Rescues {
			r.recalledAt = now
		}
		if step.Stuck == "" {
			return step
		}
	}
	absent := func(key chain.Key, was *anchor.Suspension) anchor.Cause { return r.causeOf(key, was, after) }
	step := r.postFirstSound(log, date, orSignedTwice(true, log, absent), absent)
	step.Stuck = stuck
	return step
}

// postFirstSound goes by the first rule whose list the able can go on with, or is posted already.
func (r *Register) postFirstSound(log *anchor.Log, date chain.Time, rules ...rule) Step {
	// A list has a deadline. While nothing becomes final it would bring a reset, which helps only if too few can vote.
	if (r.standsStill(log) || log.Checkpoint().Fork < log.Fork()) && canGoOn(log.SetAt(log.Required()), r.isAble) {
		return Step{}
	}
	for _, rule := range rules {
		if next := list(log, date, rule); log.Lists(next) || canGoOnWithout(log, next, r.isAble) {
			return r.post(log, next)
		}
	}
	return Step{}
}

// A plan for a rescue says whom to list, and on whom to count for a quorum.
type plan struct {
	rule   rule
	counts func(chain.Key) bool
}

// plansOfTheAble list a key that polls only if the able could not go on beside it.
func (r *Register) plansOfTheAble() []plan {
	return []plan{{r.keepingTheUnable, r.isAble}, {r.unlessItIsAble, r.isAble}}
}

func (r *Register) rescueByFirst(log *anchor.Log, date chain.Time, plans []plan) (step Step) {
	for _, strict := range []bool{true, false} {
		for _, p := range plans {
			if step = r.rescue(log, p.counts, list(log, date, orSignedTwice(strict, log, p.rule))); step.Stuck == "" {
				return step
			}
		}
	}
	return step
}

// A rule returns why a key is to be listed, or "". It is shown the key's line in the posted list, if there is one.
type rule func(key chain.Key, was *anchor.Suspension) anchor.Cause

// orSignedTwice is tried strictly first. A chain that needs such keys is no safer for being halted.
func orSignedTwice(strict bool, log *anchor.Log, otherwise rule) rule {
	return func(key chain.Key, was *anchor.Suspension) anchor.Cause {
		if strict && log.HasSignedTwice(key) {
			return anchor.SignedTwice
		}
		return otherwise(key, was)
	}
}

func (r *Register) lostUnlessItPolls(key chain.Key, _ *anchor.Suspension) anchor.Cause {
	if r.polls(key) {
		return ""
	}
	return anchor.Lost
}

func (r *Register) keepingTheUnable(key chain.Key, was *anchor.Suspension) anchor.Cause {
	if was != nil {
		return r.unlessItIsAble(key, was)
	}
	return r.lostUnlessItPolls(key, was)
}

func (r *Register) unlessItIsAble(key chain.Key, was *anchor.Suspension) anchor.Cause {
	if r.polls(key) && !r.isAble(key) {
		return anchor.Unable
	}
	return r.lostUnlessItPolls(key, was)
}

func ifListedForGood(_ chain.Key, was *anchor.Suspension) anchor.Cause {
	if was != nil && was.Cause == anchor.SignedTwice {
		return was.Cause
	}
	return ""
}

func (r *Register) untilItReturns(key chain.Key, was *anchor.Suspension) anchor.Cause {
	if was == nil {
		return ""
	}
	return r.causeOf(key, was, 0)
}

func (r *Register) post(log *anchor.Log, list anchor.Suspensions) Step {
	if log.Lists(list) || r.now.Sub(r.listedAt) < listsApart {
		return Step{}
	}
	r.listedAt = r.now
	return Step{Lists: true, List: list}
}

// list goes through the coming seats. A key that stays listed keeps its cause and date, until it is found to have signed twice.
func list(log *anchor.Log, date chain.Time, causeOf rule) (list anchor.Suspensions) {
	posted := log.SuspendedAt(log.Registrations())
	for _, v := range log.SetAt(log.Registrations()).Seated() {
		was := posted.Of(v.Key)
		if cause := causeOf(v.Key, was); cause != "" && was != nil && (cause != anchor.SignedTwice || cause == was.Cause) {
			list = append(list, *was)
		} else if cause != "" {
			list = append(list, anchor.Suspension{Key: v.Key, Cause: cause, Since: date})
		}
	}
	slices.SortFunc(list, func(a, b anchor.Suspension) int { return a.Key.Compare(b.Key) })
	return list
}

// causeOf returns why a key is to be listed on a chain that has a quorum, or "".
func (r *Register) causeOf(key chain.Key, was *anchor.Suspension, after time.Duration) anchor.Cause {
	switch is, listed := r.keys[key], was != nil; {
	case listed && was.Cause == anchor.SignedTwice:
		return was.Cause
	case listed && r.isAble(key) && is.able.Sub(is.ableFrom) >= ReturnAfter, !listed && r.since(is.seated, is.able) < after:
		return ""
	case r.polls(key):
		return anchor.Unable
	}
	return anchor.Silent
}

// lacksQuorum counts all that have lately given some sign. So liars can bring a rescue only if they could stop the chain anyway.
// A new fork's set gets its time too, since joiners may start at the reset.
func (r *Register) lacksQuorum(log *anchor.Log, wait time.Duration, lastSign func(record) time.Time) bool {
	set := log.SetAt(log.Required())
	return !set.IsQuorum(set.StakeOf(func(key chain.Key) bool {
		return key != chain.Keyless && r.since(r.movedAt, lastSign(r.keys[key])) < wait
	}))
}

// needsTheSuspended reports that the chain stands still although its voters poll, and that a suspended key is back. On a halted chain that key
// may never be able to vote, and without it the bar may be out of reach. Liars that come back one by one can't cause a storm of resets.
func (r *Register) needsTheSuspended(log *anchor.Log) bool {
	set := log.SetAt(log.Required())
	if !r.standsStill(log) || r.now.Sub(r.recalledAt) < log.Rules().SuspendAfter {
		return false
	}
	return slices.ContainsFunc(set.Seated(), func(v chain.Validator) bool { return !set.Has(v.Key) && r.mayReturn(log, v.Key) })
}

func (r *Register) mayReturn(log *anchor.Log, key chain.Key) bool {
	return r.polls(key) && log.HasStake(key) && !log.HasSignedTwice(key)
}

func (r *Register) standsStill(log *anchor.Log) bool {
	return r.since(r.movedAt) >= max(RescueAfter, 3*log.Rules().BlockInterval)
}

// rescue first posts the list, and then opens the fork.
func (r *Register) rescue(log *anchor.Log, counts func(chain.Key) bool, list anchor.Suspensions) Step {
	set, next := log.SetAt(log.Required()), log.SetListing(log.Registrations(), list)
	switch {
	case !canGoOnWithout(log, list, counts):
		return Step{Stuck: fmt.Sprintf("no quorum is left, and the validators that poll would be none after every registration, with a stake of %d in %d",
			next.StakeOf(counts), next.Whole())}
	case !anchor.AreWitnesses(set, r.polls) || !areWitnesses(append(log.Replaced(log.Registrations()), log.SetListing(log.Registrations(), log.SuspendedAt(log.Required()))), r.polls):
		return Step{Stuck: fmt.Sprintf("no quorum is left, and the validators that poll, with a stake of %d in %d, are too few to show that the rest have not gone on with a restored anchor",
			set.StakeOf(r.polls), set.Voting())}
	case !log.Lists(list):
		r.listedAt = r.now
		return Step{Lists: true, List: list}
	}
	return Step{Rescues: next.Hash() != set.Hash()}
}

// canGoOnWithout is false for a list so long that it would be ignored.
func canGoOnWithout(log *anchor.Log, list anchor.Suspensions, has func(chain.Key) bool) bool {
	return canGoOn(log.SetListing(log.Registrations(), list), func(key chain.Key) bool { return has(key) && !list.Has(key) })
}

// canGoOn also wants over a third, by which rounds are skipped and renewals asked for. Only rounding can leave a quorum short of that.
func canGoOn(set *chain.Set, has func(chain.Key) bool) bool {
	stake := set.StakeOf(has)
	return set.IsQuorum(stake) && set.MeetsEveryQuorum(stake)
}
