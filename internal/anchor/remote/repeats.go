package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

// A registration can be posted only once, and a key removed only once, so sending either again is harmless.
// But the anchor then refuses the second copy. When that may have happened, the log says what became of the first.

// clockSlack allows for the anchor's clock being set, or moving to another member, during a call.
const clockSlack = 10 * time.Second

// Register posts a signed registration.
func (c *Client) Register(ctx context.Context, r chain.Registration, token string) (Posted, error) {
	return c.postOnce(ctx, call{path: "/v1/registrations", token: token, body: r}, r.Key, func(logged chain.Registration) bool { return logged == r })
}

// Remove takes a key's stake, and bars it for good. It takes the operator's token.
func (c *Client) Remove(ctx context.Context, token string, key chain.Key) (Posted, error) {
	return c.postOnce(ctx, call{path: "/v1/removals", token: token, body: Removal{key}}, key, func(logged chain.Registration) bool { return logged.Imposed() })
}

func (c *Client) postOnce(ctx context.Context, post call, key chain.Key, isOurs func(chain.Registration) bool) (posted Posted, err error) {
	post.method = http.MethodPost
	began := time.Now()
	copies, err := c.send(ctx, post, &posted)
	if err == nil || copies == 0 || (settles(err) && copies == 1) {
		return posted, err
	}
	recent, failure := c.postedSince(ctx, began)
	for r, seq := range recent {
		if r.Key == key && isOurs(r) {
			return c.placeOf(ctx, seq, r)
		}
	}
	if failure != nil || !settles(err) {
		return posted, fmt.Errorf("%w; it may have been posted all the same", err)
	}
	return posted, err
}

// RegisterAll posts any number of registrations in order. After an error, the
// replies cover those that are known to have been judged.
func (c *Client) RegisterAll(ctx context.Context, registrations []chain.Registration, token string) (all []Reply, err error) {
	for part := range slices.Chunk(registrations, MaxRegistrations) {
		var replies []Reply
		began := time.Now()
		copies, err := c.send(ctx, call{method: http.MethodPost, path: "/v1/registrations", token: token, body: part}, &replies)
		if err == nil && len(replies) != len(part) {
			err = fmt.Errorf("the anchor gave %d replies to %d registrations", len(replies), len(part))
		}
		if err == nil && copies > 1 {
			err = c.mend(ctx, began, part, replies)
		}
		if err != nil {
			return all, err
		}
		all = append(all, replies...)
	}
	return all, nil
}

// mend replaces the refusals of registrations that an earlier copy of their call had posted.
func (c *Client) mend(ctx context.Context, began time.Time, registrations []chain.Registration, replies []Reply) error {
	if !slices.ContainsFunc(replies, func(r Reply) bool { return r.Error != nil }) {
		return nil
	}
	recent, err := c.postedSince(ctx, began)
	for i, r := range registrations {
		if seq, logged := recent[r]; logged && replies[i].Error != nil && err == nil {
			replies[i] = Reply{Posted: new(Posted)}
			*replies[i].Posted, err = c.placeOf(ctx, seq, r)
		}
	}
	return err
}

// postedSince returns the seq of each registration that the log has gained since a time, and of a few before.
func (c *Client) postedSince(ctx context.Context, began time.Time) (map[chain.Registration]uint64, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	recent, seq, since := map[chain.Registration]uint64{}, status.Registrations.Posted, status.Time.Add(-time.Since(began)-clockSlack)
	for end := status.Entries; end > 0; {
		count := min(end, MaxPage/8)
		end -= count
		entries, err := c.PastEntries(ctx, end, int(count))
		if uint64(len(entries)) != count {
			return recent, cmp.Or(err, errors.New("the anchor gave too few entries"))
		}
		for _, e := range slices.Backward(entries) {
			if e.Time < since {
				return recent, nil
			} else if e.Registration != nil {
				seq--
				recent[*e.Registration] = seq
			}
		}
	}
	return recent, nil
}

func (c *Client) placeOf(ctx context.Context, seq uint64, r chain.Registration) (Posted, error) {
	record, err := c.Registration(ctx, seq)
	if err == nil && record.Registration != r {
		err = errors.New("the anchor's answers disagree")
	}
	if err != nil {
		return Posted{}, fmt.Errorf("it was posted as registration %d, but looking that up failed: %w", seq, err)
	}
	return record.Posted, nil
}
