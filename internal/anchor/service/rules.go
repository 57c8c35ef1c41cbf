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
func (s *Service) Rules() (api.Rules, error) {
	if err := s.mustSign(); err != nil {
		return api.Rules{}, err
	}
	log := s.authority.Log()
	rules := remote.DescribeRules(log)
	rules.Copied = s.savedByQuorum() > log.LastRuleStep()
	if log.Proposal() != nil {
		if _, err := s.quorumFor(log.Proposal()); err != nil {
			rules.Proposal.Waiting = err.Error()
		}
	}
	for _, due := range log.RulesDue(s.now()) {
		if _, err := s.beginningOf(due); err != nil {
			rules.Enactment(due.ID).Waiting = err.Error()
		}
	}
	return rules, nil
}

// ProposeRules opens a proposal for the operator.
func (s *Service) ProposeRules(p remote.RuleProposal, done func(api.Rules, error)) {
	s.changeRules(s.mustTakeToken, done, func() (*authority.Change, error) {
		change, err := s.authority.Rules.DraftProposal(s.now(), p.Set, p.NoticeMS)
		if inForce := s.authority.Log().Rules(); err == nil && must.Get(inForce.Overlay(p.Set)).AnchorKey != inForce.AnchorKey {
			err = s.checkTokenStayed()
		}
		// A leader that has yet to hear who is up leaves that check to the enactment.
		if err == nil && s.clock.since(s.turn.began) >= authority.RollCallTime {
			err = s.checkSeats(must.Get(s.authority.Log().Rules().Overlay(p.Set)))
		}
		return change, err
	})
}

// ApproveRules logs a validator's approval.
func (s *Service) ApproveRules(a remote.RuleApproval, done func(api.Rules, error)) {
	s.changeRules(s.mustSign, done, func() (*authority.Change, error) { return s.authority.Rules.DraftApproval(s.now(), a.ID, a.Approval) })
}

// WithdrawRules ends the open proposal for the operator.
func (s *Service) WithdrawRules(id chain.Hash, done func(api.Rules, error)) {
	s.changeRules(s.mustTakeToken, done, func() (*authority.Change, error) { return s.authority.Rules.DraftWithdrawal(s.now(), id) })
}

func (s *Service) changeRules(allowed func() error, done func(api.Rules, error), draft func() (*authority.Change, error)) {
	refuse, tell := func(err error) { done(api.Rules{}, err) }, func() { done(s.Rules()) }
	s.submit(refuse, func() (*command, step) {
		if err := allowed(); err != nil {
			refuse(err)
			return nil, nil
		}
		switch change, err := draft(); {
		case errors.Is(err, authority.ErrNotValidator):
			return s.onceFresh(refuse, func() { refuse(api.Refuse(api.CodeUnauthorized, "%v", err)) })
		case err != nil:
			return s.onceFresh(refuse, func() { refuse(api.Refuse(api.CodeBadRequest, "%v", err)) })
		case change == nil:
			return s.onceFresh(refuse, tell)
		default: // the answer is a task of its own, so that it shows an enactment which this step has made due
			return commandFor(change), last(func() { s.submit(refuse, last(tell)) })
		}
	})
}
