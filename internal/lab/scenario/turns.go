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
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/testnet"
)

func (r *run) nodeWith(key chain.Key) int {
	return slices.IndexFunc(r.plan.Nodes, func(n testnet.Node) bool { return n.Key.Public() == key })
}

// awaitTurn returns when a block has just committed, and one of the step's running nodes is to propose the next, or among quick blocks the one after.
// It goes by the set of all registrations, so none may be waiting.
// It asks a node, since the eavesdropper may hear of a commit only with the next proposal.
func (r *run) awaitTurn(ctx context.Context, step *Step) error {
	up := r.up()
	if len(up) == 0 {
		return errors.New("no node is running")
	}
	var turn chain.Position
	ahead := chain.Height(1)
	if r.Cluster.BlockInterval.Duration < time.Second {
		ahead = 2 // the next is proposed before a fault could strike
	}
	err := r.cluster.Await(ctx, up[:1], func(s api.Status) bool {
		last := turn
		turn = chain.Position{Fork: s.Fork, Height: s.Height + ahead, Step: chain.Propose}
		r.proposer = r.nodeWith(ask(r.anchor, func(log *anchor.Log) chain.Key {
			return log.Rota(min(turn.Fork, log.Fork()), log.Registrations(), turn.Height).Proposer(0)
		}))
		return last.Height > 0 && turn != last && slices.Contains(up, r.proposer) && step.Nodes.has(r.proposer)
	})
	if err == nil {
		r.turns = append(r.turns, turn)
		r.say(fmt.Sprintf("%s is to propose block %d.", devnet.Name(r.proposer), turn.Height))
	}
	return err
}

// missed counts the turns for which no proposal was seen.
func missed(turns []chain.Position, sightings []sighting) int {
	return len(where(len(turns), func(i int) bool {
		return !slices.ContainsFunc(sightings, func(s sighting) bool { return s.vote.Position == turns[i] })
	}))
}

// hangFirstProposer freezes the validator that is to propose after the newest fork block. It first
// lets it sign that block, so that the others think it well and wait for it as long as they ever do.
func (r *run) hangFirstProposer(ctx context.Context, step *Step) error {
	var block chain.Header
	proposer := ask(r.anchor, func(log *anchor.Log) chain.Key {
		if block, _ = log.ForkBlock(log.Fork()); block.Fork == 0 {
			return chain.Key{}
		}
		return log.Rota(block.Fork, block.Cursor, block.Height+1).Proposer(0)
	})
	node := r.nodeWith(proposer)
	if node < 0 {
		return errors.New("there is no fork block, or the proposer after it has no node")
	}
	signed := func(step chain.Step, height chain.Height) bool {
		return slices.ContainsFunc(r.eavesdropper.seen(), func(s sighting) bool {
			return s.sender == proposer && s.vote.Position == chain.Position{Fork: block.Fork, Height: height, Step: step}
		})
	}
	if err := until(ctx, func() bool { return signed(chain.Precommit, block.Height) }); err != nil {
		return err
	}
	process := r.cluster.Process(node)
	if err := process.Pause(); err != nil {
		return err
	}
	r.say(devnet.Name(node) + " hangs")
	err := wait.For(ctx, step.For.Duration)
	if signed(chain.Propose, block.Height+1) {
		err = errors.New("it had already proposed; delay the links, so that there is time to stop it")
	}
	return errors.Join(err, process.Resume())
}

// longestRun returns the most turns in a row that the hostile keys had, from the rounds in which honest nodes were seen to vote.
func longestRun(sightings []sighting, log *anchor.Log, hostile map[chain.Key]bool) (longest int) {
	var turns []chain.Position
	cursors := map[chain.Position]uint64{}
	for _, s := range sightings {
		switch at := (chain.Position{Fork: s.vote.Fork, Height: s.vote.Height}); {
		case at.Fork > log.Fork():
		case s.vote.Step == chain.Propose:
			cursors[at] = s.setCursor
		default:
			at.Round = s.vote.Round
			turns = append(turns, at)
		}
	}
	slices.SortFunc(turns, chain.Position.Compare)
	run, cursor := 0, uint64(0)
	for _, turn := range slices.Compact(turns) {
		if block, _ := log.ForkBlock(turn.Fork); turn.Fork > 0 && turn.Height == block.Height {
			cursor = block.Cursor
			continue // it has no proposer
		}
		if seen, ok := cursors[chain.Position{Fork: turn.Fork, Height: turn.Height}]; ok && seen <= log.Registrations() {
			cursor = seen
		}
		if run++; !hostile[log.Rota(turn.Fork, cursor, turn.Height).Proposer(turn.Round)] {
			run = 0
		}
		longest = max(longest, run)
	}
	return longest
}
