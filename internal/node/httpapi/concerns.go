package httpapi

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/api"
)

// A Concern is trouble elsewhere that may come to stop the chain. It fails no check of this node,
// whose operator may be unable to mend it, and must still be able to restart one node after another.
type Concern struct {
	Code string `json:"code"`
	// About is the start of a validator's key, or a member's name.
	About   string `json:"about,omitempty"`
	Message string `json:"message"`
}

// Concerns answers GET /v1/concerns.
type Concerns struct {
	Concerns []Concern `json:"concerns"`
}

const (
	validatorAbsent    = "validator_absent"
	validatorSuspended = "validator_suspended"
	anchorUnheard      = "anchor_unheard"
	noLeader           = "no_leader"
	memberAbsent       = "member_absent"
	memberWarns        = "member_warns"
)

const scrapePatience = 200 * time.Millisecond

// ConcernCodes lists every code that a concern can have.
func ConcernCodes() []string {
	return []string{validatorAbsent, validatorSuspended, anchorUnheard, noLeader, memberAbsent, memberWarns}
}

// ConcernsOf is the one judgement of them, which `kestrel status`, the live page and the alerts go by.
// The group is nil if the anchor did not answer.
func ConcernsOf(o *Overview, set *Validators, group *api.AnchorGroup) []Concern {
	return slices.Concat(anchorConcerns(group), absentValidators(o, set), suspendedValidators(o, set))
}

func suspendedValidators(o *Overview, set *Validators) (found []Concern) {
	for _, c := range set.Candidates {
		if o.Ready && c.Suspended != "" && c.Key != o.Node {
			key := fmt.Sprintf("%.12s", c.Key)
			found = append(found, Concern{validatorSuspended, key, fmt.Sprintf("Validator %s, with a stake of %d, is suspended, since %s.", key, c.Stake, c.Suspended.Meaning())})
		}
	}
	return found
}

// absentValidators is silent while the node sees no quorum. That has a warning, and its own links may be at fault.
func absentValidators(o *Overview, set *Validators) (found []Concern) {
	if !o.Ready || o.CutOff || set.VotingStake < set.Quorum {
		return nil
	}
	for _, v := range set.Validators {
		if !v.Voting && !v.OutOfSight && !v.Keyless && v.Key != o.Node {
			key := fmt.Sprintf("%.12s", v.Key)
			found = append(found, Concern{validatorAbsent, key, fmt.Sprintf("Validator %s, with a stake of %d, is not voting.", key, v.Stake)})
		}
	}
	return found
}

func anchorConcerns(g *api.AnchorGroup) (found []Concern) {
	if g == nil {
		return []Concern{{Code: anchorUnheard, Message: "The anchor does not answer this node."}}
	}
	if g.Leader == "" {
		found = append(found, Concern{Code: noLeader, Message: "The anchor has no leader, so nothing becomes final."})
	}
	for _, m := range g.Members {
		if g.Leader != "" && !m.Voting {
			found = append(found, Concern{memberAbsent, m.Name,
				fmt.Sprintf("The anchor has no vote from %s. %s more of its members can fail.", m.Name, noOr(g.Spare()))})
		}
		if troubles := troublesOf(&m); len(troubles) > 0 {
			found = append(found, Concern{memberWarns, m.Name, fmt.Sprintf("The anchor's member %s %s.", m.Name, strings.Join(troubles, ". It "))})
		}
	}
	return found
}

func troublesOf(m *api.AnchorMember) (all []string) {
	for _, warning := range m.Warnings {
		all = append(all, warning.Meaning())
	}
	if m.Damaged {
		all = append(all, "has a damaged file")
	}
	if m.ClockAheadMS != 0 {
		all = append(all, "has a clock that differs from the leader's")
	}
	return all
}

func noOr(n int) string {
	if n <= 0 {
		return "No"
	}
	return fmt.Sprint(n)
}

func (con *console) getConcerns(c *call) error {
	found, err := con.concerns(c.r.Context(), con.anchorGroup())
	if err != nil {
		return err
	}
	return c.answer(func() (any, error) { return Concerns{append([]Concern{}, found...)}, nil })
}

func (con *console) concerns(ctx context.Context, group *api.AnchorGroup) ([]Concern, error) {
	seen, err := con.look(ctx)
	seen.overview.CutOff = con.summary().CutOff
	return ConcernsOf(&seen.overview, &seen.validators, group), err
}

// scrapedConcerns falls back on the anchor's last answer, since a scrape that waited for a silent anchor could time out.
func (con *console) scrapedConcerns(ctx context.Context) ([]Concern, error) {
	answered := make(chan struct{})
	go func() { con.anchorGroup(); close(answered) }()
	select {
	case <-answered:
	case <-time.After(scrapePatience):
	}
	return con.concerns(ctx, con.lastGroup.group.Load())
}
