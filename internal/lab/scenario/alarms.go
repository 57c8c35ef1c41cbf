package scenario

import (
	"context"
	"io"
	"regexp"
	"strconv"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/devnet"
)

// Alarms stand beside a wait, since a short one can be bought with false ones.
type Alarms struct {
	// FailedRounds include the turns that were passed over.
	FailedRounds int `json:"failed_rounds"`
	Blocks       int `json:"blocks"`
	// Elections include hand-overs of the lead. A group that forms anew hides those before.
	Elections int `json:"elections"`
}

// countRounds goes by the last round of each height in which a block was precommitted.
func (a *Alarms) countRounds(sightings []sighting) {
	last := map[chain.Position]chain.Round{}
	for _, s := range sightings {
		if at := (chain.Position{Fork: s.vote.Fork, Height: s.vote.Height}); s.vote.Step == chain.Precommit && !s.vote.Value.IsZero() {
			last[at] = max(last[at], s.vote.Round)
		}
	}
	a.Blocks = len(last)
	for _, round := range last {
		a.FailedRounds += int(round)
	}
}

var termMetric = regexp.MustCompile(`(?m)^kestrel_\w*term (\d+)$`)

// anchorTerm returns the highest that a running member shows.
func (r *run) anchorTerm(ctx context.Context) (highest int) {
	for i := range int(r.Cluster.Anchors) {
		if member := devnet.Member(i); r.cluster.Process(member).Active() {
			_ = r.cluster.Probe(ctx, member, "/metrics", func(body io.Reader) error { // one that does not answer shows none
				text, err := io.ReadAll(body)
				if found := termMetric.FindSubmatch(text); found != nil {
					term, _ := strconv.Atoi(string(found[1]))
					highest = max(highest, term)
				}
				return err
			})
		}
	}
	return highest
}
