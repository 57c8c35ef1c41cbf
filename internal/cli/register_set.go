package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/keys"
)

// newcomerPatience lets a joiner that has just registered read that, up to 4 s late, and start.
const newcomerPatience = 5 * time.Second

// comingSet returns the set after every posted registration, and how many seats it has.
func comingSet(ctx context.Context, h *home.Node, client *remote.Client) (*chain.Set, int, error) {
	// The terms give the set in one small answer. The log grows with the chain's age, and a restore may have left a gap in it.
	q := anchor.Question{Cursor: math.MaxUint64}
	_, _ = rand.Read(q.Challenge[:]) // documented never to fail
	terms, err := client.Terms(ctx, q)
	if err == nil {
		err = terms.Check(h.Genesis.ChainID(), h.Genesis.Anchor, keys.Verifier{}, q)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("ask the anchor for the validator set: %w", err)
	}
	rules, err := client.Rules(ctx)
	if err != nil {
		return nil, 0, fmt.Errorf("ask the anchor for the rules: %w", err)
	}
	seats, err := strconv.Atoi(rules.InForce["max_validators"])
	if err != nil {
		return nil, 0, fmt.Errorf("the anchor's max_validators: %w", err)
	}
	return terms.Set, seats, nil
}

// seatNotice says whom a stake leaves without a seat. It refuses nothing, since seats are meant to go to the largest stakes.
func seatNotice(ctx context.Context, h *home.Node, client *remote.Client, stake chain.Stake) string {
	before, seats, err := comingSet(ctx, h, client)
	if err != nil || stake == 0 {
		return ""
	}
	own := h.Key.Public()
	others := slices.DeleteFunc(slices.Clone(before.Voters()), func(v chain.Validator) bool { return v.Key == own })
	after := chain.NewSet(append(slices.Clone(others), chain.Validator{Key: own, Stake: stake}), seats)
	if !after.Has(own) {
		return fmt.Sprintf("WARNING: The set is full, and a stake of %d is too small for a seat. The key waits in line.\n", stake)
	}
	if i := slices.IndexFunc(others, func(v chain.Validator) bool { return !after.Has(v.Key) }); i >= 0 {
		return fmt.Sprintf("WARNING: This takes the seat of %.12s, which has a stake of %d, since the set is full.\n", others[i].Key, others[i].Stake)
	}
	return ""
}

// checkSetAfter refuses a stake that would leave the set without a quorum, or at one validator's mercy.
// It counts the registrations that no block has yet, since the chain may stop after any of them.
func checkSetAfter(ctx context.Context, h *home.Node, client *remote.Client, stake chain.Stake, token string) error {
	set, seats, err := comingSet(ctx, h, client)
	if err != nil {
		return err
	}
	c := stakeChange{h.Key.Public(), stake, seats}
	asked, err := (&statusCommand{Home: h.Dir}).node()
	if err != nil {
		return err
	}
	const advice = "check the stake, let new validators join before old ones leave, or pass --fragile"
	for giveUp := time.Now().Add(newcomerPatience); ; {
		var seen httpapi.Validators
		// A node that is down must still be able to leave. One that sees no quorum to lose may only lack its links.
		if isUp := asked.get(ctx, "/v1/validators", &seen) == nil; !isUp || !c.hasQuorum(asTheAnchorHasThem(seen.Candidates, set, c.seats)) {
			seen.Candidates, err = heardByAnchor(ctx, client, token, c.key)
			if err != nil && isUp && time.Now().Before(giveUp) && wait.For(ctx, 100*time.Millisecond) == nil {
				continue
			} else if err != nil {
				return fmt.Errorf("the node is down or hears no quorum, and the anchor does not say who votes: %w; start the node, or pass --fragile", err)
			}
		}
		candidates := asTheAnchorHasThem(seen.Candidates, set, c.seats)
		if err := c.checkPower(candidates); err != nil {
			return fmt.Errorf("%w; %s", err, advice)
		}
		err := c.checkQuorum(candidates, candidates)
		if err == nil {
			return nil
		}
		if !awaitsNewcomer(candidates, seen.Validators) || time.Now().After(giveUp) || wait.For(ctx, 100*time.Millisecond) != nil {
			return fmt.Errorf("%w; bring the other validators back, %s", err, advice)
		}
	}
}

// heardByAnchor counts the home's own key as able, since its node may only be restarting.
func heardByAnchor(ctx context.Context, client *remote.Client, token string, own chain.Key) (candidates []replica.Candidate, _ error) {
	heard, err := client.Candidates(ctx, token)
	for _, v := range heard {
		candidates = append(candidates, replica.Candidate{Key: v.Key, Stake: v.Stake, Seated: v.Seated, Able: v.Able || v.Key == own, Listing: v.Listing})
	}
	return candidates, err
}

// asTheAnchorHasThem joins the anchor's set to what a node says of it, which may be a few registrations older.
func asTheAnchorHasThem(seen []replica.Candidate, set *chain.Set, seats int) (candidates []replica.Candidate) {
	able := map[chain.Key]bool{}
	for _, c := range seen {
		able[c.Key] = c.Able
		if !set.Has(c.Key) && ((c.Suspended != "" && set.Has(chain.Keyless)) || (!c.Seated && (set.Len() == seats || set.Has(chain.Keyless)))) {
			candidates = append(candidates, c)
		}
	}
	for _, v := range set.Voters() {
		candidates = append(candidates, replica.Candidate{Key: v.Key, Stake: v.Stake, Seated: true, Able: able[v.Key] || seen == nil})
	}
	return candidates
}

func awaitsNewcomer(candidates []replica.Candidate, present []httpapi.Validator) bool {
	return slices.ContainsFunc(candidates, func(c replica.Candidate) bool {
		return !c.Able && !slices.ContainsFunc(present, func(v httpapi.Validator) bool { return v.Key == c.Key })
	})
}

// A stakeChange gives a key its whole stake, in a set of so many seats.
type stakeChange struct {
	key   chain.Key
	stake chain.Stake
	seats int
}

func (c stakeChange) sets(candidates []replica.Candidate) (before, after *chain.Set) {
	var all []chain.Validator
	for _, candidate := range candidates {
		all = append(all, chain.Validator{Key: candidate.Key, Stake: candidate.Stake})
	}
	suspended := func(key chain.Key) bool {
		return slices.ContainsFunc(candidates, func(c replica.Candidate) bool { return c.Key == key && c.Suspended != "" })
	}
	before = chain.NewSet(all, c.seats).Suspending(suspended)
	others := slices.DeleteFunc(all, func(v chain.Validator) bool { return v.Key == c.key })
	return before, chain.NewSet(append(others, chain.Validator{Key: c.key, Stake: c.stake}), c.seats).Suspending(suspended)
}

// checkPower refuses a change after which a validator could newly stop the chain alone. A set that
// is too small to avoid that may still grow, as long as no such validator outweighs the largest before.
func (c stakeChange) checkPower(candidates []replica.Candidate) error {
	before, after := c.sets(candidates)
	largest := float64(before.Voters()[0].Stake) / float64(before.Total())
	for _, v := range after.Voters() {
		was := before.StakeOf(func(key chain.Key) bool { return key == v.Key })
		if !after.IsQuorum(after.Voting()-v.Stake) && before.IsQuorum(before.Voting()-was) && float64(v.Stake)/float64(after.Total()) > largest {
			return fmt.Errorf("validator %.12s would hold %d of a stake of %d, and so could stop the chain alone", v.Key, v.Stake, after.Total())
		}
	}
	return nil
}

// checkQuorum refuses a change that takes the quorum away, given who may be voting now and who surely can.
// A joiner's own readiness has a check of its own.
func (c stakeChange) checkQuorum(mayVote, canVote []replica.Candidate) error {
	before, after := c.sets(canVote)
	if voting := after.StakeOf(c.ableAmong(canVote)); before.IsQuorum(before.StakeOf(c.ableAmong(mayVote))) && !after.IsQuorum(voting) {
		return fmt.Errorf("only %d of a stake of %d would be voting, so blocks would stop", voting, after.Total())
	}
	return nil
}

func (c stakeChange) hasQuorum(candidates []replica.Candidate) bool {
	before, _ := c.sets(candidates)
	return before.IsQuorum(before.StakeOf(c.ableAmong(candidates)))
}

func (c stakeChange) ableAmong(candidates []replica.Candidate) func(chain.Key) bool {
	able := map[chain.Key]bool{c.key: true}
	for _, candidate := range candidates {
		able[candidate.Key] = candidate.Able
	}
	return func(key chain.Key) bool { return able[key] }
}
