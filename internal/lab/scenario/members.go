package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/check"
	"harbor.example/kestrel/internal/lab/devnet"
)

// The words that choose members by what they are when the step begins.
const (
	theLeader    = "leader"
	oneFollower  = "follower"
	allFollowers = "followers"
	sameMembers  = "same" // those of the last step that chose any
)

const (
	leaderLimit = 20 * time.Second
	groupPoll   = 50 * time.Millisecond
)

// Members selects members of the anchor: by one of those words, or like Nodes but counting from 1, as their names do.
type Members struct {
	word    string
	numbers Nodes
}

// UnmarshalText reads a word, "all", or numbers and ranges.
func (m *Members) UnmarshalText(text []byte) error {
	if *m = (Members{word: tomlfile.Word(string(text))}); slices.Contains([]string{theLeader, oneFollower, allFollowers, sameMembers}, m.word) {
		return nil
	}
	if m.word = ""; m.numbers.UnmarshalText(text) != nil {
		return fmt.Errorf(`%q is not a choice of members such as "leader", "follower", "followers", "same", "1, 3" or "all"`, text)
	}
	return nil
}

func (m Members) given() bool { return m.word != "" || m.numbers.given() }

func (m Members) String() string { return m.word + m.numbers.String() }

func (m Members) check(size int) error {
	if n := m.numbers.indexes; len(n) > 0 && (n[0] < 1 || slices.Max(n) > size) {
		return fmt.Errorf("members is %q, but the anchor's members are 1 to %d", m, size)
	}
	if size == 1 && (m.word == oneFollower || m.word == allFollowers) {
		return errors.New("a single anchor has no follower; set cluster.anchors")
	}
	return nil
}

// choose settles which members a step means. They count from 0 here.
func (r *run) choose(ctx context.Context, m Members) error {
	size := int(r.Cluster.Anchors)
	switch m.word {
	case sameMembers:
		return nil
	case "":
		r.chosen = where(size, func(i int) bool { return m.numbers.has(i + 1) })
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, leaderLimit, errors.New("the anchor has no leader"))
	defer cancel()
	g, err := r.awaitGroup(ctx, func(*api.AnchorGroup) bool { return true })
	if err != nil {
		return err
	}
	r.chosen = where(size, func(i int) bool {
		name := group.NameOf(i)
		return g.Member(name).Voting && (name == g.Leader) == (m.word == theLeader)
	})
	if len(r.chosen) == 0 {
		return fmt.Errorf("the anchor has no %s", m.word)
	}
	if m.word == oneFollower {
		r.chosen = r.chosen[:1]
	}
	return nil
}

// targets returns a step's nodes and members, as the cluster counts them.
func (r *run) targets(step *Step) []int {
	targets := step.Nodes.among(r.size())
	for _, i := range r.chosen {
		if step.Members.given() {
			targets = append(targets, devnet.Member(i))
		}
	}
	return targets
}

// awaitGroup waits for a leader's view of the group that is good.
func (r *run) awaitGroup(ctx context.Context, good func(*api.AnchorGroup) bool) (*api.AnchorGroup, error) {
	for {
		g, err := r.anchor.client.Group(ctx)
		if err == nil && g.Leader != "" && good(g) {
			return g, nil
		}
		if err := wait.For(ctx, groupPoll); err != nil {
			return nil, err
		}
	}
}

// awaitMember waits until a member votes, by its own word and the leader's, in a group that signs.
func (r *run) awaitMember(ctx context.Context, member int) error {
	_, err := r.awaitGroup(ctx, func(g *api.AnchorGroup) bool {
		return g.Member(group.NameOf(member)).Voting && !g.Changing && r.cluster.IsReady(ctx, devnet.Member(member))
	})
	return err
}

// expectFinality fails if the checkpoint stands still for too long, from the step's start or from its last move.
func (r *run) expectFinality(ctx context.Context, step *Step) error {
	height := func() chain.Height { return ask(r.anchor, (*anchor.Log).Checkpoint).Height }
	var longest time.Duration
	for end := time.Now().Add(step.For.Duration); time.Now().Before(end); {
		began, from := time.Now(), height()
		if err := until(ctx, func() bool { return height() > from || time.Since(began) > step.Every.Duration }); err != nil {
			return err
		}
		if longest = max(longest, time.Since(began)); longest > step.Every.Duration {
			return fmt.Errorf("no block after %d became final within %s", from, step.Every)
		}
	}
	r.say(fmt.Sprintf("Finality paused for %.2f s at most.", longest.Seconds()))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.FinalityPauses = append(r.report.FinalityPauses, check.Seconds(longest.Seconds()))
	return nil
}

// hasMajority reports whether most of the anchor's members are running, and not cut off.
func (r *run) hasMajority() bool {
	size := int(r.Cluster.Anchors)
	return len(where(size, func(i int) bool { return r.cluster.Process(devnet.Member(i)).Active() && r.reachesMember(i) })) > size/2
}
