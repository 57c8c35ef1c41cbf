// Package pool owns the payments that wait for a batch. They come from four places:
//
//   - own payments, from this node's clients, which it spreads to all in runs or forwards to the coming proposers;
//   - runs, which validators have spread, and which any proposer can pick from;
//   - offered payments, which peers forward because this node is about to propose;
//   - owed payments, which the fallback re-includes from orphans that a new fork parted from.
//
// Package httpapi has checked own payments before they come here, and the ledger says which may enter a batch.
// The pool checks the signatures of runs and offers.
//
// A Pool has no clock and starts no goroutine. It is safe for concurrent use.
package pool

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// ErrFull means that there is no room for a payment now. It may be sent again.
var ErrFull = errors.New("too many payments are waiting")

// Limits bound a pool, in payments.
type Limits struct {
	// Own bounds the payments held for clients. The last quarter is kept for those that are
	// sure to pay a fee, and one sender gets a quarter at most.
	Own int
	// Offered bounds the payments held for any validators, of which one gets half at most.
	// Half as many again are kept for them by stake, and a quarter as many for all guests together.
	Offered int
	// Batch is the most that one proposal can use, and so the most worth checking for it.
	Batch int
}

// DefaultLimits suits a chain whose batches hold up to maxBatch payments.
func DefaultLimits(maxBatch int) Limits {
	// The floor lets one sender run well over 10,000 nonces ahead on any chain.
	// The ceiling is three seconds of what one node can take in, and every block walks all that it holds.
	const floor, ceiling = 1 << 17, 1 << 19
	return Limits{Own: min(max(floor, 2*maxBatch), ceiling), Offered: max(floor, 4*maxBatch), Batch: maxBatch}
}

// Head reads the ledger's head, which a reset can move back.
type Head interface {
	Head(chain.Key) (account chain.Account, exists bool, at chain.BatchRef)
	// HeadAccounts gives the nonce ledger.NoAccount for an address that does not exist.
	HeadAccounts(n int, address func(i int) *chain.Key) []chain.Account
	// HeadSenders is HeadAccounts for payments whose places are known.
	HeadSenders(n int, sender func(i int) (*chain.Key, ledger.Places)) []chain.Account
	// HeadSize counts the accounts.
	HeadSize() int
	Fee() uint64
}

// A Pool holds waiting payments.
type Pool struct {
	chainID  chain.Hash
	verifier chain.Verifier
	head     Head
	limits   Limits
	fee      uint64
	// scarce says that new accounts are rationed, and paused that the node's disk is short of room.
	scarce, paused atomic.Bool

	// holding is held for the whole of a Hold, and guards seen and scratch. It is taken after checking and before scan.
	holding sync.Mutex
	seen    seen
	scratch struct {
		entries []runEntry
		claims  []chain.Claim
	}

	// checking is held for the whole of a Check. It is taken before scan.
	checking sync.Mutex

	// scan is held to walk the lists, which only grow meanwhile. It is taken
	// before mu. Walks ask the ledger, so they leave mu free for the deciding loop.
	scan     sync.Mutex
	lineup   lineup
	openings openings
	owed     []chain.Payment

	mu      sync.Mutex
	own     ownList
	offers  offerList
	runs    []*Run
	drafted drafted
	// owedReady is how many of owed could enter a batch when last counted.
	owedReady int
	// proposed is the batch being voted on, until the lineup has followed it.
	proposed *chain.Batch
}

// New returns an empty pool.
func New(chainID chain.Hash, v chain.Verifier, head Head, limits Limits) *Pool {
	return &Pool{
		chainID: chainID, verifier: v, head: head, limits: limits, fee: head.Fee(),
		own:    ownList{ids: map[chain.Hash]struct{}{}, senders: map[chain.Key]sender{}, refused: map[chain.Key]refusal{}},
		offers: offerList{byPeer: map[Peer]int{}, barredUntil: map[chain.Key]chain.Time{}},
		lineup: newLineup(head.Fee(), limits.Batch), seen: newSeen(limits.Batch),
	}
}

// Prune drops what the ledger's head or the time has settled, and returns how
// many own payments had their nonce used. Call it whenever the head moves.
func (p *Pool) Prune(now chain.Time) (ownSettled int) {
	p.scan.Lock()
	defer p.scan.Unlock()
	p.openings.observe(now, p.head.HeadSize(), p.limits.Batch)
	p.scarce.Store(p.openings.scarce())
	p.pruneOwed(now)
	p.pruneOffers(now)
	p.pruneRuns(now)
	return p.pruneOwn(now)
}

// Len returns how many payments are held for clients, and how many for peers.
func (p *Pool) Len() (own, offered int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.own.payments), p.offers.total
}

// view returns a list as it is now. It stays valid while scan is held.
func view[T any](p *Pool, list *[]T) []T {
	p.mu.Lock()
	defer p.mu.Unlock()
	return *list
}

// filter keeps, in place, the items that pass. An emptied list gives its memory back.
func filter[T any](list []T, keep func(i int, item *T) bool) []T {
	kept := 0
	for i := range list {
		if keep(i, &list[i]) {
			if kept != i {
				list[kept] = list[i]
			}
			kept++
		}
	}
	if kept == 0 {
		return nil
	}
	return list[:kept]
}

// grow makes room for n more. It doubles, where append would copy a long list many times over.
func grow[T any](list []T, n int) []T {
	if cap(list)-len(list) >= n {
		return list
	}
	return slices.Grow(list, max(n, len(list)))
}

// settled reports whether a payment can no longer enter a batch, given its sender's next nonce.
func settled(now chain.Time, payment *chain.Payment, next uint64) bool {
	return (next != ledger.NoAccount && payment.Nonce < next) || payment.ExpiredAt(now)
}

func (p *Pool) offerAccounts(offers []offer) []chain.Account {
	return p.head.HeadAccounts(len(offers), func(i int) *chain.Key { return &offers[i].From })
}

func (p *Pool) ownAccounts(own []ownPayment) []chain.Account {
	return p.head.HeadAccounts(len(own), func(i int) *chain.Key { return &own[i].From })
}

func (p *Pool) nonces(payments []chain.Payment) []uint64 {
	nonces := make([]uint64, len(payments))
	for i, account := range p.head.HeadAccounts(len(payments), func(i int) *chain.Key { return &payments[i].From }) {
		nonces[i] = account.Nonce
	}
	return nonces
}
