package anchor

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

const (
	// ClosedKind is the fact whose body is a Closing in JSON. No block becomes final after it.
	ClosedKind Kind = "closed"
	// PayoutKind is the fact whose body is an api.Payout in JSON. Only the anchor acts on it, so it is not binding.
	PayoutKind Kind = "payout"
)

// ErrClosed refuses whatever needs a running chain.
var ErrClosed = api.Refuse(api.CodeChainClosed, "the chain has closed for good; take your money out with 'kestrel wallet claim'")

// A Closing fixes every payout, together with the ledger at its block. It needs no other entry, so a log that a restore has set back can take it again.
type Closing struct {
	Cause api.ClosingCause `json:"cause"`
	Block chain.Header     `json:"block"`
	// Movements are all since Settled, some of which that ledger may lack. The closing confirms them.
	Settled   chain.Supply     `json:"settled"`
	Movements []chain.Movement `json:"movements,omitempty"`
	// These are as in Escrow.
	Opening   uint64    `json:"opening"`
	Deposited [2]uint64 `json:"deposited"`

	// Index is that of its entry.
	Index uint64 `json:"-"`
	body  chain.Hash
}

// Closing returns the log's, or nil while the chain is open. It never changes.
func (r *roster) Closing() *Closing { return r.escrow.Closing }

// ClosingEntry returns the unsigned one that closes a chain at its checkpoint.
func ClosingEntry(l *Log, cause api.ClosingCause) Entry {
	e := l.escrow
	c := Closing{Cause: cause, Block: l.Checkpoint(), Opening: e.Opening, Deposited: e.Deposited}
	c.Settled, _ = e.SupplyAt(e.Settled)
	for _, m := range e.Between(e.Settled, e.Supply().Movements) {
		c.Movements = append(c.Movements, m.Movement)
	}
	return Entry{Fact: &Fact{Kind: ClosedKind, Body: must.Get(json.Marshal(c)), Binding: true}}
}

// Closing returns the one that the entry holds, or nil.
func (e *Entry) Closing() (*Closing, error) {
	if e.Fact == nil || e.Fact.Kind != ClosedKind {
		return nil, nil
	}
	c := &Closing{Index: e.Index, body: sha256.Sum256(e.Fact.Body)}
	if err := json.Unmarshal(e.Fact.Body, c); err != nil {
		return nil, err
	} else if !e.Fact.Binding {
		return nil, errors.New("a closing must be binding")
	}
	_, err := c.supply()
	return c, err
}

func (c *Closing) supply() (supply chain.Supply, err error) {
	supply = c.Settled
	for _, m := range c.Movements {
		if err = m.Check(); err == nil {
			supply, err = supply.After(new(m.Entry(supply.Movements)))
		}
		if err != nil {
			break
		}
	}
	return supply, err
}

// Unmade returns the movements that a ledger lacks which has made so many.
func (c *Closing) Unmade(made uint64) []chain.Movement {
	return c.Movements[min(made-min(made, c.Settled.Movements), uint64(len(c.Movements))):]
}

// Closed describes the log's closing, or returns nil.
func (l *Log) Closed() *api.Closed {
	c := l.Closing()
	if c == nil {
		return nil
	}
	return &api.Closed{ID: chain.Digest("kestrel/closing/v1", []chain.Hash{l.chainID, c.body}), Cause: c.Cause, Block: c.Block, Balance: l.escrow.Supply().Total}
}

// close takes the closing's word for the books, which a restored log may have only in part.
func (e *Escrow) close(c *Closing, entry *Entry) {
	if e.Supply() != must.Get(c.supply()) {
		e.Base, e.Held = c.Settled, nil
		for _, m := range c.Movements {
			e.move(m, entry)
		}
	}
	e.Opening, e.Deposited = c.Opening, c.Deposited
	e.Closing, e.Confirmed, e.Settled = c, e.Supply().Movements, c.Settled.Movements
}

// checkClosing keeps every sum fixed from the closing on, whatever the anchor signs.
func checkClosing(closed bool, run []Entry) error {
	for i := range run {
		e := &run[i]
		c, err := e.Closing()
		if closed && (c != nil || e.Proof != nil || (e.Fact != nil && e.Fact.Kind == EscrowKind)) {
			err = errors.New("the chain has closed")
		}
		if err != nil {
			return fmt.Errorf("entry %d can't follow: %w", e.Index, err)
		}
		closed = closed || c != nil
	}
	return nil
}

// PayoutEntry returns one as an unsigned entry.
func PayoutEntry(p api.Payout) Entry {
	return Entry{Fact: &Fact{Kind: PayoutKind, Body: must.Get(json.Marshal(p))}}
}

// Payout returns the one that the entry holds, or nil.
func (e *Entry) Payout() (p *api.Payout) {
	if e.Fact == nil || e.Fact.Kind != PayoutKind || json.Unmarshal(e.Fact.Body, &p) != nil {
		return nil
	}
	return p
}
