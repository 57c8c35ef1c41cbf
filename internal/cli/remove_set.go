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

// removalPatience lets every node poll again, and the last proof of one that has died grow old.
var removalPatience = remote.PollLife + 2*time.Second

// checkSetAfter refuses a removal after which those who stay are no quorum. Dead keys may still go one by one from a set that has none.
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
	for giveUp, prolonged := time.Now().Add(removalPatience), false; ; {
		heard, err := client.Candidates(ctx, c.Token)
		if err != nil {
			return err
		}
		if err = checkHeard(c.Key, heard); err == nil {
			return nil
		}
		if doubt := longestDoubt(heard); doubt > 0 && time.Now().After(giveUp) && !prolonged {
			giveUp, prolonged = time.Now().Add(doubt+time.Second), true
			fmt.Printf("Waiting up to %s to see whether the validators that don't reach the anchor still vote.\n", time.Until(giveUp).Round(time.Second))
		}
		if time.Now().After(giveUp) || wait.For(ctx, 200*time.Millisecond) != nil {
			return fmt.Errorf("%w; %s", err, advice)
		}
	}
}

// longestDoubt is how long it takes to tell a dead key from one that votes between slow blocks.
func longestDoubt(heard []remote.Candidate) (doubt time.Duration) {
	for _, v := range heard {
		doubt = max(doubt, time.Duration(v.VoteLapses)*time.Millisecond)
	}
	return doubt
}

func checkHeard(key chain.Key, heard []remote.Candidate) error {
	// Only taking out a dead key can bring a quorum nearer. One that is up is judged as if all the rest were.
	isUp := slices.ContainsFunc(heard, func(v remote.Candidate) bool { return v.Key == key && v.Seated && v.Up })
	var mayVote, canVote []replica.Candidate
	for _, v := range heard {
		mayVote = append(mayVote, replica.Candidate{Key: v.Key, Able: v.Up || isUp})
		canVote = append(canVote, replica.Candidate{Key: v.Key, Stake: v.Stake, Seated: v.Seated, Able: v.Able, Listing: v.Listing})
	}
	return removalOf(key, canVote).checkQuorum(mayVote, canVote)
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
