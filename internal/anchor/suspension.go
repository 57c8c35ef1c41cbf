package anchor

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

const (
	// SuspendedKind is the fact whose body is the whole list of Suspensions, in JSON. The next registration brings it.
	SuspendedKind Kind = "suspended"
	// RescueKind is the fact that opens the next fork at once, with a fork block that applies every posted registration.
	RescueKind Kind = "rescue"
)

// A Cause is why a key is suspended.
type Cause string

// The causes.
const (
	// Silent says that its node did not poll the anchor for suspend_after.
	Silent Cause = "silent"
	// Unable says that its node polled, but could not vote for as long, or when no quorum could.
	Unable Cause = "unable"
	// Lost says that it was silent when no quorum was left.
	Lost Cause = "lost"
	// SignedTwice says that the log holds evidence against it.
	SignedTwice Cause = "signed_twice"
)

// A Suspension keeps a key out of the set. The key keeps its stake and its seat.
type Suspension struct {
	Key   chain.Key  `json:"key"`
	Cause Cause      `json:"cause"`
	Since chain.Time `json:"since"`
}

// Suspensions are sorted by key, and never change.
type Suspensions []Suspension

// Of returns a key's, or nil.
func (list Suspensions) Of(key chain.Key) *Suspension {
	if i, found := slices.BinarySearchFunc(list, key, func(s Suspension, key chain.Key) int { return s.Key.Compare(key) }); found {
		return &list[i]
	}
	return nil
}

// Listing says why and since when a key is suspended. It is zero for one that is not.
type Listing struct {
	Suspended      Cause      `json:"suspended,omitempty"`
	SuspendedSince chain.Time `json:"suspended_since,omitempty"`
}

// Listing returns a key's.
func (list Suspensions) Listing(key chain.Key) Listing {
	if s := list.Of(key); s != nil {
		return Listing{s.Cause, s.Since}
	}
	return Listing{}
}

// Meaning completes the words "it is suspended, since".
func (c Cause) Meaning() string {
	switch c {
	case Silent:
		return "the anchor did not hear its node for suspend_after"
	case Unable:
		return "its node could not vote for suspend_after, or when no quorum could"
	case Lost:
		return "the anchor did not hear its node when no quorum was left"
	case SignedTwice:
		return "it has signed two values at one position"
	}
	return fmt.Sprintf("the anchor lists it as %.40q", c)
}

// Has reports that a key is listed.
func (list Suspensions) Has(key chain.Key) bool { return list.Of(key) != nil }

// Entry returns the list as an unsigned entry.
func (list Suspensions) Entry() Entry {
	return Entry{Fact: &Fact{Kind: SuspendedKind, Body: must.Get(json.Marshal(append(Suspensions{}, list...))), Binding: true}}
}

// digest puts the list under the cursor's hash, or a restore could give two sets for one hash.
func (list Suspensions) digest(registration chain.Hash) chain.Hash {
	hashes := []chain.Hash{registration}
	for _, s := range list {
		hashes = append(hashes, chain.Hash(s.Key))
	}
	return chain.Digest("kestrel/suspended/v1", hashes)
}

// Rescue returns an unsigned one.
func Rescue() Entry { return Entry{Fact: &Fact{Kind: RescueKind, Body: []byte("{}"), Binding: true}} }

// IsRescue reports that the entry is one.
func (e *Entry) IsRescue() bool { return e.Fact != nil && e.Fact.Kind == RescueKind }

func (f *Fact) suspensions() (list Suspensions, err error) {
	err = json.Unmarshal(f.Body, &list)
	return list, err
}

func (f *Fact) checkSuspension() error {
	if (f.Kind == SuspendedKind || f.Kind == RescueKind) && !f.Binding {
		return fmt.Errorf("a fact of kind %s must be binding", f.Kind)
	}
	if f.Kind != SuspendedKind {
		return nil
	}
	list, err := f.suspensions()
	if err != nil {
		return fmt.Errorf("malformed list of suspended keys: %w", err)
	}
	for i := 1; i < len(list); i++ {
		if list[i-1].Key.Compare(list[i].Key) >= 0 {
			return errors.New("the list of suspended keys is not sorted, or repeats a key")
		}
	}
	return nil
}

// SuspendedAt returns the list after the first cursor registrations.
func (r *registry) SuspendedAt(cursor uint64) Suspensions { return r.lastOf(cursor).suspended }

// Suspended returns the list after every registration, less the keys on which it has no effect. It is not cached.
func (r *registry) Suspended() Suspensions {
	list := r.SuspendedAt(r.Registrations())
	if len(list) == 0 {
		return nil
	}
	set, out := r.SetAt(r.Registrations()), map[chain.Key]bool{}
	for _, v := range set.Seated() {
		out[v.Key] = !set.Has(v.Key)
	}
	return slices.DeleteFunc(slices.Clone(list), func(s Suspension) bool { return !out[s.Key] })
}

// Lists reports that a list is the newest, and that a registration has brought it.
func (l *Log) Lists(list Suspensions) bool {
	return slices.Equal(list, l.suspensions) && slices.Equal(list, l.SuspendedAt(l.Registrations()))
}

// SetListing returns the set at a cursor as another list would leave it. It is not cached.
func (r *registry) SetListing(cursor uint64, list Suspensions) *chain.Set {
	seated := r.SetAt(cursor).Seated()
	return chain.NewSet(seated, len(seated)).Suspending(list.Has)
}

// witnessShare is the part of the whole stake, one in so many, that must lie for two anchors to make two histories of one rescue.
// A larger part would outlive a smaller loss: this one lets a chain go on with just over 11/30 of its stake.
const witnessShare = 30

// AreWitnesses reports that some keys share enough with every quorum of a set that no roll call of that set can miss what they hold.
func AreWitnesses(set *chain.Set, has func(chain.Key) bool) bool {
	others := set.Voting() - set.StakeOf(has)
	return !set.IsQuorum(others + set.Whole()/witnessShare)
}

// MayHideRescue reports that a set may have been rescued, and a block made final, though some keys say that they know nothing of it.
// Liars among them may have been witnesses, together with the silent. By themselves they are a quorum under no list.
func MayHideRescue(set *chain.Set, denies func(chain.Key) bool) bool {
	liars, denying := (set.Whole()-1)/3, set.StakeOf(denies)
	isSilent := func(v chain.Validator) bool { return !denies(v.Key) }
	return slices.ContainsFunc(set.Seated(), isSilent) && !set.IsQuorum(denying-min(denying, liars)+set.Whole()/witnessShare)
}

// Replaced returns the sets that an unanchored reset to a cursor replaces by a change of the list, or of the seats before their deadline.
// A restored anchor may hold a roll call of any of them, whose quorum need share nobody with the new set's.
func (l *Log) Replaced(cursor uint64) (sets []*chain.Set) {
	checkpoint := l.Checkpoint()
	if due := max(checkpoint.Cursor, l.Overdue()); due < cursor && !slices.Equal(l.SetAt(due).Seated(), l.SetAt(cursor).Seated()) {
		sets = append(sets, l.SetAt(due))
	}
	lists := []Suspensions{l.SuspendedAt(cursor)}
	for fork := checkpoint.Fork; fork <= l.Fork(); fork++ {
		list := l.SuspendedAt(max(checkpoint.Cursor, l.terms(fork).Block.Cursor))
		if !slices.ContainsFunc(lists, func(other Suspensions) bool { return slices.Equal(list, other) }) {
			lists, sets = append(lists, list), append(sets, l.SetListing(cursor, list))
		}
	}
	return sets
}
