package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica/follow"
)

// followers returns the place in the tree of each follower that is up, and a zero one for any other node.
func (r *run) followers(ctx context.Context) ([]follow.Status, error) {
	places := make([]follow.Status, r.size())
	var calls errgroup.Group
	for _, node := range r.up() {
		calls.Go(func() error {
			place, err := r.cluster.Place(ctx, node)
			if place.Role.Follows() {
				places[node] = place
			}
			return err
		})
	}
	return places, calls.Wait()
}

// killInner kills followers that others follow. Which those are is known only once the tree has grown.
func (r *run) killInner(ctx context.Context, step *Step) error {
	places, err := r.followers(ctx)
	if err != nil {
		return err
	}
	inner := where(r.size(), func(node int) bool { return places[node].Downstreams > 0 })
	if len(inner) < int(step.Count) {
		return fmt.Errorf("only %d followers are followed by others", len(inner))
	}
	rand.New(rand.NewPCG(r.Seed, 0)).Shuffle(len(inner), func(i, j int) { inner[i], inner[j] = inner[j], inner[i] })
	var levels []int
	for _, place := range places {
		levels = append(levels, make([]int, max(int(place.Level)-len(levels), 0))...)
		if place.Level > 0 {
			levels[place.Level-1]++
		}
	}
	inner = inner[:step.Count]
	for _, node := range inner {
		r.cluster.Process(node).Kill()
	}
	slices.Sort(inner)
	r.say(fmt.Sprintf("The tree's levels held %v followers. Killed the nodes %v.", levels, inner))
	return nil
}

// awaitCurrent waits until every node that is up serves clients, from the newest block so far of the fork that the anchor requires.
func (r *run) awaitCurrent(ctx context.Context, step *Step) error {
	ctx, cancel := context.WithTimeoutCause(ctx, step.Within.Duration, errors.New("not current within "+step.Within.String()))
	defer cancel()
	fork := ask(r.anchor, (*anchor.Log).Fork)
	if err := until(ctx, func() bool { return r.eavesdropper.top().Fork >= fork }); err != nil {
		return err
	}
	top := r.eavesdropper.top()
	return r.cluster.Await(ctx, r.up(), func(s api.Status) bool { return s.Ready && !s.CutOff && s.Fork >= top.Fork && s.Height > top.Height })
}
