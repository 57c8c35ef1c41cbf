package status

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
)

// strandedAfter is how far a validator must trail to be stranded.
const strandedAfter = 10 * time.Second

// A Voter is a validator of the present set, as this node sees it.
type Voter struct {
	Key    chain.Key   `json:"key"`
	Stake  chain.Stake `json:"stake"`
	Linked bool        `json:"linked"`
	// Keyless says that it stands for the suspended, and never votes. It is listed, since the set's hash covers it.
	Keyless bool `json:"keyless,omitempty"`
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
	// Stranded says that it is so far short of the batches that it can vote only for nil, or for an idle block.
	Stranded bool `json:"-"`
}

// Validators returns the present set, largest stake first. The node counts as linked to itself.
func (r *Reporter) Validators() []Voter {
	set := r.Height.Set
	voters := make([]Voter, set.Len())
	for i, v := range set.Members() {
		p := r.Net.Find(v.Key)
		voters[i] = Voter{Key: v.Key, Stake: v.Stake, Linked: v.Key == r.Self || (p != nil && p.Up), Keyless: v.Key == chain.Keyless}
		if p != nil && !p.Up {
			voters[i].LostAt = p.Heard
		}
		voters[i].OutOfSight = v.Address == "" && !voters[i].Keyless && !voters[i].Linked && !r.Net.Member() && r.Tree.InMesh()
		voters[i].FreeToSign = (v.Key == r.Self && r.Permit.Voting()) || (p != nil && p.Status.Voting)
		voters[i].NewlyFree = p != nil && p.Status.Fork == r.Fork() && r.Start.NewlyFree(v.Key, r.Chain.Head().Height)
		voters[i].Stranded = r.isStranded(v.Key)
		switch {
		case v.Key == r.Self && len(r.Height.Mine) > 0:
			voters[i].LastVote = r.Height.Number
		case v.Key == r.Self && r.Permit.Voting():
			voters[i].LastVote = r.Chain.Head().Height
		case p != nil && p.Newest != nil && p.Newest.Fork == r.Fork():
			voters[i].LastVote = p.Newest.Height
		}
		// One that has only just got its seat has had no height either.
		if head := r.Chain.Head(); voters[i].Linked && head.Fork == r.Fork() && head.SetHash != set.Hash() {
			voters[i].NewlyFree = voters[i].NewlyFree || (p != nil && voters[i].LastVote == 0)
		}
	}
	for i, seen := 0, r.sightings(); i < len(voters) && !r.Tree.InMesh(); i++ {
		v, s := &voters[i], seen[wire.TagOf(voters[i].Key)]
		v.Linked, v.FreeToSign, v.NewlyFree, v.LastVote, v.LostAt = s.Linked, s.FreeToSign, s.NewlyFree, s.LastVote, s.LostAt
	}
	if cert := r.Chain.HeadCert(); cert != nil && cert.Header.Fork == r.Fork() && cert.Header.SetHash == set.Hash() {
		for _, i := range cert.Signers {
			voters[i].LastVote = max(voters[i].LastVote, cert.Header.Height)
		}
	}
	return voters
}

// isStranded allows for statuses that trail quick blocks. In a carry the batches may be on their way.
func (r *Reporter) isStranded(key chain.Key) bool {
	held := r.Progress.Held()
	if key != r.Self {
		p := r.Net.Find(key)
		if p == nil || !p.HasStatus || !r.Tree.InMesh() {
			return false
		}
		held = p.Status.Held
	}
	return !r.Carrying() && held+r.Chain.Tempo().In(strandedAfter) < r.Chain.Head().Tip.Seq
}

// A Candidate has a seat once every posted registration is in a block, or else is next in line for one.
type Candidate struct {
	Key    chain.Key   `json:"key"`
	Stake  chain.Stake `json:"stake"`
	Seated bool        `json:"seated"`
	// Able says that it could vote, by the test that holds a registration back.
	Able bool `json:"able"`
	anchor.Listing
}

// Candidates returns the coming set, largest stake first, and the first key outside it.
func (r *Reporter) Candidates() []Candidate {
	all := make([]Candidate, len(r.Links.Candidates()))
	seen, suspended := r.sightings(), r.Anchor.Suspended()
	for i, v := range r.Links.Candidates() {
		all[i] = Candidate{v.Key, v.Stake, i < r.Anchor.SeatsAt(r.Anchor.Registrations()), r.able(v.Key), suspended.Listing(v.Key)}
		if !r.Tree.InMesh() && v.Key != r.Self {
			all[i].Able = seen[wire.TagOf(v.Key)].Able
		}
	}
	return all
}

// sightings are what a follower is told of the validators, since it hears none of their votes.
func (r *Reporter) sightings() map[wire.Tag]wire.Sighting {
	seen := map[wire.Tag]wire.Sighting{}
	if !r.Tree.InMesh() {
		for _, s := range r.Tree.Sightings() {
			seen[s.Of] = s
		}
	}
	return seen
}

// Sightings returns what this node tells its followers of the validators.
func (r *Reporter) Sightings() (seen []wire.Sighting) {
	for _, v := range r.Validators() {
		if v.Stranded {
			v.LastVote, v.NewlyFree = 0, false
		}
		seen = append(seen, wire.Sighting{
			Of: wire.TagOf(v.Key), LastVote: v.LastVote, LostAt: v.LostAt, Linked: v.Linked, FreeToSign: v.FreeToSign, NewlyFree: v.NewlyFree, Able: r.able(v.Key),
		})
	}
	for _, v := range r.Net.Members() {
		if !r.Height.Set.Has(v.Key) {
			seen = append(seen, wire.Sighting{Of: wire.TagOf(v.Key), Able: r.able(v.Key)})
		}
	}
	return seen
}

func (r *Reporter) able(key chain.Key) bool {
	return r.Progress.Live(key) && (key != r.Self || r.Permit.FreeToSign())
}
