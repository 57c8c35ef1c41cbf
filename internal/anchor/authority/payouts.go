package authority

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/tx"
)

// Payouts are those of a closed chain. No summary ends past a closing, so the log holds all their entries.
type Payouts struct {
	// entries has the index of each, and byID the same.
	entries []uint64
	byID    map[string]uint64
	sum     uint64
}

// Payouts returns the log's, for reading only.
func (es *Escrow) Payouts() *Payouts { return &es.payouts }

// Sum adds them up.
func (p *Payouts) Sum() uint64 { return p.sum }

// note takes the log's next entry.
func (p *Payouts) note(e *anchor.Entry) {
	if payout := e.Payout(); payout != nil {
		if p.byID == nil {
			p.byID = map[string]uint64{}
		}
		p.entries, p.byID[payout.ID], p.sum = append(p.entries, e.Index), e.Index, p.sum+payout.Amount
	}
}

// Page lists up to limit after a cursor. It starts over at one that is not of this log, since a restore may have put others in their places.
func (p *Payouts) Page(log *anchor.Log, cursor string, limit uint64) api.Payouts {
	cursorAt := func(count uint64) string {
		if count == 0 {
			return ""
		}
		return fmt.Sprintf("%d-%s", count, log.HashAt(p.entries[count-1]+1))
	}
	number, _, _ := strings.Cut(cursor, "-")
	from, _ := strconv.ParseUint(number, 10, 64)
	if from > uint64(len(p.entries)) || cursorAt(from) != cursor {
		from = 0
	}
	until := min(from+limit, uint64(len(p.entries)))
	page := api.Payouts{Closing: log.Closed().ID, Payouts: []api.Payout{}, Next: cursorAt(until)}
	for _, index := range p.entries[from:until] {
		page.Payouts = append(page.Payouts, *log.Entries(index, 1)[0].Payout())
	}
	return page
}

// A Claim is one that Claims.Check has passed.
type Claim struct {
	closing     chain.Hash
	account, to chain.Key
	// worth is the account's in a ledger that has made so many movements.
	worth, made uint64
}

// ErrOpen refuses a call that is for a closed chain.
var ErrOpen = api.Refuse(api.CodeChainOpen, "the chain has not closed, so money leaves it by a withdrawal")

// ErrMorePages says that a page of a claim has been taken, and is not its last.
var ErrMorePages = errors.New("the claim has more pages")

// Claims checks those on a closed chain. It is safe for concurrent use.
type Claims struct {
	mu sync.Mutex
	// tallies are of the claims that come in pages. They are facts of a ledger, so repeats and rivals can't spoil one.
	tallies map[claimed]tx.Tally
}

type claimed struct {
	batch   chain.BatchRef
	account chain.Key
}

// Check needs only a frozen log, so that a forgery never holds an Authority up.
func (cs *Claims) Check(log *anchor.Log, v chain.Verifier, c *tx.Claim) (Claim, error) {
	closed := log.Closed()
	if closed == nil {
		return Claim{}, ErrOpen
	} else if c.Batch.Ref() != closed.Block.Tip {
		return Claim{}, api.Refuse(api.CodeBadProof, "the proof is of batch %d, and not of the batch %d at which the chain has closed", c.Batch.Seq, closed.Block.Tip.Seq)
	}
	balance, tally, err := cs.add(c, func(before tx.Tally) (uint64, tx.Tally, error) { return c.Verify(v, log.ChainID(), closed.ID, before) })
	switch {
	case errors.Is(err, tx.ErrPageSkipped):
		return Claim{}, api.Refuse(api.CodeNotReady, "%v; post them in order from the first, also after the anchor has restarted", err)
	case err != nil:
		return Claim{}, api.Refuse(api.CodeBadProof, "%v", err)
	case !tally.Done:
		return Claim{}, ErrMorePages
	}
	return Claim{closed.ID, c.Account, c.To, balance + tally.Reserved, c.Records.Supply.Movements}, nil
}

func (cs *Claims) add(c *tx.Claim, verify func(tx.Tally) (uint64, tx.Tally, error)) (uint64, tx.Tally, error) {
	if c.Records.Page == nil {
		return verify(tx.Tally{})
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	of := claimed{c.Batch.Ref(), c.Account}
	balance, tally, err := verify(cs.tallies[of])
	if err == nil {
		if cs.tallies == nil {
			cs.tallies = map[claimed]tx.Tally{}
		}
		cs.tallies[of] = tally
	}
	return balance, tally, err
}

// A Paying is what came of a Claim.
type Paying struct {
	api.PaidOut
	Err error
}

// DraftPayouts judges claims in order, and returns a nil change if none adds an entry.
func (es *Escrow) DraftPayouts(now chain.Time, claims []Claim) (*Change, []Paying) {
	results, closed := make([]Paying, len(claims)), es.log.Closed()
	t := till{log: es.log, logged: &es.payouts, drafted: map[string]api.Payout{}}
	for i, c := range claims {
		if closed == nil || closed.ID != c.closing {
			results[i].Err = api.Refuse(api.CodeNotReady, "the anchor's log has changed since the claim was checked")
			continue
		}
		payout := api.Payout{ID: c.account.String(), Account: c.account, To: c.to, Amount: c.worth}
		// Only a proof shows how many movements the ledger has made, so the first claim brings the refunds.
		for _, m := range es.log.Closing().Unmade(c.made) {
			if m.Kind == chain.MovementDeposit {
				t.refund(m)
			} else if m.Kind == chain.MovementClaim && m.To == c.to && c.account.IsExit() {
				payout.Amount -= min(payout.Amount, m.Amount)
			}
		}
		results[i] = t.pay(payout)
	}
	if len(t.entries) == 0 {
		return nil, results
	}
	return es.Draft(now, t.entries...), results
}

// A till is a closed escrow as the payouts that are drafted so far would leave it.
type till struct {
	log     *anchor.Log
	logged  *Payouts
	drafted map[string]api.Payout
	entries []anchor.Entry
	sum     uint64
}

func (t *till) refund(deposit chain.Movement) {
	id := "deposit:" + deposit.ID
	if _, isLogged := t.logged.byID[id]; !isLogged {
		t.pay(api.Payout{ID: id, Deposit: deposit.ID, Amount: deposit.Amount})
	}
}

func (t *till) pay(p api.Payout) Paying {
	if index, isLogged := t.logged.byID[p.ID]; isLogged {
		return Paying{PaidOut: api.PaidOut{Payout: *t.log.Entries(index, 1)[0].Payout(), Earlier: true}}
	}
	if first, isDrafted := t.drafted[p.ID]; isDrafted {
		return Paying{PaidOut: api.PaidOut{Payout: first, Earlier: true}}
	}
	if left := t.log.Escrow().Supply().Total - t.logged.sum - t.sum; p.Amount > left {
		return Paying{Err: api.Refuse(api.CodeBadProof, "the escrow has only %d left of the %d that is claimed, so the validators have signed a false ledger", left, p.Amount)}
	}
	if p.Amount > 0 {
		t.drafted[p.ID], t.entries, t.sum = p, append(t.entries, anchor.PayoutEntry(p)), t.sum+p.Amount
	}
	return Paying{PaidOut: api.PaidOut{Payout: p}}
}
