package service

import (
	"errors"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
)

// Rules describes the rules and their changes. It must follow Fresh.
func (d *Desk) Rules() (api.Rules, error) {
	if err := d.mustSign(); err != nil {
		return api.Rules{}, err
	}
	log := d.authority.Log()
	rules := remote.DescribeRules(log)
	rules.Copied = d.savedByQuorum() > log.Rulebook().LastStep()
	if log.Rulebook().Proposal() != nil {
		if _, err := d.enactor.quorumFor(log.Rulebook().Proposal()); err != nil {
			rules.Proposal.Waiting = err.Error()
		}
	}
	for _, due := range log.Rulebook().Due(d.now()) {
		if _, err := d.enactor.beginningOf(due); err != nil {
			rules.Enactment(due.ID).Waiting = err.Error()
		}
	}
	return rules, nil
}

// ProposeRules opens a proposal for the operator.
func (d *Desk) ProposeRules(p remote.RuleProposal, done func(api.Rules, error)) {
	d.changeRules(d.mustTakeToken, done, func() (*authority.Change, error) {
		change, err := d.authority.Rules.DraftProposal(d.now(), p.Set, p.NoticeMS)
		if inForce := d.authority.Log().Rules(); err == nil && must.Get(inForce.Overlay(p.Set)).AnchorKey != inForce.AnchorKey {
			err = d.seating.checkTokenStayed()
		}
		// A leader that has yet to hear who is up leaves that check to the enactment.
		if err == nil && d.clock.since(d.turn.began) >= authority.RollCallTime {
			err = d.enactor.checkSeats(must.Get(d.authority.Log().Rules().Overlay(p.Set)))
		}
		return change, err
	})
}

// ApproveRules logs a validator's approval.
func (d *Desk) ApproveRules(a remote.RuleApproval, done func(api.Rules, error)) {
	d.changeRules(d.mustSign, done, func() (*authority.Change, error) { return d.authority.Rules.DraftApproval(d.now(), a.ID, a.Approval) })
}

// WithdrawRules ends the open proposal for the operator.
func (d *Desk) WithdrawRules(id chain.Hash, done func(api.Rules, error)) {
	d.changeRules(d.mustTakeToken, done, func() (*authority.Change, error) { return d.authority.Rules.DraftWithdrawal(d.now(), id) })
}

func (d *Desk) changeRules(allowed func() error, done func(api.Rules, error), draft func() (*authority.Change, error)) {
	refuse, tell := func(err error) { done(api.Rules{}, err) }, func() { done(d.Rules()) }
	d.submit(refuse, func() (*command, step) {
		if err := allowed(); err != nil {
			refuse(err)
			return nil, nil
		}
		switch change, err := draft(); {
		case errors.Is(err, authority.ErrNotValidator):
			return d.onceFresh(refuse, func() { refuse(api.Refuse(api.CodeUnauthorized, "%v", err)) })
		case err != nil:
			return d.onceFresh(refuse, func() { refuse(api.Refuse(api.CodeBadRequest, "%v", err)) })
		case change == nil:
			return d.onceFresh(refuse, tell)
		default: // the answer is a task of its own, so that it shows an enactment which this step has made due
			return commandFor(change), last(func() { d.submit(refuse, last(tell)) })
		}
	})
}
