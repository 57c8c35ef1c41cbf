package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// headStart is how long one stream's node has to list a batch before the others are asked too, and share the link.
const headStart = 100 * time.Millisecond

// watch follows some nodes' events until ctx ends.
func (r *run) watch(ctx context.Context) {
	for w := newWatchers(r.roster, r.now()); ; {
		var toldAt time.Duration
		r.with(func() { toldAt = r.toldAt })
		for _, s := range w.step(r.now(), toldAt) {
			following, leave := context.WithCancel(ctx)
			s.leave = leave
			r.tasks.Go(func() {
				defer s.ended.Store(true)
				// Whatever the cause, the remedy is another node.
				if err := r.follow(ctx, following, s); errors.Is(err, api.ErrCutOff) {
					r.lose(ctx, s.node)
				}
			})
		}
		if !pause(ctx, retryGap) {
			return
		}
	}
}

// follow reads a stream until following ends. What it has begun to learn goes on until ctx does.
func (r *run) follow(ctx, following context.Context, s *stream) error {
	node := s.node
	url := r.roster.urls[node]
	events, err := r.client.open(following, url+"/v1/events", nil)
	if err != nil {
		return err
	}
	defer events.Body.Close()
	if err := r.catchUp(ctx, node); err != nil {
		return err
	}
	return api.ReadEvents(events.Body, func(name string, data []byte) error {
		if name == "" {
			return nil // a node that is alive but has no news is swapped too
		}
		s.heardAt.Store(int64(r.now()))
		defer func() { s.heardAt.Store(int64(r.now())) }()
		switch name {
		case api.EventBlock:
			return decoded(data, func(block api.Block) error { return r.learn(ctx, node, block) })
		case api.EventFinal:
			return decoded(data, func(final api.Final) error { r.addFinal(final); return nil })
		case api.EventReset:
			return decoded(data, func(reset api.Reset) error { r.onReset(ctx, reset.Fork, reset.FirstDiscarded); return nil })
		}
		return nil
	})
}

func decoded[T any](data []byte, use func(T) error) error {
	var value T
	if err := json.Unmarshal(data, &value); err != nil {
		return err
	}
	return use(value)
}

// catchUp learns the blocks that were announced while no stream was open.
func (r *run) catchUp(ctx context.Context, node int) error {
	status, err := r.client.Status(ctx, r.roster.urls[node])
	if err != nil || (status.Fork == r.before.Fork && status.Height <= r.before.Height) {
		return err
	}
	block, err := r.client.Block(ctx, r.roster.urls[node], status.Height)
	if err != nil {
		return err
	}
	return r.learn(ctx, node, block)
}

// learn takes in a block, after any of its ancestors that were missed.
func (r *run) learn(ctx context.Context, node int, newest api.Block) error {
	if r.hasBlock(newest.Hash) {
		return nil
	}
	url := r.roster.urls[node]
	blocks := []api.Block{newest}
	for b := newest; b.Height > 1 && !r.hasBlock(b.Parent) && (b.Fork > r.before.Fork || b.Height > r.before.Height+1); {
		var err error
		if b, err = r.client.Block(ctx, url, blocks[len(blocks)-1].Height-1); err != nil {
			return err
		}
		if b.Hash != blocks[len(blocks)-1].Parent {
			break // the node has reset meanwhile, or lies; the check finds out which
		}
		blocks = append(blocks, b)
	}
	for _, block := range slices.Backward(blocks) {
		for _, id := range block.Batches {
			if err := r.learnBatch(ctx, url, id); err != nil {
				return err
			}
		}
		// No stream may have been open when the nodes told of a reset.
		r.onReset(ctx, block.Fork, block.Height)
		if index, carried := r.addBlock(&block); countPayments(carried) > 0 {
			r.errand(func() { r.probe(ctx, node, index, carried) })
		}
	}
	return nil
}

// learnBatch finds this part's payments in a batch, unless that is done.
func (r *run) learnBatch(ctx context.Context, url string, id chain.Hash) error {
	mine := make(chan struct{})
	defer close(mine)
	if first, asked := r.listing.LoadOrStore(id, mine); asked {
		select {
		case <-first.(chan struct{}):
		case <-time.After(headStart):
		}
	}
	if r.hasBatch(id) {
		return nil
	}
	listing, whole, err := r.ownLines(ctx, url, id)
	if err != nil || !r.addBatch(id, listing) || r.record.Transcript == nil {
		return err
	}
	if !whole {
		listing = nil
	}
	done := make(chan struct{})
	r.with(func() { r.transcribing = append(r.transcribing, done) })
	r.tasks.Go(func() { defer close(done); r.transcribe(ctx, id, listing) })
	return nil
}

// ownLines returns a listing with all of this part's payments in a batch, and whether it is the whole one.
func (r *run) ownLines(ctx context.Context, url string, id chain.Hash) (listing api.Listing, whole bool, err error) {
	if r.Plain {
		results, err := r.client.results(ctx, url, id)
		listing = api.NewListing(chain.Hash{}, len(results))
		for i := range results {
			listing = listing.Append(api.NewLine(0, &results[i].ID, results[i].Paid))
		}
		return listing, false, err
	}
	var query string
	if part := r.Plan.Part; r.Plan.parts() > 1 {
		query = fmt.Sprintf("?from_reference=%d&to_reference=%d", r.record.reference(part, 0), r.record.reference(part, math.MaxUint32))
	}
	listing, err = r.client.listing(ctx, url, id, query)
	return listing, query == "", err
}

// errand runs a task that the drain waits for.
func (r *run) errand(f func()) {
	r.errands.Add(1)
	r.tasks.Go(func() { defer r.errands.Add(-1); f() })
}
