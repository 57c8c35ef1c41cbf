package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/replica"
)

// checkSetAfter refuses a removal after which those who stay are no quorum. A chain that has stopped already is no reason to refuse.
func (c *removeCommand) checkSetAfter(ctx context.Context, client *remote.Client) error {
	const advice = "bring the other validators back or remove them first, or pass --fragile"
	if c.Node != "" {
		seen, err := candidatesAt(ctx, c.Node)
		if err != nil {
			return err
		}
		if err := removalOf(c.Key, seen).checkQuorum(seen, seen); err != nil {
			return fmt.Errorf("%w; %s", err, advice)
		}
	}
	for giveUp := time.Now().Add(remote.PollLife); ; {
		heard, err := client.Candidates(ctx, c.Token)
		if err != nil {
			return err
		}
		// A node that is up may have begun to vote since its last poll, so the chain is not taken to have stopped.
		var up, able []replica.Candidate
		for _, v := range heard {
			up = append(up, replica.Candidate{Key: v.Key, Stake: v.Stake, Seated: v.Seated, Able: v.Up})
			able = append(able, replica.Candidate{Key: v.Key, Stake: v.Stake, Seated: v.Seated, Able: v.Able})
		}
		if err = removalOf(c.Key, able).checkQuorum(up, able); err == nil {
			return nil
		}
		if time.Now().After(giveUp) || wait.For(ctx, 200*time.Millisecond) != nil {
			return fmt.Errorf("%w; %s", err, advice)
		}
	}
}

func removalOf(key chain.Key, candidates []replica.Candidate) stakeChange {
	seats := slices.IndexFunc(candidates, func(c replica.Candidate) bool { return !c.Seated })
	if seats < 0 {
		seats = len(candidates)
	}
	return stakeChange{key: key, seats: seats}
}

func candidatesAt(ctx context.Context, node string) ([]replica.Candidate, error) {
	asked, err := (&statusCommand{Node: []string{node}}).node()
	if err != nil {
		return nil, err
	}
	var seen httpapi.Validators
	if err := asked.get(ctx, "/v1/validators", &seen); err != nil {
		return nil, printable(fmt.Errorf("the node at %s: %w", api.Redact(asked.url), err))
	}
	return seen.Candidates, nil
}
