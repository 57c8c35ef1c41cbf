package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/google/renameio/v2"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
)

const bookVersion = 1

// A book stands in for the exchange's database. Saving it whole stands in for a
// transaction: credits, their payments' IDs and the cursor change together or not at all.
type book struct {
	mu   sync.Mutex
	path string
	// held are the uncredited payments that were found within Earlier.
	held []heldCredit
	// upgraded says that the release before has last saved the book.
	upgraded bool
	// leadsTo has the name on each URL's last page.
	leadsTo map[string]string
	// Any of these may be nil.
	own       map[chain.Key]bool
	newKey    func() chain.Key
	customers *customers
	hook      *webhook

	Version int        `json:"version"`
	Chain   chain.Hash `json:"chain"`
	Account chain.Key  `json:"account"`
	// AnchorKey is the anchor's newest, unless that is still the first.
	AnchorKey chain.Key `json:"anchor_key,omitzero"`
	// Balances are by customer number.
	Balances map[uint64]uint64 `json:"balances"`
	// Credited is a unique key on the payment's ID, since every node reports every deposit.
	Credited map[chain.Hash]bool `json:"credited"`
	Cursors  map[string]string   `json:"cursors"`
	// Starts gives the block from which each node was read.
	Starts map[string]chain.Height `json:"starts"`
	// Unbroken gives a cursor from which each node was read with nothing left out.
	Unbroken map[string]string `json:"unbroken"`
	// Named gives the URL under which each node counts as a witness.
	Named map[string]string `json:"named"`
	Gaps  []gap             `json:"gaps"`
	// Judged is how far the blocks that may hold deposits have either come from two nodes or been put in Doubts.
	Judged string `json:"judged"`
	// Doubts are kept until no one node can have hidden a deposit in them.
	Doubts  []gap          `json:"doubts"`
	Earlier earlierReading `json:"earlier,omitzero"`
	// Watched stands for the addresses that the cursors have been read for.
	Watched chain.Hash `json:"watched,omitzero"`
	// Posts says that some run has had a webhook, so that every credit goes into the Outbox.
	Posts bool `json:"posts,omitempty"`
	// Outbox has the credits that the webhook has yet to accept.
	Outbox []credit `json:"outbox,omitempty"`
}

type credit struct {
	Payment  chain.Hash `json:"payment"`
	Customer uint64     `json:"customer,string"`
	Amount   uint64     `json:"amount,string"`
}

func openBook(path string, chainID chain.Hash, account chain.Key) (*book, error) {
	b := &book{
		path: path, Version: bookVersion, Chain: chainID, Account: account,
		Balances: map[uint64]uint64{}, Credited: map[chain.Hash]bool{}, Cursors: map[string]string{}, Starts: map[string]chain.Height{},
		Unbroken: map[string]string{}, Named: map[string]string{}, leadsTo: map[string]string{},
	}
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return b, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, b); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if b.Version != bookVersion || b.Chain != chainID || b.Account != account {
		return nil, fmt.Errorf("%s is the book of another version, chain or account", path)
	}
	return b, b.noteUpgrade(text)
}

// followKey takes a client that has called nobody yet, and so knows only the anchor's first key.
func (b *book) followKey(c *client.Client) {
	first := c.AnchorKey()
	b.newKey = func() chain.Key {
		if key := c.AnchorKey(); key != first {
			return key
		}
		return b.AnchorKey
	}
}

func (b *book) cursor(node string) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.Cursors[node]
}

// start returns the block from which a node was read. With no cursor, that is the first which it has now.
func (b *book) start(node string, first chain.Height) chain.Height {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.Cursors[node] == "" {
		b.Starts[node] = first
	}
	return b.Starts[node]
}

// credit takes the page that follows a node's cursor.
func (b *book) credit(node string, page client.Page) error {
	return b.take(page, func() {
		if _, met := b.Cursors[node]; !met && page.FromHeight > 1 {
			b.noteNewcomer(node)
		}
		if _, known := b.Unbroken[node]; b.Cursors[node] == "" && page.FromHeight <= 1 {
			b.Unbroken[node] = ""
		} else if b.Cursors[node] == "" || !known {
			b.Unbroken[node] = page.Next
		}
		if !b.isWitness(node, cmp.Or(page.Node, node)) {
			b.Unbroken[node] = page.Next
		}
		b.Cursors[node] = page.Next
	})
}

// creditGap takes the page that follows the start of a gap.
func (b *book) creditGap(from string, page client.Page) error {
	return b.take(page, func() {
		for i := range b.Gaps {
			if b.Gaps[i].From == from {
				b.Gaps[i].From = page.Next
			}
		}
	})
}

func (b *book) take(page client.Page, moveOn func(), fresh ...credit) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, outcome := range page.Outcomes {
		// A page also has the exchange's own payments, and overdrafts, which are anchored but did not pay.
		p, id := outcome.Payment, outcome.Receipt.ID
		if customer, isDeposit := b.customerOf(p); isDeposit && outcome.Receipt.Status == chain.StatusFinal && !b.Credited[id] {
			if c := (credit{id, customer, p.Amount}); !b.Earlier.includes(outcome.Cursor()) {
				fresh = append(fresh, c)
			} else if err := b.hold(c); err != nil {
				return err
			}
		}
	}
	fresh = slices.DeleteFunc(fresh, func(c credit) (repeated bool) {
		if repeated = b.Credited[c.Payment]; !repeated {
			b.Credited[c.Payment] = true
			b.Balances[c.Customer] += c.Amount
		}
		return repeated
	})
	if b.Posts = b.Posts || b.hook != nil; b.Posts {
		b.Outbox = append(b.Outbox, fresh...)
	}
	if b.hook != nil && fresh != nil {
		hint(b.hook.due)
	}
	cursors, gaps, doubts, judged := maps.Clone(b.Cursors), slices.Clone(b.Gaps), slices.Clone(b.Doubts), b.Judged
	moveOn()
	b.narrowGaps()
	b.narrowDoubts()
	if fresh == nil && maps.Equal(cursors, b.Cursors) && slices.Equal(gaps, b.Gaps) && slices.Equal(doubts, b.Doubts) && judged == b.Judged {
		return nil
	}
	if err := b.save(); err != nil {
		return err
	}
	for _, c := range fresh {
		log.Printf("credited %d to customer %d for payment %s", c.Amount, c.Customer, c.Payment)
	}
	return nil
}

func (b *book) save() error {
	if b.newKey != nil {
		b.AnchorKey = b.newKey()
	}
	text, err := json.MarshalIndent(b, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(b.path, text, 0o600)
}
