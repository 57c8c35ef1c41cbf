package replica

import "harbor.example/kestrel/chain"

// A Voter is a validator of the present set, as this node sees it.
type Voter struct {
	Key    chain.Key   `json:"key"`
	Stake  chain.Stake `json:"stake"`
	Linked bool        `json:"linked"`
	// LostAt is when it was last heard, if it had a link and now has none.
	LostAt chain.Time `json:"-"`
	// OutOfSight says that it is hidden and this node is a follower, which hears its vote only if a certificate has it.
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
		voters[i].OutOfSight = v.Address == "" && !voters[i].Linked && !r.net.Member()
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

// Candidates returns the coming set, largest stake first, and the first key outside it.
func (r *Replica) Candidates() []Candidate {
	if r.candidates.list == nil || r.candidates.registrations != r.anchor.Registrations() {
		r.candidates = candidates{r.anchor.Registrations(), r.anchor.Candidates()}
	}
	all := make([]Candidate, len(r.candidates.list))
	for i, v := range r.candidates.list {
		all[i] = Candidate{v.Key, v.Stake, i < r.anchor.SeatsAt(r.anchor.Registrations()), r.live(v.Key) && (v.Key != r.self || r.freeToSign())}
	}
	return all
}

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
