package tx

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx/trie"
)

// A Cursor is where the next page of an account's grants and holds begins: after the record with this kind and key.
// The zero one asks for the first page.
type Cursor struct {
	Kind  Kind
	Order chain.OrderKey
}

// FirstPage is the zero Cursor's text. Any other is its record's key in hex, without the account's index.
const FirstPage = "first"

func (c Cursor) String() string {
	if c == (Cursor{}) {
		return FirstPage
	}
	key := RecordKey(0, c.Kind, c.Order)
	return hex.EncodeToString(key[KindPrefix-1:])
}

// ParseCursor undoes String.
func ParseCursor(text string) (c Cursor, _ error) {
	if text == FirstPage {
		return c, nil
	}
	var key trie.Key
	given, err := hex.DecodeString(text)
	if err != nil || len(given) != len(key[KindPrefix-1:]) || Kind(given[0]) > KindHold {
		return c, fmt.Errorf("want %q, or the next that an earlier page gave", FirstPage)
	}
	copy(key[KindPrefix-1:], given)
	_, c.Kind, c.Order = SplitKey(key)
	return c, nil
}

// Keys returns those between which an account has the grants and holds that follow the cursor.
func (c Cursor) Keys(account uint32) (after, before trie.Key) {
	return RecordKey(account, c.Kind, c.Order), RecordKey(account, KindOrder, chain.OrderKey{})
}

// A Tally goes through the pages of an account that has too many grants and holds for one proof.
type Tally struct {
	// Next asks for the next page, until the tally is Done.
	Next Cursor
	Done bool
	// Reserved adds up the holds so far.
	Reserved uint64
}

// ErrPageSkipped means that a sound page begins beyond the last.
var ErrPageSkipped = errors.New("a page of the account's grants and holds is missing")

// With returns the tally after a view's page, and the records that are new to it.
func (t Tally) With(v *View) (_ Tally, added []trie.Record, _ error) {
	after, before := t.Next.Keys(v.index)
	switch {
	case v.page == nil:
		return t, nil, fmt.Errorf("%w: it has no page of grants and holds", ErrNotCovered)
	case t.Done || v.page.Last.Compare(after) <= 0:
		return t, nil, nil
	case v.page.First.Compare(after) > 0:
		return t, nil, ErrPageSkipped
	}
	for _, r := range v.page.Records {
		if r.Key.Compare(after) > 0 && r.Key.Compare(before) < 0 {
			added, t.Reserved = append(added, r), t.Reserved+HeldBy(r)
		}
	}
	if t.Done = v.page.Last.Compare(before) >= 0; !t.Done {
		_, t.Next.Kind, t.Next.Order = SplitKey(v.page.Last)
	}
	return t, added, nil
}

// A Pager is a Tally that keeps the records.
type Pager struct {
	Tally
	records *trie.Trie
}

// With returns the pager after a view's page. It refuses a short one, with which a node could keep a reader busy.
func (p Pager) With(v *View) (Pager, error) {
	tally, added, err := p.Tally.With(v)
	next := Pager{tally, p.records.With(added)}
	if err == nil && !next.Done && next.records.Sum().Bytes < p.records.Sum().Bytes+trie.PageBytes/2 {
		err = errors.New("a page of grants and holds is cut short")
	}
	return next, err
}

// Listed returns the view with the pager's records as all of its grants and holds.
func (p Pager) Listed(v *View) *View {
	listed := *v
	listed.parts = slices.Concat(v.parts, []part{{Query{Kind: KindGrant}.Prefix(v.index), p.records}, {Query{Kind: KindHold}.Prefix(v.index), p.records}})
	return &listed
}
