// Package export owns copies of the feed of postings in other stores. A sink saves postings and
// its place in the feed in one step, so each is there exactly once, wherever a run is killed.
package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
)

// A Place says how far an export has got.
type Place struct {
	Chain chain.Hash `json:"chain"`
	// From is the cursor at which it began, and Next the one after its last posting.
	From string `json:"from"`
	Next string `json:"next"`
	// Postings counts them. It has all that are dated before Time, and after From.
	Postings uint64    `json:"postings"`
	Time     time.Time `json:"complete_before"`
}

// after returns the place after some postings.
func (p Place) after(postings int, next api.Cursor, at chain.Time) Place {
	p.Postings, p.Next, p.Time = p.Postings+uint64(postings), next.String(), timeOf(at)
	return p
}

func (p Place) checkChain(chainID chain.Hash) error {
	if p.Chain != chainID {
		return fmt.Errorf("it holds an export of chain %s, and not of %s", p.Chain, chainID)
	}
	return nil
}

func timeOf(at chain.Time) time.Time { return time.UnixMilli(int64(at)).UTC() }

// A Start gives the cursor at which a new export begins.
type Start func() (cursor string, err error)

func (start Start) place(chainID chain.Hash) (Place, error) {
	cursor, err := start()
	return Place{Chain: chainID, From: cursor, Next: cursor}, err
}

// A Sink is a store that an export goes to. After an error it may only be closed.
type Sink interface {
	// Place is after the last page that it took.
	Place() Place
	// Take adds the page that follows Place. It may be lost until Save, but only together with its place.
	Take(context.Context, client.FeedPage) error
	Save() error
	Close() error
}

// A Job copies a feed into a sink.
type Job struct {
	// Feed is a client's Postings.
	Feed func(ctx context.Context, cursor string, take func(client.FeedPage) error) error
	Sink Sink
	// Until, unless it is nil, is a cursor at or past which the job ends.
	Until *api.Cursor
	// SaveEvery is the longest that a posting waits for readers to see it.
	SaveEvery time.Duration
	// Tell is given the place once a second.
	Tell func(Place)
}

// Run returns nil once it has reached Until. Unless the sink has failed, it saves what it has before it returns.
func (j Job) Run(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	pages, ended, from := make(chan client.FeedPage, 4), error(nil), j.Sink.Place().Next
	go func() {
		defer close(pages)
		ended = j.Feed(ctx, from, func(page client.FeedPage) error {
			select {
			case pages <- page:
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	}()
	defer func() {
		stop()
		for range pages {
		}
	}()
	saves, tellings := time.NewTicker(j.SaveEvery), time.NewTicker(time.Second)
	defer saves.Stop()
	defer tellings.Stop()
	for err := error(nil); !j.isDone(); {
		select {
		case page, open := <-pages:
			if !open {
				return cmp.Or(j.Sink.Save(), stoppedOr(ctx, ended))
			}
			err = j.Sink.Take(ctx, page)
		case <-saves.C:
			err = j.Sink.Save()
		case <-tellings.C:
			j.Tell(j.Sink.Place())
		}
		if err != nil {
			return err
		}
	}
	return j.Sink.Save()
}

// ErrStopped means that a job's context has ended.
var ErrStopped = errors.New("the export was stopped")

func stoppedOr(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return ErrStopped
	}
	return err
}

func (j Job) isDone() bool {
	next, isCursor := api.ParseCursor(j.Sink.Place().Next)
	return j.Until != nil && isCursor && next.Compare(*j.Until) >= 0
}
