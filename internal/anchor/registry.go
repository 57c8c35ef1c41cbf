package anchor

import (
	"cmp"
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

// A registry holds the registrations since a base in order, and works out the validator set after any
// number of them. It answers for a cursor before its base as for the base, so that no message can make it
// panic. That lets no retired set pass, since a block names its set by hash.
type registry struct {
	base stakes
	// firstSeats is the largest set that genesis allows.
	firstSeats int
	posted     []posted
	// latest gives each key's newest record. Records are numbered from 1, the
	// base's first and then the registrations.
	latest map[chain.Key]int
	// sets is ordered by last use.
	sets [cachedSets]setAt
}

// stakes is what the first Cursor registrations have left.
type stakes struct {
	Cursor     uint64     `json:"cursor"`
	CursorHash chain.Hash `json:"cursor_hash"`
	Seed       chain.Hash `json:"seed"`
	Staked     []staked   `json:"staked"`
	// Seats and Suspended are as the last of those registrations left them.
	Seats     int         `json:"seats,omitempty"`
	Suspended Suspensions `json:"suspended,omitempty"`
}

type staked struct {
	chain.Validator
	NextNonce uint64 `json:"next_nonce"`
}

type posted struct {
	Registration *chain.Registration `json:"registration"`
	CursorHash   chain.Hash          `json:"cursor_hash"`
	DueEpoch     uint64              `json:"due_epoch"`
	// Seed is the hash of its entry, which covers the anchor's signature.
	Seed chain.Hash `json:"seed"`
	// Seats is the largest set from here on. It is 0 until the rules have changed that, so that old summaries keep their bytes.
	Seats int `json:"seats,omitempty"`
	// Lists says that it brings a new list of the suspended, which is List.
	Lists bool        `json:"lists,omitempty"`
	List  Suspensions `json:"list,omitempty"`
	// suspended is the list from here on.
	suspended Suspensions
	// replaces is the key's record before this one, or 0.
	replaces int
}

type setAt struct {
	cursor uint64
	seats  int
	set    *chain.Set
}

func founders(g *chain.Genesis) (s stakes) {
	for _, v := range g.Validators {
		s.Staked = append(s.Staked, staked{Validator: v})
	}
	return s
}

func newRegistry(base stakes, since []posted, firstSeats int) registry {
	r := registry{base: base, firstSeats: firstSeats, latest: map[chain.Key]int{}}
	for i, v := range base.Staked {
		r.latest[v.Key] = i + 1
	}
	for _, p := range since {
		r.add(p)
	}
	return r
}

// post lets a registration bring a new number of seats or list of the suspended, so that a cursor alone still gives the set, and a reset has one fork block.
func (r *registry) post(registration *chain.Registration, digest, seed chain.Hash, dueEpoch uint64, seats int, list Suspensions) {
	last := r.lastOf(r.Registrations())
	p := posted{Registration: registration, DueEpoch: dueEpoch, Seed: seed, Seats: last.Seats}
	if seats != r.SeatsAt(r.Registrations()) {
		p.Seats, digest = seats, chain.Digest("kestrel/seats/v1", []chain.Hash{digest}, uint64(seats))
	}
	if !slices.Equal(list, last.suspended) {
		p.Lists, p.List, digest = true, list, list.digest(digest)
	}
	p.CursorHash = chain.Digest("kestrel/cursor/v1", []chain.Hash{last.CursorHash, digest})
	r.add(p)
}

func (r *registry) add(p posted) {
	if p.suspended = p.List; !p.Lists {
		p.suspended = r.SuspendedAt(r.Registrations())
	}
	p.replaces = r.latest[p.Registration.Key]
	r.posted = append(r.posted, p)
	r.latest[p.Registration.Key] = len(r.base.Staked) + len(r.posted)
}

// names reports that a key has stake at the base, or has registered since.
func (r *registry) names(key chain.Key) bool { return r.latest[key] > 0 }

// HasStake reports that a key has some after every registration, with a seat or without.
func (r *registry) HasStake(key chain.Key) bool { return r.names(key) && !r.LeftSince(key, 0) }

// AddressOf returns the one that a key with stake has after every registration.
func (r *registry) AddressOf(key chain.Key) string {
	if i := r.latest[key] - len(r.base.Staked) - 1; i >= 0 {
		return r.posted[i].Registration.Address
	}
	return r.base.Staked[r.latest[key]-1].Address
}

// LeftSince reports that a key's newest registration is a leave, and is not among the first cursor.
func (r *registry) LeftSince(key chain.Key, cursor uint64) bool {
	i := r.latest[key] - len(r.base.Staked) - 1
	return i >= 0 && r.posted[i].Registration.Stake == 0 && r.base.Cursor+uint64(i) >= cursor
}

// hadLeft reports that a key had no stake when the operator removed it, if the registrations still held can tell.
func (r *registry) hadLeft(key chain.Key) bool {
	record := r.latest[key]
	for record > len(r.base.Staked) {
		p := r.posted[record-len(r.base.Staked)-1]
		if p.Registration.Stake > 0 {
			return false
		}
		if record = p.replaces; !p.Registration.Imposed() || record == 0 {
			return true
		}
	}
	return false
}

// LeaversSince returns the keys of the leaves after the first cursor registrations, as many as fill a set at most.
func (r *registry) LeaversSince(cursor uint64) (keys []chain.Key) {
	for _, p := range r.posted[max(cursor, r.base.Cursor)-r.base.Cursor:] {
		if p.Registration.Stake == 0 && p.replaces > 0 && len(keys) < r.SeatsAt(cursor) {
			keys = append(keys, p.Registration.Key)
		}
	}
	return keys
}

// Registrations counts the registrations posted so far.
func (r *registry) Registrations() uint64 { return r.base.Cursor + uint64(len(r.posted)) }

// FirstCursor counts the registrations that are no longer held. All of them are anchored.
func (r *registry) FirstCursor() uint64 { return r.base.Cursor }

// Registration returns the one with a sequence number from FirstCursor and below Registrations.
func (r *registry) Registration(seq uint64) chain.Registration {
	return *r.posted[seq-r.base.Cursor].Registration
}

// DueEpoch returns the epoch by whose end a registration must be anchored, or 0 if it is no longer held.
func (r *registry) DueEpoch(seq uint64) uint64 { return r.lastOf(seq + 1).DueEpoch }

// CursorHash returns the rolling hash of the first cursor registrations.
func (r *registry) CursorHash(cursor uint64) chain.Hash { return r.lastOf(cursor).CursorHash }

// SeatsAt returns the largest set after the first cursor registrations.
func (r *registry) SeatsAt(cursor uint64) int { return cmp.Or(r.lastOf(cursor).Seats, r.firstSeats) }

func (r *registry) lastOf(cursor uint64) posted {
	if cursor <= r.base.Cursor {
		return posted{CursorHash: r.base.CursorHash, Seed: r.base.Seed, Seats: r.base.Seats, suspended: r.base.Suspended}
	}
	return r.posted[cursor-r.base.Cursor-1]
}

// Standings returns those of the keys that have stake, or have left since FirstCursor.
func (r *registry) Standings() map[chain.Key]Standing {
	all := map[chain.Key]Standing{}
	for _, v := range r.base.Staked {
		all[v.Key] = Standing{v.Stake, v.NextNonce}
	}
	for _, p := range r.posted {
		all[p.Registration.Key] = Standing{p.Registration.Stake, p.Registration.Nonce + 1}
	}
	return all
}

// SetAt returns the validator set after the first cursor registrations.
// The cursor must not be past Registrations.
func (r *registry) SetAt(cursor uint64) *chain.Set { return r.SetWith(cursor, r.SeatsAt(cursor)) }

// SetWith is SetAt for any number of seats.
func (r *registry) SetWith(cursor uint64, seats int) *chain.Set {
	cursor = max(cursor, r.base.Cursor)
	i := 0
	for i < cachedSets-1 && r.sets[i].set != nil && (r.sets[i].cursor != cursor || r.sets[i].seats != seats) {
		i++
	}
	found := r.sets[i]
	if found.set == nil || found.cursor != cursor || found.seats != seats {
		found = setAt{cursor, seats, r.buildSet(cursor, seats).Suspending(r.SuspendedAt(cursor).Has)}
	}
	copy(r.sets[1:i+1], r.sets[:i])
	r.sets[0] = found
	return found.set
}

// Candidates returns all who have a seat after every registration, suspended or not, and then the key that would take a freed seat. It is not cached.
func (r *registry) Candidates() []chain.Validator {
	return r.buildSet(r.Registrations(), r.SeatsAt(r.Registrations())+1).Members()
}

func (r *registry) buildSet(cursor uint64, seats int) *chain.Set {
	all := r.stakesAt(cursor).Staked
	candidates := make([]chain.Validator, len(all))
	for i := range all {
		candidates[i] = all[i].Validator
	}
	return chain.NewSet(candidates, seats)
}

// stakesAt reads only what never changes, so it also works on a frozen copy.
func (r *registry) stakesAt(cursor uint64) stakes {
	included, last := r.posted[:cursor-r.base.Cursor:len(r.posted)], r.lastOf(cursor)
	replaced := make([]bool, 1+len(r.base.Staked)+len(included))
	for _, p := range included {
		replaced[p.replaces] = true
	}
	s := stakes{Cursor: cursor, CursorHash: last.CursorHash, Seed: last.Seed, Seats: last.Seats, Suspended: last.suspended}
	for i, v := range r.base.Staked {
		if !replaced[1+i] {
			s.Staked = append(s.Staked, v)
		}
	}
	for i, p := range included {
		if !replaced[1+len(r.base.Staked)+i] && p.Registration.Stake > 0 {
			s.Staked = append(s.Staked, staked{p.Registration.Validator(), p.Registration.Nonce + 1})
		}
	}
	return s
}
