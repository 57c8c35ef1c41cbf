package recorder

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"harbor.example/audit/spec"
)

// ruleStepLimit outlasts the outages that can hold up a change of rules.
const ruleStepLimit = 2 * time.Minute

type object = map[string]any

// ChangeRules proposes a change, has every node approve it, and waits until it has begun.
func (r *Recorder) ChangeRules(ctx context.Context, set map[string]string, notice time.Duration) error {
	return r.steer(ctx, set, notice, spec.Begun, func(id spec.Hash) { r.approve(ctx, id) })
}

// OvertakeRules has a change enacted with a notice and then one with none, and waits until both have begun.
func (r *Recorder) OvertakeRules(ctx context.Context, distant, urgent map[string]string) error {
	const notice = 15 * time.Second
	place := len(r.changes())
	if err := r.steer(ctx, distant, notice, spec.Enacted, func(id spec.Hash) { r.approve(ctx, id) }); err != nil {
		return err
	}
	if err := r.ChangeRules(ctx, urgent, 0); err != nil {
		return err
	}
	if !Await(ctx, ruleStepLimit+notice, func() bool { return r.changes()[place].Stage == spec.Begun }) {
		return fmt.Errorf("the log has no %s for %v", spec.Begun, distant)
	}
	return nil
}

func (r *Recorder) approve(ctx context.Context, id spec.Hash) {
	for _, node := range r.Net.Nodes { // The anchor refuses those with no stake.
		r.tellAnchor(ctx, "/v1/rules/approvals", object{"id": id, "key": node.Key, "signature": node.Secret.Sign(spec.ApprovalDigest(id))})
	}
}

// AbandonRules proposes a change, has one node approve it again and again, and withdraws it.
func (r *Recorder) AbandonRules(ctx context.Context, set map[string]string) error {
	node := r.Net.Nodes[0]
	return r.steer(ctx, set, 0, spec.Withdrawn, func(id spec.Hash) {
		for range r.Net.Nodes {
			r.tellAnchor(ctx, "/v1/rules/approvals", object{"id": id, "key": node.Key, "signature": node.Secret.Sign(spec.ApprovalDigest(id))})
			Sleep(ctx, 250*time.Millisecond)
		}
		r.tellAnchor(ctx, "/v1/rules/withdrawals", object{"id": id})
	})
}

// steer brings a new proposal to a stage. It goes by the log, since any reply may be lost.
func (r *Recorder) steer(ctx context.Context, set map[string]string, notice time.Duration, goal spec.Stage, push func(id spec.Hash)) error {
	earlier := len(r.changes())
	if !Await(ctx, ruleStepLimit+notice, func() bool {
		switch ours := r.changes()[earlier:]; {
		case len(ours) == 0:
			r.tellAnchor(ctx, "/v1/rules/proposals", object{"set": set, "notice_ms": notice.Milliseconds()})
		case ours[0].Stage == goal || ours[0].Stage == spec.Begun && goal == spec.Enacted:
			return true
		case ours[0].Stage == spec.Proposed:
			push(ours[0].ID)
		}
		Sleep(ctx, 200*time.Millisecond)
		return false
	}) {
		return fmt.Errorf("the log has no %s for %v", goal, set)
	}
	return nil
}

func (r *Recorder) tellAnchor(ctx context.Context, path string, body any) {
	_ = r.CallAnchor(ctx, http.MethodPost, path, body, nil) // the log shows what came of it
}

func (r *Recorder) changes() []spec.RuleChange {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.log.Changes)
}

// EpochLength is that of the present epoch.
func (r *Recorder) EpochLength() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.log.EpochLength()
}
