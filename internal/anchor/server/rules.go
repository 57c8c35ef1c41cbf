package server

import (
	"cmp"
	"net/http"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/keys"
)

func (s *server) getRules(r *http.Request) (any, error) {
	return lookUp(r.Context(), s.shared, (*service.Desk).Rules)
}

func (s *server) postRuleProposal(r *http.Request) (any, error) {
	proposal := remote.RuleProposal{NoticeMS: chain.DefaultNotice.Milliseconds()}
	if err := readJSON(r, maxRequestBytes, "proposal", &proposal); err != nil {
		return nil, err
	}
	if account, given := proposal.Set["fee_account"]; given {
		if _, err := keys.ParseAddressAsRead(account); err != nil {
			return nil, api.Refuse(api.CodeBadRequest, "fee_account: %v", err)
		}
	}
	return call(r.Context(), s.shared, func(s *service.Service, done func(api.Rules, error)) { s.Desk().ProposeRules(proposal, done) })
}

func (s *server) postRuleApproval(r *http.Request) (any, error) {
	var approval remote.RuleApproval
	if err := readJSON(r, maxRequestBytes, "approval", &approval); err != nil {
		return nil, err
	}
	// Anyone may post one, so a forgery must not reach the service's lock.
	if s.checks.Enter(r.Context(), intake.ClientOf(r)) != nil {
		return nil, errStopping
	}
	signed := keys.Verifier{}.Verify(approval.Claim(approval.ID))
	if s.checks.Leave(); !signed {
		return nil, api.Refuse(api.CodeBadRequest, "the approval is not signed by its key for that change")
	}
	return call(r.Context(), s.shared, func(s *service.Service, done func(api.Rules, error)) { s.Desk().ApproveRules(approval, done) })
}

func (s *server) postRuleWithdrawal(r *http.Request) (any, error) {
	var withdrawal remote.RuleWithdrawal
	if err := readJSON(r, maxRequestBytes, "withdrawal", &withdrawal); err != nil {
		return nil, err
	}
	return call(r.Context(), s.shared, func(s *service.Service, done func(api.Rules, error)) { s.Desk().WithdrawRules(withdrawal.ID, done) })
}

func ruleGauges(log *anchor.Log, gauge func(name, help string, value float64)) {
	var proposed, next float64
	if log.Rulebook().Proposal() != nil {
		proposed = 1
	}
	coming := log.Rulebook().ToCome()
	if len(coming) > 0 {
		next = float64(slices.MinFunc(coming, func(a, b anchor.Enactment) int { return cmp.Compare(a.Date, b.Date) }).Date) / 1000
	}
	gauge("rules_proposed", "1 while a change of rules waits for approvals.", proposed)
	gauge("rules_begun", "The changes of rules that have begun.", float64(len(log.Rulebook().Enactments())-len(coming)))
	gauge("rules_next_timestamp_seconds", "The date of the next enacted change of rules, or 0.", next)
}
