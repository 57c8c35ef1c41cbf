package remote

import (
	"context"
	"net/http"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// A RuleProposal is the body of POST /v1/rules/proposals.
type RuleProposal struct {
	Set      chain.Settings `json:"set"`
	NoticeMS int64          `json:"notice_ms"`
}

// A RuleApproval is the body of POST /v1/rules/approvals.
type RuleApproval struct {
	ID chain.Hash `json:"id"`
	chain.Approval
}

// A RuleWithdrawal is the body of POST /v1/rules/withdrawals.
type RuleWithdrawal struct {
	ID chain.Hash `json:"id"`
}

// DescribeRules returns all that a log shows of the rules.
func DescribeRules(log *anchor.Log) api.Rules {
	inForce := log.Rules()
	inForce.Epoch, inForce.MaxValidators = log.EpochLength(), log.SeatsAt(log.Registrations())
	rules := api.Rules{InForce: inForce.Settings(), Changes: []api.Enactment{}}
	takeHold := func(date chain.Time, next chain.Rules) {
		if set := next.Since(inForce); len(set) > 0 {
			rules.TakingHold, inForce = append(rules.TakingHold, api.TakingHold{Set: set, Date: date}), next
		}
	}
	next := log.Rules()
	next.Epoch = inForce.Epoch
	takeHold(0, next)
	next.Epoch = log.NextEpochLength()
	takeHold(log.Epoch().Ends, next)
	takeHold(log.Epoch().Ends.Add(log.NextEpochLength()), log.Rules())
	for _, e := range log.Rulebook().Enactments() {
		rules.Changes = append(rules.Changes, api.Enactment{ID: e.ID, RuleChange: e.RuleChange, Date: e.Date, Begun: e.Begun > 0})
	}
	if open := log.Rulebook().Proposal(); open != nil {
		set := log.Approvers()
		rules.Proposal = &api.Proposal{ID: open.ID, RuleChange: open.RuleChange, Time: open.Time, ApprovedBy: []chain.Key{}, TotalStake: set.Total()}
		approvals, stake := open.ApprovalsIn(set, func(chain.Key) bool { return true })
		for _, approval := range approvals {
			rules.Proposal.ApprovedBy = append(rules.Proposal.ApprovedBy, approval.Key)
		}
		rules.Proposal.ApprovedStake = stake
	}
	return rules
}

// Rules returns those in force, and the changes of them.
func (c *Client) Rules(ctx context.Context) (rules api.Rules, err error) {
	err = c.do(ctx, call{path: "/v1/rules"}, &rules)
	return rules, err
}

// ProposeRules opens a proposal. It takes the operator's token. Like the two calls below, it may be repeated.
func (c *Client) ProposeRules(ctx context.Context, token string, set chain.Settings, notice time.Duration) (api.Rules, error) {
	return c.changeRules(ctx, "proposals", token, RuleProposal{set, notice.Milliseconds()})
}

// ApproveRules posts a validator's approval of the open proposal.
func (c *Client) ApproveRules(ctx context.Context, id chain.Hash, validator chain.Signer) (api.Rules, error) {
	return c.changeRules(ctx, "approvals", "", RuleApproval{id, chain.Approve(id, validator)})
}

// WithdrawRules ends the open proposal. It takes the operator's token.
func (c *Client) WithdrawRules(ctx context.Context, token string, id chain.Hash) (api.Rules, error) {
	return c.changeRules(ctx, "withdrawals", token, RuleWithdrawal{id})
}

func (c *Client) changeRules(ctx context.Context, step, token string, body any) (rules api.Rules, err error) {
	err = c.do(ctx, call{method: http.MethodPost, path: "/v1/rules/" + step, token: token, body: body}, &rules)
	return rules, err
}
