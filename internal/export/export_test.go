package export_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/export"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/tx"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

var (
	testChain = chain.Hash{1}
	midnight  = chain.TimeOf(time.Date(2030, 1, 31, 0, 0, 0, 0, time.UTC))
)

func fromStart() (string, error) { return api.StartCursor, nil }

// A story is a feed of 30 batches with three postings each, four hours apart. The last of each has the largest numbers and no payee.
type story []api.Posting

func newStory() (s story) {
	for i := range uint64(90) {
		p := api.Posting{
			Cursor: api.Cursor{Seq: 1 + i/3, Index: uint32(i % 3)}, Time: midnight.Add(time.Duration(i/3) * 4 * time.Hour), Kind: api.PostedTransfer,
			ID: chain.Hash{1, byte(i)}, Transaction: chain.Hash{2, byte(i)}, From: &chain.Key{3}, To: &chain.Key{}, Amount: i, WholeReference: &tx.Reference{4},
		}
		if i%3 == 2 {
			p = api.Posting{Cursor: p.Cursor, Time: p.Time, Kind: api.PostedCharge, ID: p.ID, From: p.From, FeeAccount: &chain.Key{5}}
			p.Amount, p.Fee, p.Held, p.Freed, p.Reference = math.MaxUint64, math.MaxUint64-1, math.MaxUint64-2, math.MaxUint64-3, math.MaxUint64-4
		}
		s = append(s, p)
	}
	return s
}

func (s story) page(from, to int) client.FeedPage {
	return client.FeedPage{Postings: s[from:to], Next: s[to-1].Cursor, Time: s[to-1].Time}
}

// feed gives pages of seven, and then waits.
func (s story) feed(ctx context.Context, cursor string, take func(client.FeedPage) error) error {
	for from := 1 + slices.IndexFunc(s, func(p api.Posting) bool { return p.Cursor.String() == cursor }); from < len(s); from += 7 {
		if err := take(s.page(from, min(from+7, len(s)))); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

// finish exports the rest of the story.
func (s story) finish(t *testing.T, sink export.Sink) {
	t.Helper()
	job := export.Job{Feed: s.feed, Sink: sink, Until: &s[len(s)-1].Cursor, SaveEvery: time.Hour, Tell: func(export.Place) {}}
	must.Pass(t, errors.Join(job.Run(t.Context()), sink.Close()))
	if got := sink.Place(); got.Postings != uint64(len(s)) || chain.TimeOf(got.Time) != s[len(s)-1].Time {
		t.Errorf("the export ends at %+v", got)
	}
}

// A countingSink notes how many postings each Save has covered.
type countingSink struct {
	place export.Place
	saves []uint64
	fails error
}

func (c *countingSink) Place() export.Place { return c.place }
func (c *countingSink) Close() error        { return nil }

func (c *countingSink) Save() error {
	c.saves = append(c.saves, c.place.Postings)
	return nil
}

func (c *countingSink) Take(_ context.Context, page client.FeedPage) error {
	c.place.Postings += uint64(len(page.Postings))
	return c.fails
}

func TestAJobSavesWhileTheChainIsIdleAndWhenItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 90*time.Second+time.Millisecond)
		defer stop()
		sink, told := new(countingSink), 0
		job := export.Job{Feed: newStory().feed, Sink: sink, SaveEvery: time.Minute, Tell: func(export.Place) { told++ }}
		if err := job.Run(ctx); !errors.Is(err, export.ErrStopped) || !slices.Equal(sink.saves, []uint64{90, 90}) || told != 90 {
			t.Errorf("a job that is stopped gives %v, after saving %v and telling %d times", err, sink.saves, told)
		}

		gone := errors.New("gone")
		sink = new(countingSink)
		job.Sink, job.Feed = sink, func(_ context.Context, _ string, take func(client.FeedPage) error) error {
			return errors.Join(take(newStory().page(0, 5)), gone)
		}
		if err := job.Run(t.Context()); !errors.Is(err, gone) || !slices.Equal(sink.saves, []uint64{5}) {
			t.Errorf("a feed that fails gives %v, after saving %v", err, sink.saves)
		}

		sink = &countingSink{fails: errors.New("full")}
		job.Sink, job.Feed = sink, newStory().feed
		if err := job.Run(t.Context()); !errors.Is(err, sink.fails) || sink.saves != nil {
			t.Errorf("a sink that fails gives %v, after saving %v", err, sink.saves)
		}
	})
}

func dayOf(at chain.Time) string { return time.UnixMilli(int64(at)).UTC().Format(time.DateOnly) }
