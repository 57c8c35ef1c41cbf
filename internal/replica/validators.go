package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A Voter is a validator of the present set, as this node sees it.
type Voter struct {
	Key    chain.Key   `json:"key"`
	Stake  chain.Stake `json:"stake"`
	Linked bool        `json:"linked"`
	// LostAt is when it was last heard, if it had a link and now has none.
	LostAt chain.Time `json:"-"`
	// OutOfSight says that it is hidden and this node is a guest of the validators, which hears its vote only if a certificate has it.
	OutOfSight bool `json:"out_of_sight,omitempty"`
	// FreeToSign is its own word, in its latest status.
	FreeToSign bool `json:"free_to_sign"`
	// NewlyFree says that it is, and has had no whole height in which to show it.
	NewlyFree bool `json:"-"`
	// LastVote is the last height of this fork at which its vote was seen or certified, or 0.
	LastVote chain.Height `json:"last_vote_height"`
}

// Validators returns the present set, largest stake first. The node counts as linked to itself.
func (r *Replica) Validators() []Voter {
	set := r.height.set
	voters := make([]Voter, set.Len())
	for i, v := range set.Members() {
		p := r.net.Find(v.Key)
		voters[i] = Voter{Key: v.Key, Stake: v.Stake, Linked: v.Key == r.self || (p != nil && p.Up)}
		if p != nil && !p.Up {
			voters[i].LostAt = p.Heard
		}
		voters[i].OutOfSight = v.Address == "" && !voters[i].Linked && !r.net.Member() && r.inMesh()
		voters[i].FreeToSign = (v.Key == r.self && r.voting()) || (p != nil && p.Status.Voting)
		voters[i].NewlyFree = p != nil && p.Status.Fork == r.fork && r.start.NewlyFree(v.Key, r.chain.Head().Height)
		switch {
		case v.Key == r.self && len(r.height.mine) > 0:
			voters[i].LastVote = r.height.number
		case v.Key == r.self && r.voting():
			voters[i].LastVote = r.chain.Head().Height
		case p != nil && p.Newest != nil && p.Newest.Fork == r.fork:
			voters[i].LastVote = p.Newest.Height
		}
	}
	for i, seen := 0, r.sightings(); i < len(voters) && !r.inMesh(); i++ {
		v, s := &voters[i], seen[wire.TagOf(voters[i].Key)]
		v.Linked, v.FreeToSign, v.NewlyFree, v.LastVote, v.LostAt = s.Linked, s.FreeToSign, s.NewlyFree, s.LastVote, s.LostAt
	}
	if cert := r.chain.HeadCert(); cert != nil && cert.Header.Fork == r.fork && cert.Header.SetHash == set.Hash() {
		for _, i := range cert.Signers {
			voters[i].LastVote = max(voters[i].LastVote, cert.Header.Height)
		}
	}
	return voters
}

// A Candidate has a seat once every posted registration is in a block, or else is next in line for one.
type Candidate struct {
	Key    chain.Key   `json:"key"`
	Stake  chain.Stake `json:"stake"`
	Seated bool        `json:"seated"`
	// Able says that it could vote, by the test that holds a registration back.
	Able bool `json:"able"`
}

// candidates are those of the anchor's log when it had so many registrations.
type candidates struct {
	registrations uint64
	list          []chain.Validator
}

func (r *Replica) candidateList() []chain.Validator {
	if r.candidates.list == nil || r.candidates.registrations != r.anchor.Registrations() {
		r.candidates = candidates{r.anchor.Registrations(), r.anchor.Candidates()}
	}
	return r.candidates.list
}

// isNextInLine spares members, and keys that never registered, the work of ranking a flood.
func (r *Replica) isNextInLine() bool {
	if r.net.Member() || (r.anchor.NeedsMark(r.self) && !r.unstarted()) {
		return false
	}
	list := r.candidateList()
	return list[len(list)-1].Key == r.self
}

// Candidates returns the coming set, largest stake first, and the first key outside it.
func (r *Replica) Candidates() []Candidate {
	all := make([]Candidate, len(r.candidateList()))
	seen := r.sightings()
	for i, v := range r.candidates.list {
		all[i] = Candidate{v.Key, v.Stake, i < r.anchor.SeatsAt(r.anchor.Registrations()), r.able(v.Key)}
		if !r.inMesh() && v.Key != r.self {
			all[i].Able = seen[wire.TagOf(v.Key)].Able
		}
	}
	return all
}

// sightings are what a follower is told of the validators, since it hears none of their votes.
func (r *Replica) sightings() map[wire.Tag]wire.Sighting {
	seen := map[wire.Tag]wire.Sighting{}
	if !r.inMesh() {
		for _, s := range r.tree.Sightings() {
			seen[s.Of] = s
		}
	}
	return seen
}

func (b branch) Sightings() (seen []wire.Sighting) {
	r := b.r
	for _, v := range r.Validators() {
		seen = append(seen, wire.Sighting{
			Of: wire.TagOf(v.Key), LastVote: v.LastVote, LostAt: v.LostAt, Linked: v.Linked, FreeToSign: v.FreeToSign, NewlyFree: v.NewlyFree, Able: r.able(v.Key),
		})
	}
	for _, v := range r.net.Members() {
		if !r.height.set.Has(v.Key) {
			seen = append(seen, wire.Sighting{Of: wire.TagOf(v.Key), Able: r.able(v.Key)})
		}
	}
	return seen
}

func (r *Replica) able(key chain.Key) bool { return r.live(key) && (key != r.self || r.freeToSign()) }

// EntriesBehind returns how many more of the anchor's entries over a third of the stake says that it has read, on any fork.
// Registrations don't count, since thousands can arrive in a moment.
func (r *Replica) EntriesBehind() uint64 {
	own := r.anchor.Len() - r.anchor.Registrations()
	set := r.height.set
	theirs := set.Reached(set.MeetsEveryQuorum, func(i int) uint64 {
		if p := r.net.Find(set.At(i).Key); p != nil {
			return p.Status.Entries - min(p.Status.Entries, p.Status.Registrations)
		}
		return 0
	})
	return max(own, theirs) - own
}
