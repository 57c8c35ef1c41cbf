package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// ErrBadCursor means that a page cursor or event ID is not one that a node gave out.
var ErrBadCursor = errors.New("not a cursor that a node gave out")

// A Query asks for one page of an account's payments.
type Query struct {
	Account chain.Key
	// These are as in a Party.
	Failed, SentOnly bool
	// Cursor is the last page's Next, or empty for the first page.
	Cursor string
	Limit  int
	// FinalOnly leaves out blocks that are not anchored.
	FinalOnly   bool
	NewestFirst bool
}

// Party returns whose payments are asked for.
func (q Query) Party() Party { return Party{q.Account, q.Failed, q.SentOnly} }

// A cursor is a payment's place. It names the batch, so it means the same on
// every node, and a reset that replaces the batch can't go unnoticed.
type cursor struct {
	seq   uint64
	index uint32
	id    uint64
}

const (
	cursorFormat = "%d-%d-%016x"
	endOfBatch   = math.MaxUint32
)

func cursorAt(ref chain.BatchRef, index uint32) cursor {
	return cursor{ref.Seq, index, binary.BigEndian.Uint64(ref.ID[:])}
}

func (c cursor) String() string { return fmt.Sprintf(cursorFormat, c.seq, c.index, c.id) }

func (c cursor) compare(other cursor) int {
	return cmp.Or(cmp.Compare(c.seq, other.seq), cmp.Compare(c.index, other.index))
}

// A sighting is a place, and where its batch stood when it was found.
type sighting struct {
	place
	standing
}

// Payments returns a page of the payments to and from an account that are in blocks.
// A page that reaches the newest block also has those that a reset has taken out of theirs.
func (h *History) Payments(q Query) (api.AccountHistory, error) {
	before := h.Chain()
	page, found, err := h.findPage(q)
	if err != nil {
		return page, err
	}
	page.Payments = make([]api.AccountPayment, 0, len(found))
	for _, at := range found {
		payment, ours, err := h.readSighting(q.Account, at)
		if err != nil {
			return api.AccountHistory{}, err
		}
		if ours {
			page.Payments = append(page.Payments, payment)
		}
	}
	if atHead := (q.NewestFirst && q.Cursor == "") || (!q.NewestFirst && !page.More); q.FinalOnly || !atHead {
		return page, nil
	}
	page.Reverted, page.RevertedMore, err = h.reverted(q.Party(), q.Limit, before.Height)
	if err == nil && !h.stillAt(&before) {
		err = ErrBusy // a payment that moved between the two lists could be in neither
	}
	return page, err
}

// stillAt reports that no reset or carry has come since an earlier summary.
func (h *History) stillAt(before *Chain) bool {
	now := h.Chain()
	return now.Fork == before.Fork && now.Orphaned == before.Orphaned
}

func (h *History) findPage(q Query) (page api.AccountHistory, found []sighting, err error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	top := h.line.head()
	if q.FinalOnly {
		top = h.line.block(h.line.final)
	}
	// The page lies strictly between these.
	after, before := cursorAt(h.line.block(h.line.start()).tip, endOfBatch), cursorAt(top.tip, endOfBatch)
	start, end := &after, &before
	if q.NewestFirst {
		start, end = end, start
	}
	page.FromHeight = h.line.start() + 1
	if q.Cursor != "" {
		given, err := h.parseCursor(q.Cursor, after, top.tip.Seq)
		switch {
		case err != nil:
			return page, nil, err
		case given.compare(before) <= 0:
			*start = given
		case q.NewestFirst:
			return page, nil, ErrBusy
		default: // from a node that is further on
			page.Next = q.Cursor
			return page, nil, nil
		}
	}
	next := *end
	first, last := runsOf(h.line.between(max(after.seq, 1)-1, before.seq))
	err = h.index.find(search{byAccount, q.Account, first, last, q.NewestFirst}, func(at place) bool {
		here := cursorAt(at.batch.BatchRef, at.index)
		if at.batch.height == 0 || (q.SentOnly && !at.sender) || here.compare(after) <= 0 || here.compare(before) >= 0 {
			return true
		}
		page.More = len(found) == q.Limit
		if page.More {
			last := found[len(found)-1]
			next = cursorAt(last.batch.BatchRef, last.index)
			return false
		}
		found = append(found, sighting{at, h.standingOf(at.batch)})
		return true
	})
	if slices.ContainsFunc(found, func(at sighting) bool { return h.line.doubts(at.height) }) {
		return page, nil, errDoubted
	}
	page.Next = next.String()
	return page, found, err
}

// parseCursor judges a cursor's batch only up to a seq, since above the final one it may be this node's that a reset has discarded.
func (h *History) parseCursor(text string, oldest cursor, through uint64) (c cursor, err error) {
	if _, err := fmt.Sscanf(text, cursorFormat, &c.seq, &c.index, &c.id); err != nil || c.String() != text {
		return c, ErrBadCursor
	}
	if c.compare(oldest) < 0 {
		return c, fmt.Errorf("%w: it keeps blocks from height %d, and the cursor is older", ErrGone, h.line.start()+1)
	}
	if id := h.line.idAt(c.seq); c.seq <= through && !id.IsZero() && cursorAt(chain.BatchRef{ID: id}, 0).id != c.id {
		return c, fmt.Errorf("%w: a reset discarded the cursor's batch", ErrGone)
	}
	return c, nil
}

// readSighting needs no lock. ours is false for another account's payment, which shares the index's tag.
func (h *History) readSighting(account chain.Key, at sighting) (payment api.AccountPayment, ours bool, err error) {
	p, result, err := h.readStored(at.place, at.height != 0)
	payment = api.AccountPayment{Payment: p, Receipt: h.receipt(at.standing, p.ID(h.chainID), at.place, &p, result)}
	return payment, Lists(account, &p), err
}
