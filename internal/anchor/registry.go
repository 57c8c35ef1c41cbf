package anchor

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// cachedSets covers the few cursors in use at once: the checkpoint's, the
// head's, a fork's cutoff and those that peers propose.
const cachedSets = 16

// A Standing is where a key's registrations have left it.
type Standing struct {
	Stake     chain.Stake `json:"stake"`
	NextNonce uint64      `json:"next_nonce"`
}

// A registry holds the registrations in order, and works out the validator set
// after any number of them.
type registry struct {
	founders      []chain.Validator
	maxValidators int
	posted        []posted
	// latest gives each key's newest record. Records are numbered from 1, the
	// founders first and then the registrations.
	latest map[chain.Key]int
	// sets is ordered by last use.
	sets [cachedSets]setAt
}

type posted struct {
	*chain.Registration
	cursorHash chain.Hash
	dueEpoch   uint64
	// seed is the hash of its entry, which covers the anchor's signature.
	seed chain.Hash
	// replaces is the key's record before this one, or 0.
	replaces int
}

type setAt struct {
	cursor uint64
	set    *chain.Set
}

func newRegistry(g *chain.Genesis) registry {
	r := registry{founders: g.Validators, maxValidators: g.MaxValidators, latest: map[chain.Key]int{}}
	for i, v := range g.Validators {
		r.latest[v.Key] = i + 1
	}
	return r
}

func (r *registry) post(registration *chain.Registration, digest, seed chain.Hash, dueEpoch uint64) {
	r.posted = append(r.posted, posted{
		Registration: registration,
		cursorHash:   chain.Digest("kestrel/cursor/v1", []chain.Hash{r.CursorHash(r.Registrations()), digest}),
		dueEpoch:     dueEpoch,
		seed:         seed,
		replaces:     r.latest[registration.Key],
	})
	r.latest[registration.Key] = len(r.founders) + len(r.posted)
}

// Registrations counts the registrations posted so far.
func (r *registry) Registrations() uint64 { return uint64(len(r.posted)) }

// Registration returns the one with a sequence number below Registrations.
func (r *registry) Registration(seq uint64) chain.Registration { return *r.posted[seq].Registration }

// DueEpoch returns the epoch by whose end a registration must be anchored.
func (r *registry) DueEpoch(seq uint64) uint64 { return r.posted[seq].dueEpoch }

// CursorHash returns the rolling hash of the first cursor registrations.
func (r *registry) CursorHash(cursor uint64) chain.Hash {
	if cursor == 0 {
		return chain.Hash{}
	}
	return r.posted[cursor-1].cursorHash
}

// SetAt returns the validator set after the first cursor registrations.
// The cursor must not be past Registrations.
func (r *registry) SetAt(cursor uint64) *chain.Set {
	i := 0
	for i < cachedSets-1 && r.sets[i].set != nil && r.sets[i].cursor != cursor {
		i++
	}
	found := r.sets[i]
	if found.set == nil || found.cursor != cursor {
		found = setAt{cursor, r.buildSet(cursor)}
	}
	copy(r.sets[1:i+1], r.sets[:i])
	r.sets[0] = found
	return found.set
}

// buildSet reads only what never changes, so it also works on a frozen copy.
func (r *registry) buildSet(cursor uint64) *chain.Set {
	included := slices.Clip(r.posted)[:cursor]
	replaced := make([]bool, 1+len(r.founders)+len(included))
	for _, p := range included {
		replaced[p.replaces] = true
	}
	var candidates []chain.Validator
	for i, v := range r.founders {
		if !replaced[1+i] {
			candidates = append(candidates, v)
		}
	}
	for i, p := range included {
		if !replaced[1+len(r.founders)+i] && p.Stake > 0 {
			candidates = append(candidates, p.Validator())
		}
	}
	return chain.NewSet(candidates, r.maxValidators)
}
