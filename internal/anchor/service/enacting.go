package service

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
)

// An enactor takes a change of rules from its approvals to its beginning, once those who are up can follow it.
type enactor struct{ *member }

// draftBeginning comes before all that acts on the rules, and begins a change in one step with its repairs. So a value
// that was overruled in time has no effect, however late the two changes begin.
func (en *enactor) draftBeginning() *authority.Change {
	for _, due := range slices.Backward(en.authority.Log().Rulebook().Due(en.now())) {
		if ids, err := en.beginningOf(due); err == nil {
			return en.authority.Rules.DraftBeginning(en.now(), ids...)
		}
	}
	return nil
}

// draftRules returns any other step of a change of rules that the leader takes by itself, or nil. Rules tells callers what it waits for.
func (en *enactor) draftRules() *authority.Change {
	a := en.authority
	if change := a.Stakes.DraftSeats(en.now()); change != nil {
		return change
	}
	if open := a.Log().Rulebook().Proposal(); open != nil {
		if approvals, err := en.quorumFor(open); err == nil {
			return a.Rules.DraftEnactment(en.now(), approvals)
		}
	}
	return nil
}

// quorumFor returns the approvals to enact a proposal by, or why it must wait.
func (en *enactor) quorumFor(open *anchor.Proposal) ([]chain.Approval, error) {
	log := en.authority.Log()
	if _, err := log.Rulebook().Newest().With(open.Set); err != nil {
		return nil, fmt.Errorf("the anchor's leader runs a release that refuses it: %w", err)
	}
	// An earlier change that is held up must not hold up this one, which may be its repair.
	set, after := log.Approvers(), must.Get(log.Rules().Overlay(open.Set))
	approvals, stake := open.ApprovalsIn(set, func(key chain.Key) bool { return en.runsBuildFor(key, after) })
	if !set.IsQuorum(stake) {
		return nil, fmt.Errorf("it needs over two-thirds of a stake of %d, and %d has approved it and is up with a release that knows it", set.Total(), stake)
	}
	return approvals, en.checkReadyFor(after)
}

// beginningOf returns the changes that begin with one, or why they must wait.
func (en *enactor) beginningOf(due *anchor.Enactment) (ids []chain.Hash, _ error) {
	log := en.authority.Log()
	run, date := log.Rulebook().BeginsWith(due, en.now())
	switch last := slices.MaxFunc(run, func(a, b anchor.Enactment) int { return cmp.Compare(a.Number, b.Number) }); {
	case date > en.now():
		return nil, fmt.Errorf("a part of it is overruled, so it begins together with change %d", last.Number)
	case en.savedByQuorum() <= last.Index:
		return nil, errors.New("no quorum of validators has saved it, and any change that overrules it")
	}
	ids = anchor.IDsOf(run)
	return ids, en.checkReadyFor(log.Rulebook().OnceBegun(ids...))
}

// checkReadyFor says why some rules must not be enacted or begun, given who is up now.
func (en *enactor) checkReadyFor(rules chain.Rules) error {
	return cmp.Or(en.checkClock(), en.checkSeats(rules), en.checkProtocol(release.Protocol(rules.Protocol)), en.checkKey(rules.AnchorKey))
}

// runsBuildFor reports that a validator is up, with a release that knows some rules.
func (en *enactor) runsBuildFor(key chain.Key, rules chain.Rules) bool {
	return en.turn.readers.speaks(key, release.Protocol(rules.Protocol))
}

func (en *enactor) checkSeats(rules chain.Rules) error {
	log, readers := en.authority.Log(), &en.turn.readers
	if rules.MaxValidators == log.Rules().MaxValidators || rules.MaxValidators == log.SeatsAt(log.Registrations()) {
		return nil
	}
	set := log.SetWith(log.Registrations(), rules.MaxValidators)
	able := set.StakeOf(func(key chain.Key) bool {
		return (readers.isUp(key) && readers.last[key].able) || readers.voteLeft(key) > 0
	})
	if !set.IsQuorum(able) {
		return fmt.Errorf("max_validators of %d gives a set with a stake of %d, of which only %d is ready to vote; start or remove the absent validators first",
			rules.MaxValidators, set.Total(), able)
	}
	return nil
}

// tellRules logs what a change did to the rules.
func (en *enactor) tellRules(before *anchor.Log) {
	for _, e := range en.authority.Log().Rulebook().Enactments() {
		if e.Index >= before.Len() {
			en.log.Info("a change of rules is enacted", "number", e.Number, "set", e.Set, "notice", e.Notice())
		} else if e.Begun >= before.Len() {
			en.log.Info("a change of rules has begun", "number", e.Number, "set", e.Set)
		}
	}
}
