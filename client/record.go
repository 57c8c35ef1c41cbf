package client

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/sharedlog"
)

// spareLines is how many outdated lines a record's file may gather before it is written afresh.
const spareLines = 256

// A claim is a signed payment's hold on its nonce.
type claim struct {
	Payment chain.Payment `json:"payment"`
	// Sent says that nodes may have it, so that any wallet with this record may send it again.
	Sent bool `json:"sent,omitempty"`
	// Chosen says that its order named the nonce, and so may repeat an earlier order.
	Chosen bool `json:"chosen,omitempty"`
}

// A change is one line of a record.
type change struct {
	Claim *claim `json:"claim,omitempty"`
	// Release is a payment that has turned out not to use its nonce.
	Release *chain.Payment `json:"release,omitempty"`
	// Floor says that anchored state has used every nonce below it.
	Floor uint64 `json:"floor,omitempty"`
}

// A record is what a wallet has signed, and has not yet seen anchored. A reset or a node that lags
// shows a nonce as unused when it is not, and the record keeps the wallet from believing that.
type record struct {
	// turn is a lock that a context can give up on.
	turn chan struct{}
	// file is nil if the record lasts only as long as the process.
	file *sharedlog.Log[change]

	claims map[uint64][]claim
	floor  uint64
	// next is where the search for a free nonce goes on.
	next uint64
}

func newRecord(file *sharedlog.Log[change]) *record {
	return &record{turn: make(chan struct{}, 1), file: file, claims: map[uint64][]claim{}}
}

// use runs f alone among all the goroutines and processes that share the record, with all that they have saved.
func (r *record) use(ctx context.Context, f func() error) error {
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if r.file == nil {
		return f()
	}
	unlock, err := r.file.Lock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	changes, anew, err := r.file.Read()
	if err != nil {
		return fmt.Errorf("read the wallet's record, which can be deleted once its payments are final or dropped: %w", err)
	}
	if anew {
		clear(r.claims)
		r.next = 0
	}
	r.apply(changes)
	return f()
}

// save returns once the changes would outlast a power cut.
func (r *record) save(changes ...change) error {
	if r.file == nil || len(changes) == 0 {
		r.apply(changes)
		return nil
	}
	err := r.file.Append(changes...)
	if err == nil {
		if r.apply(changes); r.file.Len() > 4*len(r.claims)+spareLines {
			err = r.file.Replace(r.summary())
		}
	}
	if err != nil {
		return fmt.Errorf("save the wallet's record: %w", err)
	}
	return nil
}

func (r *record) summary() []change {
	changes := []change{{Floor: r.floor}}
	for _, c := range r.from(0) {
		changes = append(changes, change{Claim: &c})
	}
	return changes
}

func (r *record) apply(changes []change) {
	floor := r.floor
	for _, c := range changes {
		switch {
		case c.Claim != nil && (c.Claim.Payment.Nonce >= r.floor || c.Claim.Chosen):
			r.drop(&c.Claim.Payment)
			r.claims[c.Claim.Payment.Nonce] = append(r.claims[c.Claim.Payment.Nonce], *c.Claim)
		case c.Release != nil:
			r.drop(c.Release)
			r.next = min(r.next, c.Release.Nonce)
		}
		r.floor = max(r.floor, c.Floor)
	}
	if r.floor > floor {
		maps.DeleteFunc(r.claims, func(nonce uint64, _ []claim) bool { return nonce < r.floor })
	}
}

func (r *record) drop(p *chain.Payment) {
	if r.claims[p.Nonce] = slices.DeleteFunc(r.claims[p.Nonce], func(c claim) bool { return c.Payment == *p }); len(r.claims[p.Nonce]) == 0 {
		delete(r.claims, p.Nonce)
	}
}

func (r *record) find(p *chain.Payment) (claim, bool) {
	if i := slices.IndexFunc(r.claims[p.Nonce], func(c claim) bool { return c.Payment == *p }); i >= 0 {
		return r.claims[p.Nonce][i], true
	}
	return claim{Payment: *p}, false
}

// from returns the claims from a nonce on, in order.
func (r *record) from(lowest uint64) (claims []claim) {
	for _, nonce := range slices.Sorted(maps.Keys(r.claims)) {
		if nonce >= lowest {
			claims = append(claims, r.claims[nonce]...)
		}
	}
	return claims
}

// free returns the first n nonces from lowest on that nothing claims.
func (r *record) free(lowest uint64, n int) (nonces []uint64) {
	for nonce := max(r.next, r.floor, lowest); len(nonces) < n; nonce++ {
		if r.claims[nonce] == nil {
			nonces = append(nonces, nonce)
		}
	}
	if n > 0 {
		r.next = nonces[0]
	}
	return nonces
}

// passed returns the floor for an anchored nonce. That is nodes' word, so it counts
// only as far as the wallet's own payments, and a lie can't spoil the record for good.
func (r *record) passed(anchored uint64) (floor uint64) {
	for nonce := range r.claims {
		if nonce < anchored {
			floor = max(floor, nonce+1)
		}
	}
	return floor
}
