package pool

import (
	"errors"
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// Gathered is a part's payments, checked and in the order of the batch.
type Gathered struct {
	Payments    []chain.Payment
	IDs         []chain.Hash
	Places      []ledger.Places
	entries     []runEntry
	keys, spare []uint64
}

// A key is the low bits of a nonce, above a payment's place in the part.
const indexBits = 24

var spareGathered = sync.Pool{New: func() any { return new(Gathered) }}

// Release lets the next part use the memory.
func (g *Gathered) Release() { spareGathered.Put(g) }

// Gather lines up a part's payments by rising nonce, which gives each sender's in order with no word on the order
// from the proposer. It checks the signatures that Hold has not, unless this node made the picks itself.
func (p *Pool) Gather(picks Picks, own bool) (*Gathered, error) {
	if picks.Len() >= 1<<indexBits {
		return nil, errors.New("a part has too many payments")
	}
	g := spareGathered.Get().(*Gathered)
	g.entries, g.keys = g.entries[:0], g.keys[:0]
	defer func() { clear(g.entries) }()
	var claims []chain.Claim
	take := func(r *Run, i int) {
		g.keys = append(g.keys, r.payments[i].Nonce<<indexBits|uint64(len(g.entries)))
		if g.entries = append(g.entries, runEntry{r, i}); !own && !r.checked.has(i) {
			claims = append(claims, r.claim(i))
		}
	}
	spelled := p.NewRun([16]byte{}, picks.Spelled, make([]ledger.Places, len(picks.Spelled)))
	for _, some := range append(slices.Clip(picks.Runs), RunPicks{Run: spelled}) {
		for i := 0; some.Chosen == nil && i < some.Run.Len(); i++ {
			take(some.Run, i)
		}
		for i := range some.Chosen.all() {
			if i >= some.Run.Len() {
				return nil, errors.New("a part picks from beyond a run's end")
			}
			take(some.Run, i)
		}
	}
	if len(p.verifier.Forged(claims)) > 0 {
		return nil, errors.New("a part has a payment with a bad signature")
	}
	g.sortByNonce()
	n := len(g.keys)
	g.Payments, g.IDs, g.Places = slices.Grow(g.Payments[:0], n)[:n], slices.Grow(g.IDs[:0], n)[:n], slices.Grow(g.Places[:0], n)[:n]
	for at, key := range g.keys {
		e := g.entries[key&(1<<indexBits-1)]
		g.Payments[at], g.IDs[at], g.Places[at] = *e.payment(), e.run.ids[e.index], e.run.places[e.index]
	}
	return g, nil
}

// sortByNonce is a radix sort that skips the digits in which all nonces agree, which are most.
func (g *Gathered) sortByNonce() {
	const digitBits, digits = 10, 1 << 10
	var differ uint64
	for _, key := range g.keys {
		differ |= key ^ g.keys[0]
	}
	g.spare = slices.Grow(g.spare[:0], len(g.keys))[:len(g.keys)]
	for shift := indexBits; shift < 64; shift += digitBits {
		if differ>>shift%digits == 0 {
			continue
		}
		var starts [digits + 1]int
		for _, key := range g.keys {
			starts[key>>shift%digits+1]++
		}
		for digit := range digits {
			starts[digit+1] += starts[digit]
		}
		for _, key := range g.keys {
			digit := key >> shift % digits
			g.spare[starts[digit]] = key
			starts[digit]++
		}
		g.keys, g.spare = g.spare, g.keys
	}
}
