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
)

const (
	// entryBytes is a little over a proof's size in CBOR.
	entryBytes   = 512
	leastEntries = 16
	firstBody    = 32 << 10
	// quickHandBack leaves a body of twice the size far within the anchor's patience.
	quickHandBack = 2 * time.Second
)

// A bodySize finds how much one request can take through the link and any proxy. It doubles until a request fails, and then only falls.
type bodySize struct {
	bytes  int
	capped bool
}

func (b *bodySize) entries() int { return max(b.bytes/entryBytes, leastEntries) }

func (b *bodySize) learn(took time.Duration, err error) {
	_, refused := errors.AsType[*api.Error](err)
	switch {
	case err != nil && !refused:
		b.bytes, b.capped = max(b.bytes/2, entryBytes/2), true
	case err == nil && took < quickHandBack && !b.capped:
		b.bytes = min(2*b.bytes, remote.MaxPage*entryBytes)
	}
}

// handBack gives an anchor that has lost entries the next page of them. To one
// that has signed others it shows the proof of that, so that it can stop, or waive them.
func (r *reader) handBack(ctx context.Context, held remote.Holding, roll *chain.Hash, refusal error) error {
	status, err := r.status(ctx)
	if err != nil {
		return err
	}
	var page, withSummary remote.HandBack
	if err := r.loop.call(ctx, func(rep *replica.Replica) {
		log := rep.Anchor()
		page = remote.PageToHandBack(log, min(status.Entries, held.Len-1), r.body.entries())
		page.Notice, page.Footing = rep.Poll.Feed.SavedNotice(), rep.Poll.Footing()
		withSummary = remote.HandBack{Summary: rep.Poll.Copy.Base(), Lineage: log.Lineage()}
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
		return cmp.Or(err, fault, refusal)
	}
	if err == nil && back.WantsSummary {
		back, err = r.send(ctx, held, withSummary, &r.body)
	}
	if err == nil && back.Entries <= status.Entries {
		return refusal
	}
	return err
}

func (r *reader) send(ctx context.Context, held remote.Holding, page remote.HandBack, body *bodySize) (remote.HandedBack, error) {
	began := time.Now()
	back, err := r.anchor.HandBack(ctx, held, page, body.bytes)
	body.learn(time.Since(began), err)
	return back, err
}
