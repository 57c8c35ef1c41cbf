package links

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

// A visit lasts visitFor, so that no validator holds the search up by a false claim. One that can't be reached gets reachWithin.
const visitFor, reachWithin = time.Minute, 10 * time.Second

// A gapSearch has an archive with a gap visit the validators in turn, since they keep that for it and its upstreams may not.
type gapSearch struct {
	// end is the gap's last batch, and lacking are the validators whose history begins after it.
	end     uint64
	lacking map[chain.Key]bool
	host    chain.Validator
	since   chain.Time
}

// visit returns the validator to link to, if there is one.
func (k *Keeper) visit() []chain.Validator {
	if k.Archived == nil || k.Tree.InMesh() {
		return nil
	}
	s := &k.search
	if end, _ := k.Archived(); end != s.end {
		*s = gapSearch{end: end, lacking: map[chain.Key]bool{}}
	}
	if s.end == 0 {
		return nil
	}
	stay := reachWithin
	if p := k.Peers.Get(s.host.Key); k.Peers.Serves(p) && p.Status.Oldest > s.end {
		s.lacking[p.Key] = true
	} else if k.Peers.Serves(p) {
		stay = visitFor
	}
	if s.lacking[s.host.Key] || k.Clock.Reached(s.since.Add(stay)) {
		s.host, s.since = s.next(k.Net.Members()), k.Now()
	}
	if s.host.Address == "" {
		return nil
	}
	return []chain.Validator{s.host}
}

// next returns the first after the host that may have some of the gap, or the zero value.
func (s *gapSearch) next(members []chain.Validator) chain.Validator {
	at := slices.IndexFunc(members, func(v chain.Validator) bool { return v.Key == s.host.Key })
	for i := range members {
		if v := members[(at+1+i)%len(members)]; v.Address != "" && !s.lacking[v.Key] {
			return v
		}
	}
	return chain.Validator{}
}
