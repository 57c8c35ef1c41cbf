package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/duty/poll"
)

// handBack gives an anchor that has lost entries the next page of them. To one
// that has signed others it shows the proof of that, so that it can stop, or waive them.
func (r *reader) handBack(ctx context.Context, held remote.Holding, roll *chain.Hash, refusal error) error {
	status, err := r.status(ctx)
	if err != nil {
		return err
	}
	var page, withSummary remote.HandBack
	if err := r.loop.call(ctx, func(rep *replica.Replica) {
		page, withSummary = rep.Poll.HandBack(held, status.Entries, r.body.Entries())
		page.Commit = rep.Poll.Commit(held, status.Checkpoint.Height)
	}); err != nil {
		return err
	}
	back, err := r.send(ctx, held, page, &r.body)
	if err == nil && back.Roll != nil {
		*roll = *back.Roll
	}
	if err == nil && back.Waiver != nil {
		var fault error
		err = r.loop.call(ctx, func(rep *replica.Replica) { fault = rep.Poll.Waiver(back.Waiver) })
		if err == nil && fault != nil {
			r.unwaived.Store(&held.Hash)
		}
		return cmp.Or(err, fault, refusal)
	}
	if err == nil && back.WantsSummary {
		back, err = r.send(ctx, held, withSummary, &r.body)
	}
	unwanted := err == nil && back.Entries <= status.Entries
	if answer, _ := errors.AsType[*api.Error](err); (unwanted && back.Roll == nil) || (answer != nil && answer.Code == api.CodeOtherHistory) {
		r.unwaived.Store(&held.Hash)
	}
	if unwanted {
		return refusal
	}
	return err
}

func (r *reader) send(ctx context.Context, held remote.Holding, page remote.HandBack, body *poll.BodySize) (remote.HandedBack, error) {
	began := time.Now()
	back, err := r.anchor.HandBack(ctx, held, page, body.Bytes())
	body.Learn(time.Since(began), err)
	return back, err
}
