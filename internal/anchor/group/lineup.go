package group

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"harbor.example/kestrel/internal/base/codec"
)

// A ticket is what Raft knows a member by. It ends with its process, so no old disk can forget what was promised under it.
type ticket = uint64

// A holder ties a seat to its tickets. It has both while the member comes back under a new one.
type holder struct {
	Name    string `json:"name"`
	URL     string `json:"url"`
	Voter   ticket `json:"voter"`
	Learner ticket `json:"learner"`
}

// A lineup is Raft's configuration, and the roster that it follows. It is replaced, and never changed.
type lineup struct {
	// Serial counts the group's lineups.
	Serial  uint64   `json:"serial"`
	Roster  Roster   `json:"roster"`
	Holders []holder `json:"holders"`
	// Outgoing holds the former voters during a swap of tickets, when both sets must agree.
	Outgoing []ticket `json:"outgoing"`
}

func (l lineup) holder(name string) holder {
	if i := slices.IndexFunc(l.Holders, func(h holder) bool { return h.Name == name }); i >= 0 {
		return l.Holders[i]
	}
	return holder{Name: name}
}

// nameOf returns "" for a ticket that no seat holds.
func (l lineup) nameOf(t ticket) string {
	if i := slices.IndexFunc(l.Holders, func(h holder) bool { return t != 0 && (h.Voter == t || h.Learner == t) }); i >= 0 {
		return l.Holders[i].Name
	}
	return ""
}

// incoming names the seat whose new ticket is being swapped in, or returns "".
func (l lineup) incoming() string {
	for _, h := range l.Holders {
		if h.Voter != 0 && !l.votes(h.Voter) {
			return h.Name
		}
	}
	return ""
}

func (l lineup) confState() *pb.ConfState {
	state := &pb.ConfState{VotersOutgoing: l.Outgoing, AutoLeave: new(false)}
	for _, h := range l.Holders {
		if h.Voter != 0 {
			state.Voters = append(state.Voters, h.Voter)
		}
		if h.Learner != 0 {
			state.Learners = append(state.Learners, h.Learner)
		}
	}
	return state
}

func (l lineup) voters() []ticket { return l.confState().Voters }

// votes is false during the swap that brings a ticket in, since until that ends the others can't spare another member.
func (l lineup) votes(t ticket) bool {
	return slices.Contains(l.voters(), t) && (len(l.Outgoing) == 0 || slices.Contains(l.Outgoing, t))
}

func (l lineup) isQuorum(has func(ticket) bool) bool {
	return isMostOf(l.voters(), has) && (len(l.Outgoing) == 0 || isMostOf(l.Outgoing, has))
}

func isMostOf(tickets []ticket, has func(ticket) bool) bool {
	lacking := slices.DeleteFunc(slices.Clone(tickets), has)
	return 2*len(lacking) < len(tickets)
}

// followsRoster reports that the seats which vote are just those with a voter's ticket.
func (l lineup) followsRoster() bool {
	seated := l.Roster.count(func(name string) bool { return l.holder(name).Voter != 0 })
	return seated == l.Roster.voters() && seated == len(l.voters())
}

// with returns a lineup in which a holder is new, changed, or gone if it has no ticket.
func (l lineup) with(h holder) lineup {
	l.Holders = slices.DeleteFunc(slices.Clone(l.Holders), func(old holder) bool { return old.Name == h.Name })
	if h.Voter != 0 || h.Learner != 0 {
		l.Holders = append(l.Holders, h)
	}
	return l
}

// changeTo returns the entry that leads to the next lineup, which differs in its roster, in one ticket, or by a swap.
func (l lineup) changeTo(next lineup) *pb.ConfChangeV2 {
	change := &pb.ConfChangeV2{}
	note := func(kind pb.ConfChangeType, tickets, except []ticket) {
		for _, t := range tickets {
			if !slices.Contains(except, t) {
				change.Changes = append(change.Changes, &pb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(t)})
			}
		}
	}
	was, is := l.confState(), next.confState()
	note(pb.ConfChangeAddNode, is.Voters, was.Voters)
	note(pb.ConfChangeAddLearnerNode, is.Learners, was.Learners)
	note(pb.ConfChangeRemoveNode, slices.Concat(was.Voters, was.Learners), slices.Concat(is.Voters, is.Learners))
	next.Serial, next.Outgoing = l.Serial+1, nil
	switch {
	case len(change.Changes) > 1:
		next.Outgoing, change.Transition = was.Voters, pb.ConfChangeTransitionJointExplicit.Enum()
	case len(change.Changes) == 0 && len(l.Outgoing) == 0:
		// Raft takes an empty change for the end of a swap, and skips a change of nobody.
		note(pb.ConfChangeUpdateNode, []ticket{0}, nil)
	}
	change.Context = codec.Encode(&next)
	return change
}
