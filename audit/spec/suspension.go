package spec

import (
	"encoding/json"
	"slices"
)

// Keyless stands for a set's suspended validators.
var Keyless = Hash(append([]byte("kestrel/suspended"), make([]byte, 15)...))

// Suspension is one line of the anchor's list.
type Suspension struct {
	Key   Hash   `json:"key"`
	Cause string `json:"cause"`
	Since uint64 `json:"since"`
}

// Suspensions returns the list that an entry holds, if it holds one.
func (e Entry) Suspensions() (list []Suspension, isList bool) {
	if isList = e.Fact != nil && e.Fact.Kind == "suspended"; isList {
		_ = json.Unmarshal(e.Fact.Body, &list) // a malformed one gives a set that no block names
	}
	return list, isList
}

// Rescue says whether the entry opens a fork with every posted registration.
func (e Entry) Rescue() bool { return e.Fact != nil && e.Fact.Kind == "rescue" }

// bringList returns a registration's digest under the cursor's hash.
func (l *Log) bringList(digest Hash) Hash {
	before := l.lists[l.Posted]
	if l.lists = append(l.lists, l.list); slices.Equal(before, l.list) {
		return digest
	}
	hashes := []Hash{digest}
	for _, s := range l.list {
		hashes = append(hashes, s.Key)
	}
	return H("kestrel/suspended/v1", hashes)
}

// suspending gives a quarter of the listed validators' stake to Keyless, unless the rest would then be no quorum.
func (s Set) suspending(list []Suspension) Set {
	stakes, rest, out := map[Hash]uint64{}, map[Hash]bool{}, uint64(0)
	for _, v := range s {
		if slices.ContainsFunc(list, func(listed Suspension) bool { return listed.Key == v.Key }) {
			out += v.Stake
		} else {
			stakes[v.Key], rest[v.Key] = v.Stake, true
		}
	}
	stakes[Keyless] = (out + 3) / 4
	if next := SetOf(stakes, uint64(len(s))); next.Quorum(rest) {
		return next
	}
	return s
}

// Whole is the stake before suspension, rounded up.
func (s Set) Whole() uint64 { return s.Total() + 3*s.Held(map[Hash]bool{Keyless: true}) }
