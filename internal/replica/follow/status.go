package follow

import "harbor.example/kestrel/internal/peer/wire"

// Status is a node's place in the tree, for operators.
type Status struct {
	Role Role `json:"role"`
	// Level is 0 for a member, and rises by one below it.
	Level       uint8      `json:"level"`
	Upstreams   []Upstream `json:"upstreams,omitempty"`
	Downstreams int        `json:"downstreams"`
	// AssuredAge is how many milliseconds ago a follower is known to have had every committed block, or 0 if it never was.
	AssuredAge int64 `json:"assured_age_ms"`
	// UpstreamsDropped counts those that it has lost or replaced.
	UpstreamsDropped uint64 `json:"upstreams_dropped"`
}

// An Upstream is a node that this one follows.
type Upstream struct {
	wire.Contact
	Health string `json:"health"`
}

// Status lists the upstream that feeds the node first.
func (t *Tree) Status() Status {
	s := Status{Role: t.role, Level: t.level, Downstreams: len(t.downstreams), UpstreamsDropped: t.upstreams.dropped}
	for _, u := range t.upstreams.list {
		s.Upstreams = append(s.Upstreams, Upstream{u.Contact, t.healthOf(u).String()})
	}
	if t.role != Member && t.lease.began > 0 {
		s.AssuredAge = t.now().Sub(t.lease.began).Milliseconds()
	}
	return s
}

// InMesh reports that the node links to all validators, and so hears their votes.
func (t *Tree) InMesh() bool { return t.role != Follower }
