package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/client/internal/trust"
)

// A FeedPage is some of the chain's final postings in a row. It may have none, since the cursor passes idle batches too.
type FeedPage struct {
	Postings []api.Posting
	// Next is the cursor after the page, and no later posting is dated before Time.
	Next api.Cursor
	Time chain.Time
}

// Postings gives take all final postings after a cursor, oldest first, until ctx ends or take fails. An empty cursor is the chain's
// start, with the opening balances. Save each page's Next together with its postings, and none is taken twice or left out.
//
// It checks whole batches against the anchor's signature, so one node is enough, and no node can add, change or hide a posting.
// If no node has what follows the cursor, it fails with a Refusal. While no node answers, it warns Config.Log.
func (c *Client) Postings(ctx context.Context, cursor string, take func(FeedPage) error) error {
	if _, ok := api.ParseCursor(cursor); !ok && cursor != "" && cursor != api.StartCursor {
		return api.Refuse(api.CodeBadRequest, "%.60q is not a cursor that a node gave out", cursor)
	}
	group, ctx := errgroup.WithContext(ctx)
	ctx, stop := context.WithCancel(ctx)
	f, stretches := &feed{Client: c, cursor: cursor}, make(chan *provenStretch)
	group.Go(func() error { // it downloads the next stretch while the last is taken
		defer close(stretches)
		for {
			s, err := f.next(ctx)
			if err != nil {
				return err
			}
			select {
			case stretches <- s:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	})
	var err error
	for s := range stretches {
		if err = s.pages(c.ChainID(), take); err != nil {
			break
		}
	}
	stop()
	return cmp.Or(err, group.Wait())
}

// A provenStretch is a page of opening balances, or else final batches with their rules.
type provenStretch struct {
	opening *FeedPage
	after   api.Cursor
	batches []chain.Batch
	book    *chain.RuleBook
}

// pages cuts a large batch, whose postings would take more memory than it does.
func (s *provenStretch) pages(chainID chain.Hash, take func(FeedPage) error) (err error) {
	if s.opening != nil {
		return take(*s.opening)
	}
	left := 0
	for i := range s.batches {
		left += s.batches[i].Len()
	}
	page := FeedPage{Postings: make([]api.Posting, 0, min(left, api.MaxFeedPage))}
	for i := range s.batches {
		b := &s.batches[i]
		for from := s.after.FirstIn(&b.Header); from < b.Len(); {
			to := min(b.Len(), from+api.MaxFeedPage-len(page.Postings))
			entries := b.Body[from*chain.EntrySize : to*chain.EntrySize]
			if page.Postings, err = api.AppendPostings(page.Postings, chainID, &b.Header, s.book.At(b.Header.Seq), from, entries); err != nil {
				return err
			}
			if left, from = left-(to-from), to; len(page.Postings) == api.MaxFeedPage {
				if err := take(FeedPage{page.Postings, api.CursorAt(b.Header.Ref(), uint32(to-1)), b.Header.Time}); err != nil {
					return err
				}
				page.Postings = make([]api.Posting, 0, min(left, api.MaxFeedPage))
			}
		}
	}
	last := &s.batches[len(s.batches)-1].Header
	return take(FeedPage{page.Postings, api.EndOf(last.Ref()), last.Time})
}

// A feed downloads and checks what follows its cursor.
type feed struct {
	*Client
	cursor string
	// book has the rules of every batch up to tip, which is anchored.
	book *chain.RuleBook
	tip  chain.BatchRef
	// stay grows only when no node has given news in time, so the link is slow.
	stay nodes.Stay
}

var errNothingNew = errors.New("it has no later batch")

// next goes round the nodes while none has news, so that one which lags or lies can't hold the feed up.
func (f *feed) next(ctx context.Context) (s *provenStretch, err error) {
	answered, warned := time.Now(), time.Now()
	for ctx.Err() == nil {
		err := nodes.Retry(ctx, func() error {
			var idle, pruned, slow bool
			began := time.Now()
			err := f.nodes.Sweep(ctx, func(node string) (err error) {
				s, err = f.askOf(ctx, node)
				idle, pruned, slow = idle || errors.Is(err, errNothingNew), pruned || nodes.HasCode(err, api.CodeGone), slow || errors.Is(err, nodes.ErrOutstayed)
				return err
			})
			if err != nil && slow {
				f.stay = f.stay.Longer()
			} else if err == nil && time.Since(began) < f.nodes.LongestStay(ctx)/2 {
				f.stay = nodes.Stay{}
			}
			if err == nil || (idle && !pruned) { // a node with nothing new is behind, if another has pruned past the cursor
				answered = time.Now()
				return nil
			} else if min(time.Since(answered), time.Since(warned)) > f.nodes.Absence() {
				warned = time.Now()
				cmp.Or(f.log, slog.Default()).Warn("the feed of postings is held up", "for", time.Since(answered).Round(time.Second), "cause", err)
			}
			return err
		})
		if err != nil || s != nil {
			return s, err
		}
		nodes.Pause(ctx, f.nodes.Patience/100) // in case no node waits as it was asked to
	}
	return nil, context.Cause(ctx)
}

func (f *feed) askOf(ctx context.Context, node string) (*provenStretch, error) {
	query, answer := url.Values{"cursor": {f.cursor}, "timeout": {f.nodes.Patience.String()}}, nodes.RawAnswer{Most: api.MaxFeedProof, Stay: f.stay}
	if err := f.nodes.Call(ctx, node+"/v1/postings/proof?"+query.Encode(), f.nodes.Patience, nil, &answer); err != nil {
		return nil, err
	}
	if from, isOpening := api.GenesisPlace(f.cursor); isOpening {
		return f.opening(answer.Bytes, from)
	}
	after, _ := api.ParseCursor(f.cursor)
	batches, err := api.ReadFeedBatches(answer.Bytes, after)
	if err != nil || len(batches) == 0 {
		return nil, cmp.Or(err, errNothingNew)
	}
	last := batches[len(batches)-1].Header.Ref()
	if err := f.checkFinal(ctx, node, last); err != nil {
		return nil, nodes.Plain(err)
	}
	f.cursor = api.EndOf(last).String()
	return &provenStretch{after: after, batches: batches, book: f.book}, nil
}

func (f *feed) opening(answer []byte, from uint64) (*provenStretch, error) {
	run, err := api.ReadGenesisRun(answer, f.nodes.Genesis.LedgerRoot)
	if err != nil {
		return nil, err
	} else if run.Number != min(from, run.Total-1)/api.GenesisRunSize {
		return nil, errors.New("it gave other opening balances than were asked for")
	}
	page := FeedPage{Time: f.nodes.Genesis.Time}
	page.Postings, page.Next = run.AppendPostings(nil, f.nodes.Genesis, from, api.GenesisRunSize)
	f.cursor = page.Next.String()
	return &provenStretch{opening: &page}, nil
}

// checkFinal shows that a batch is anchored, and brings the book up to it.
func (f *feed) checkFinal(ctx context.Context, node string, batch chain.BatchRef) error {
	if batch.Seq > f.tip.Seq {
		book, block, _, err := f.finalRules(ctx, node)
		if err != nil {
			return err
		} else if block.Tip.Seq < batch.Seq {
			return fmt.Errorf("it gave batch %d as final, and proves only %d", batch.Seq, block.Tip.Seq)
		}
		f.book, f.tip = book, block.Tip
	}
	if f.tip.Seq-batch.Seq <= trust.HeadersAtOnce && f.trust.CheckAncestor(ctx, node, batch, f.tip) == nil {
		return nil
	}
	// The node may be an archive with a gap before that tip.
	return f.trust.CheckAncestor(ctx, node, batch, f.trust.FirstTip(ctx, batch.Seq, f.tip))
}
