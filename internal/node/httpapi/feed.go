package httpapi

import (
	"errors"
	"math"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/store"
)

const defaultFeedPage = 1000

// getFeed answers as soon as it has a posting, or more to go through, or else when the wait is over.
func (rd *reader) getFeed(c *call) error {
	limit, err := c.count("limit", defaultFeedPage, api.MaxFeedPage)
	if err != nil {
		return err
	}
	page := api.Feed{Postings: []api.Posting{}}
	f := &feedWatch{reader: rd}
	f.opening = func(run *api.GenesisRun, from uint64) {
		var next api.Cursor
		page.Postings, next = run.AppendPostings(page.Postings, rd.Genesis, from, limit)
		f.next = next.String()
	}
	f.room = func(walked int) int {
		if walked >= scannedPayments {
			return 0
		}
		return limit - len(page.Postings)
	}
	f.take = func(header *chain.BatchHeader, first int, entries []byte) error {
		longer, err := api.AppendPostings(page.Postings, rd.chainID, header, rd.Store.RulesOf(header.Ref()), first, entries)
		if err == nil {
			page.Postings = longer
		}
		return err
	}
	f.found = func() bool { return len(page.Postings) > 0 }
	if err := f.follow(c); err != nil {
		return err
	}
	page.Next, page.More = f.next, f.more
	return c.answer(func() (any, error) { return page, nil })
}

// getFeedProof answers with what the postings are made of, which a client can check.
func (rd *reader) getFeedProof(c *call) error {
	var body []byte
	f := &feedWatch{reader: rd, wholeBatches: true}
	f.opening = func(run *api.GenesisRun, _ uint64) { body = run.Append(nil) }
	f.room = func(walked int) int {
		if walked >= api.FeedProofEntries {
			return 0
		}
		return math.MaxInt32
	}
	f.take = func(header *chain.BatchHeader, _ int, entries []byte) error {
		body = api.AppendFeedBatch(body, header, entries)
		return nil
	}
	f.found = func() bool { return len(body) > 0 }
	if err := f.follow(c); err != nil {
		return err
	}
	return c.send("application/octet-stream", body)
}

// A feedWatch is an inquiry for what follows a cursor of the feed. Each look goes on where the last ended.
type feedWatch struct {
	*reader
	// wholeBatches has it go back to the start of its cursor's batch.
	wholeBatches bool
	// opening takes opening balances, and take some entries of a batch.
	opening func(run *api.GenesisRun, from uint64)
	take    func(header *chain.BatchHeader, first int, entries []byte) error
	// room is how many entries it can take at once, after a look has walked so many.
	room  func(walked int) int
	found func() bool

	next        string
	more, waits bool
}

func (f *feedWatch) follow(c *call) error {
	wait, err := parseTimeout(c.query("timeout"))
	if err != nil {
		return err
	}
	f.next, f.waits = strings.ToLower(c.query("cursor")), wait > 0
	from, isOpening := api.GenesisPlace(f.next)
	if !isOpening {
		return f.pursue(c, f, wait)
	}
	if from > 0 && f.next != api.CursorAt(f.Genesis.Header().Tip, uint32(from-1)).String() {
		return api.Refuse(api.CodeBadRequest, "the cursor is of another chain")
	}
	run, err := f.genesisRun(c, from)
	if err == nil {
		f.opening(run, from)
		f.more = true
	}
	return err
}

func (f *feedWatch) look(c *call) (bool, error) {
	if f.found() {
		return true, nil // a reset came into the last look, which changes nothing that is final
	}
	err := c.work(f.walk)
	switch {
	case f.found():
		f.more = f.more || err != nil // the next call meets the error, if it lasts
		return true, nil
	case errors.Is(err, store.ErrNotFound):
		return false, history.ErrBusy // a batch has just been pruned
	}
	return f.more || !f.waits, err
}

func (f *feedWatch) glance(seen, now *history.Chain) news {
	if now.FinalHeight != seen.FinalHeight {
		return worthALook
	}
	return noNews
}

func (f *feedWatch) walk() error {
	stretch, err := f.past.FinalAfter(f.next, scannedBatches)
	if err != nil {
		return err
	}
	at, walked := stretch.After, 0
	if f.wholeBatches {
		at = api.Cursor{}
	}
	f.more = true
	for batches := stretch.Batches; len(batches) > 0; f.next = at.String() {
		room := f.room(walked)
		if room == 0 {
			return nil
		}
		header, entries, err := f.finalEntries(batches[0], at, room)
		if err != nil {
			return err
		}
		first, count := at.FirstIn(&header), len(entries)/chain.EntrySize
		if err := f.take(&header, first, entries); err != nil {
			return err
		}
		if walked += count; first+count < int(header.Count) {
			at = api.CursorAt(batches[0], uint32(first+count-1))
		} else {
			at, batches = api.EndOf(batches[0]), batches[1:]
		}
	}
	f.more = stretch.More
	return nil
}

// finalEntries returns a final batch's header, and at most so many of its entries that follow a cursor.
func (rd *reader) finalEntries(batch chain.BatchRef, after api.Cursor, most int) (chain.BatchHeader, []byte, error) {
	var entries []byte
	var err error
	header, kept := rd.Store.BatchHeader(batch.ID)
	if first := after.FirstIn(&header); !kept {
		err = store.ErrNotFound
	} else if count := min(most, int(header.Count)-first); count > 0 {
		entries, err = rd.Store.Entries(batch.ID, first, count)
	}
	entries, err = archive.OrArchived(rd.past.Past, entries, err, func() (old []byte, err error) {
		header, old, err = rd.past.Past.Entries(batch, after, most)
		return old, err
	})
	return header, entries, err
}
