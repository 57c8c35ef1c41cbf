package api

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// An AnchorGroup is the anchor's members, as one of them sees them.
type AnchorGroup struct {
	// SeenBy is the leader, if there is one.
	SeenBy string `json:"seen_by"`
	Leader string `json:"leader,omitempty"`
	// Changing says that a member is about to gain or lose its vote.
	Changing bool           `json:"changing,omitempty"`
	Members  []AnchorMember `json:"members"`
	// Former names the last few members to be removed.
	Former []string `json:"former,omitempty"`
	// Protocol is the version that is on.
	Protocol uint64 `json:"protocol,omitempty"`
	// Builds are those that the validators run, as the leader hears from them.
	Builds []Build `json:"builds,omitempty"`
}

// A Build is a release, and how much of the set runs it. Validators that are silent count under one with no release.
type Build struct {
	Release string `json:"release"`
	// Protocol is the latest version that it speaks.
	Protocol   uint64      `json:"protocol"`
	Validators int         `json:"validators"`
	Stake      chain.Stake `json:"stake"`
}

// An AnchorMember is one process of the anchor.
type AnchorMember struct {
	Name string `json:"name"`
	// URL is left out by nodes, since it may be private.
	URL string `json:"url,omitempty"`
	// Role is leader, follower, learner, joining, stray, stalled or absent.
	Role string `json:"role"`
	// Counts says that a majority is one of such members. A new one counts once it has caught up.
	Counts bool `json:"counts"`
	// Voting says that it is the leader or a follower.
	Voting bool `json:"voting"`
	// OtherToken says that its home has another operator's token than that of the member which answered.
	OtherToken bool `json:"other_token,omitempty"`
	// Damaged says that an old file of its log is not whole, and LostBefore is the end of that log's newest gap.
	Damaged    bool   `json:"damaged,omitempty"`
	LostBefore uint64 `json:"lost_before,omitempty"`
	// ClockAheadMS compares its clock with that of the member which answered. It is 0 unless they are too far apart.
	ClockAheadMS int64 `json:"clock_ahead_ms,omitempty"`
	// Warnings are by the member's own word.
	Warnings []MemberWarning `json:"warnings,omitempty"`
	// CertificateEnds is 0 unless it serves TLS.
	CertificateEnds chain.Time `json:"certificate_ends,omitempty"`
	// Release is its build, and Protocol the latest version which that speaks.
	Release  string `json:"release,omitempty"`
	Protocol uint64 `json:"protocol,omitempty"`
}

// Member returns the one with a name, or nil.
func (g *AnchorGroup) Member(name string) *AnchorMember {
	if i := slices.IndexFunc(g.Members, func(m AnchorMember) bool { return m.Name == name }); i >= 0 {
		return &g.Members[i]
	}
	return nil
}

// Voting counts the members that vote now.
func (g *AnchorGroup) Voting() int {
	return len(slices.DeleteFunc(slices.Clone(g.Members), func(m AnchorMember) bool { return !m.Voting }))
}

// TokensDiffer reports that the members' homes don't all have the same operator's token.
func (g *AnchorGroup) TokensDiffer() bool {
	return slices.ContainsFunc(g.Members, func(m AnchorMember) bool { return m.OtherToken })
}

// ClocksDiffer reports that some member's clock would not count towards a majority for a deposit, a claim or a change of rules.
func (g *AnchorGroup) ClocksDiffer() bool {
	return slices.ContainsFunc(g.Members, func(m AnchorMember) bool { return m.ClockAheadMS != 0 })
}

// Warns reports that some member has a warning.
func (g *AnchorGroup) Warns() bool {
	return slices.ContainsFunc(g.Members, func(m AnchorMember) bool { return len(m.Warnings) > 0 })
}

// Spare is how many more members may fail. It is negative while there is no majority.
func (g *AnchorGroup) Spare() int {
	counted := len(slices.DeleteFunc(slices.Clone(g.Members), func(m AnchorMember) bool { return !m.Counts }))
	return min(g.Voting(), counted) - (counted/2 + 1)
}

// Handovers answers GET /v1/handovers, with each change of the anchor's key since genesis.
type Handovers struct {
	Handovers []chain.Handover `json:"handovers"`
}
