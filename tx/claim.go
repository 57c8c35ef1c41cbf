package tx

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
)

// WorthQueries ask for all that says what an account has, and who may take it.
var WorthQueries = []Query{{Kind: KindSettings}, {Kind: KindGrant}, {Kind: KindHold}}

// A Worth proves those records and the balance, after one batch.
type Worth struct {
	Account chain.Key         `json:"account"`
	Batch   chain.BatchHeader `json:"batch"`
	Records Proof             `json:"records"`
	// Pages follow that of Records, if the account is too large for one proof. Each is sent and stored as a Worth of its own.
	Pages []*Worth `json:"-"`
}

// Verify returns the sum of the account's balance and all that it has reserved. The caller must know that the batch is anchored.
func (w *Worth) Verify() (_ *View, sum uint64, _ error) {
	view, tally, err := w.addTo(Tally{})
	for _, page := range w.Pages {
		if err == nil && (page.Account != w.Account || page.Batch != w.Batch) {
			err = errors.New("its pages are not all of one account and one batch")
		} else if err == nil {
			_, tally, err = page.addTo(tally)
		}
	}
	if err != nil {
		return nil, 0, err
	} else if !tally.Done {
		return nil, 0, ErrPageSkipped
	}
	return view, view.Account.Balance + tally.Reserved, nil
}

// addTo leaves out the later Pages.
func (w *Worth) addTo(tally Tally) (*View, Tally, error) {
	view, err := w.Records.Verify(&w.Batch, w.Account)
	if err == nil {
		_, err = view.Settings()
	}
	switch {
	case err != nil:
	case view.page != nil:
		tally, _, err = tally.With(view)
	default:
		tally.Reserved, err = view.Reserved()
		tally.Done = true
	}
	return view, tally, err
}

// A Claim asks the anchor of a closed chain to pay all of an account to an address.
type Claim struct {
	Worth
	To chain.Key `json:"to"`
	// Warrant is the controller's, of Hash. The exit of To needs none.
	Warrant Warrant `json:"warrant,omitempty"`
}

// Hash covers the closing's ID, so that nobody can be led to sign a claim while the chain runs.
func (c *Claim) Hash(chainID, closing chain.Hash) chain.Hash {
	return chain.Digest("kestrel/claim/v1", []chain.Hash{chainID, closing, chain.Hash(c.Account), chain.Hash(c.To)})
}

// Posts returns the claim for each page. Only the last is paid.
func (c *Claim) Posts() []*Claim {
	posts := []*Claim{c}
	for _, page := range c.Pages {
		posts = append(posts, &Claim{*page, c.To, c.Warrant})
	}
	return posts
}

// Verify checks that one of a claim's Posts is by right. It returns the account's balance, and the tally of its holds with that post.
func (c *Claim) Verify(v chain.Verifier, chainID, closing chain.Hash, before Tally) (balance uint64, _ Tally, _ error) {
	view, tally, err := c.addTo(before)
	switch {
	case err != nil:
		return 0, before, err
	case c.Account == chain.ExitOf(c.To):
	case c.Account.IsExit():
		err = fmt.Errorf("that is not the exit of %s", c.To)
	case c.To == chain.Key{}:
		err = errors.New("the claim names nobody to pay")
	default:
		_, err = view.CheckWarrant(v, c.Warrant, c.Hash(chainID, closing))
	}
	return view.Account.Balance, tally, err
}

// GatherWorth returns the worth of a large account, given a source of its pages. A failure of that is returned as it is.
func GatherWorth(pageAt func(Cursor) (*Worth, error)) (*Worth, error) {
	var pages []*Worth
	for pager := (Pager{}); !pager.Done; {
		page, err := pageAt(pager.Next)
		if err != nil {
			return nil, err
		}
		view, err := page.Records.Verify(&page.Batch, page.Account)
		if err == nil {
			pager, err = pager.With(view)
		}
		if err != nil {
			return nil, err
		}
		pages = append(pages, page)
	}
	pages[0].Pages = pages[1:]
	return pages[0], nil
}
