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
	"harbor.example/kestrel/internal/lab/check"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/load"
)

// settleLimit is how long a node may take, after the load, to catch up with the anchor.
const settleLimit = time.Minute

// judge questions the cluster, shuts it down, and completes the report.
func (r *run) judge(ctx context.Context, record *load.Record, outages []check.Span) {
	r.say("Checking the promises, and the nodes' answers against a model of the ledger.")
	r.unmet(r.endHostile())
	voting := r.settle(ctx)
	inspection, err := check.Inspect(ctx, record, check.Cluster{Nodes: r.urls(r.up()), Opening: r.cluster.Manifest.Balance})
	r.unmet(err)
	r.unmet(r.closeChain(ctx))
	r.unmet(r.cluster.Failure())
	r.unmet(r.cluster.Stop())

	sightings := slices.DeleteFunc(slices.Clone(r.eavesdropper.seen()), func(s sighting) bool { return r.hostileKeys[s.sender] })
	o := findings{Report: &r.report, voting: voting, uncarried: uncarried(record), schedule: r.Load.schedule(), renewals: len(record.Renewals)}
	o.countRounds(sightings)
	o.turnsMissed = missed(r.turns, sightings)
	for _, s := range sightings {
		o.signed = max(o.signed, s.vote.Fork)
	}
	votes := ask(r.anchor, func(log *anchor.Log) []check.SeenVote {
		o.required = log.Fork()
		for fork := chain.Fork(1); fork <= o.required; fork++ {
			o.Splits = append(o.Splits, check.Seconds(r.eavesdropper.split(log, fork, r.hostileKeys).Seconds()))
		}
		o.HostileRun = longestRun(sightings, log, r.hostileKeys)
		// An honest node may have passed on a hostile proposal.
		return slices.DeleteFunc(signedVotes(sightings, log), func(v check.SeenVote) bool { return r.hostileKeys[v.Signer] })
	})
	r.report.Report = check.Judge(check.Evidence{Parts: []check.Part{{Record: record, Inspection: inspection}}, Votes: votes, Outages: outages})
	for _, reset := range r.report.Resets {
		if !r.lastStart.IsZero() {
			o.ReplayAfterStart = max(o.ReplayAfterStart, reset.Replay.Max-check.Seconds(r.lastStart.Sub(reset.Deadline).Seconds()))
		}
	}
	r.report.Crashes = r.crashes.Load()
	for _, err := range r.Expect.unmet(o, r.size()) {
		r.unmet(err)
	}
}

// settle waits until each node that is up is ready and has reached the present
// checkpoint, and returns those that are voting.
func (r *run) settle(ctx context.Context) (voting []int) {
	ctx, cancel := context.WithTimeoutCause(ctx, settleLimit, errors.New("it did not catch up with the anchor at the end"))
	defer cancel()
	checkpoint := ask(r.anchor, (*anchor.Log).Checkpoint)
	for _, i := range r.up() {
		var last api.Status
		err := r.cluster.Await(ctx, []int{i}, func(s api.Status) bool {
			last = s
			return s.Ready && s.Fork >= checkpoint.Fork && s.FinalHeight >= checkpoint.Height
		})
		if err != nil {
			r.unmet(fmt.Errorf("%w\n%s last showed %+v", err, devnet.Name(i), last))
			return voting
		}
		if last.Voting {
			voting = append(voting, i)
		}
	}
	return voting
}

// uncarried counts the batches with payments that were discarded and never listed again.
func uncarried(record *load.Record) (count int) {
	firstHeight := map[chain.Fork]chain.Height{}
	lastListed := map[int]load.Block{}
	for _, block := range record.Blocks {
		if first, seen := firstHeight[block.Fork]; !seen || block.Height < first {
			firstHeight[block.Fork] = block.Height
		}
		for _, batch := range block.Batches {
			if block.Fork >= lastListed[batch].Fork {
				lastListed[batch] = block
			}
		}
	}
	for batch, block := range lastListed {
		if first, replaced := firstHeight[block.Fork+1]; replaced && block.Height >= first && record.Batches[batch].Len() > 0 {
			count++
		}
	}
	return count
}
