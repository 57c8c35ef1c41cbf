package drill

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/recorder"
	"harbor.example/audit/testnet"
)

const (
	calmDay = 10 * time.Second
	// longestOutage is well past every bound, so that the end of a fault can't be what meets one.
	longestOutage = 20 * time.Second
)

// FailSingly leaves the chain calm for a while, and then makes one fault at a time, so that the wait for final can be judged.
func (c *Cluster) FailSingly(ctx context.Context, r *recorder.Recorder) error {
	s := &saboteur{Cluster: c, r: r, random: r.Random(10)}
	watching, endWatch := context.WithCancel(ctx)
	watched := make(chan error)
	go func() { watched <- s.watchMachine(watching) }()
	err := errors.Join(c.backUpMembers(), s.deepenTree(ctx))
	from := record.Now()
	r.Say("all is calm")
	recorder.Sleep(ctx, calmDay)
	calm := record.Span{From: from, To: record.Now()}
	s.awaitFinality(ctx)
	err = errors.Join(err, s.failEachMember(ctx), s.failEachNode(ctx))
	r.Note(func(r *record.Record) { r.Calm, r.SingleFaults = calm, record.Span{From: from, To: record.Now()} })
	s.awaitFinality(ctx)
	endWatch()
	return errors.Join(err, <-watched)
}

// deepenTree restarts the latecomer if it follows validators, as it does when its seeds were cut off at its start.
func (s *saboteur) deepenTree(ctx context.Context) (err error) {
	s.awaitWholeNodes(ctx)
	for try := 0; try < 5 && err == nil && s.r.LastPoll(latecomer).Tree.Level < 2; try++ {
		back := s.outage(record.Killed, ", to follow the other followers", latecomer)
		err = s.restart(ctx, []int{latecomer}, 0)
		back()
		s.awaitWholeNodes(ctx)
	}
	return err
}

func (s *saboteur) failEachMember(ctx context.Context) (err error) {
	for _, turn := range s.random.Perm(2 * len(memberFaults)) {
		recorder.Await(ctx, time.Minute, func() bool {
			done, failed := s.failMember(ctx, memberFaults[turn/2], turn%2 == 0, func() { s.awaitFinality(ctx) })
			err = errors.Join(err, failed)
			return done
		})
		// A member that thaws may not know at once what it has missed. A fixed rest would keep the faults in step with the blocks.
		recorder.Sleep(ctx, between(s.random, time.Second, 2*time.Second))
	}
	recorder.Await(ctx, time.Minute, func() bool { _, whole := s.r.WholeGroup(ctx); return whole })
	return err
}

func (s *saboteur) failEachNode(ctx context.Context) (err error) {
	if tree := s.r.LastPoll(latecomer).Tree; len(tree.Upstreams) > 0 {
		s.freeze(ctx, slices.IndexFunc(s.Net.Nodes, func(n testnet.Node) bool { return n.Key == tree.Upstreams[0].Key }))
	}
	victims := s.random.Perm(validators)
	s.freeze(ctx, victims[len(damages)])
	for i, d := range damages {
		err = errors.Join(err, s.damageSnapshots(victims[i], d))
		s.awaitWholeNodes(ctx)
	}
	return err
}

func (s *saboteur) freeze(ctx context.Context, node int) {
	back := s.outage(record.Paused, "", node)
	s.nodes[node].signal(syscall.SIGSTOP)
	recorder.Sleep(ctx, 9*time.Second)
	s.nodes[node].signal(syscall.SIGCONT)
	back()
	s.awaitWholeNodes(ctx)
}

// awaitFinality waits for a block that is yet to be proposed.
func (s *saboteur) awaitFinality(ctx context.Context) {
	top := s.r.Terms().Checkpoint.Height
	for node := range s.nodes {
		top = max(top, s.r.LastPoll(node).Height)
	}
	recorder.Await(ctx, longestOutage, func() bool { return s.r.Terms().Checkpoint.Height > top+2 })
}

func (s *saboteur) awaitWholeNodes(ctx context.Context) {
	since, height := record.Now(), s.r.Terms().Checkpoint.Height
	for node := range s.nodes {
		recorder.Await(ctx, 2*longestOutage, func() bool {
			poll := s.r.LastPoll(node)
			return poll.Asked > since && poll.Serving() && !poll.Recovering && poll.FinalHeight > height
		})
	}
}

// watchMachine records each time that this machine was slow to wake the audit or to sync a byte. That is no fault of the cluster's.
func (s *saboteur) watchMachine(ctx context.Context) error {
	const pause, usual = 50, 20 // milliseconds
	file, err := os.OpenFile(filepath.Join(s.dir, "pulse"), os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	for err == nil && ctx.Err() == nil {
		due := record.Now() + pause + usual
		time.Sleep(pause * time.Millisecond)
		_, err = file.WriteAt([]byte{1}, 0)
		if now := record.Now(); now > due {
			s.r.Note(func(r *record.Record) { r.Hiccups = append(r.Hiccups, record.Span{From: due, To: now}) })
		}
	}
	return err
}
