package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/recorder"
)

type saboteur struct {
	*Cluster
	r      *recorder.Recorder
	random *rand.Rand
	// amnesiac is the node that last lost its disk. No other loses one until it has
	// recovered, and no node holds a third of the stake, so the faults stay in budget.
	amnesiac int
}

// Sabotage applies every kind of fault, in random order and over again, until ctx ends. It leaves all healed.
func (c *Cluster) Sabotage(ctx context.Context, r *recorder.Recorder, nearDeadline <-chan time.Duration) error {
	s := &saboteur{Cluster: c, r: r, random: r.Random(4)}
	kinds := []func(context.Context) error{
		s.killSome, s.killAll, s.rebootSome, s.rebootAll, s.crashLoop, s.pause, s.cutOffSome, s.cutOffOne,
		s.wipe, s.wipe, s.restore, s.restore, s.killAnchor, s.wipeAnchor, s.wipeArchive, s.damageSome,
	}
	err := s.backUp()
	for err == nil && ctx.Err() == nil {
		for _, kind := range s.random.Perm(len(kinds)) {
			select {
			case <-ctx.Done():
			case <-time.After(between(s.random, time.Second, 9*time.Second)):
			case left := <-nearDeadline:
				recorder.Sleep(ctx, left+between(s.random, -2*time.Second, time.Second))
			}
			if ctx.Err() == nil && err == nil {
				err = kinds[kind](ctx)
			}
			if s.random.IntN(3) == 0 && err == nil {
				err = s.backUp()
			}
		}
	}
	return err
}

// some picks one to three nodes, which may or may not hold a third of the stake.
func (s *saboteur) some() []int { return s.random.Perm(len(s.nodes))[:1+s.random.IntN(3)] }

// outage announces a fault, and records it when the returned function is called.
func (s *saboteur) outage(kind, detail string, nodes ...int) (end func()) {
	from := record.Now()
	s.r.Say("nodes %v are %s%s", nodes, kind, detail)
	return func() {
		s.r.Say("nodes %v are back", nodes)
		for _, node := range nodes {
			s.r.Fault(kind, node, from)
		}
	}
}

func (s *saboteur) restart(ctx context.Context, nodes []int, down time.Duration) (err error) {
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(s.nodes[node].kill)
	}
	group.Wait()
	recorder.Sleep(ctx, down)
	for _, node := range nodes {
		err = errors.Join(err, s.nodes[node].start())
	}
	return err
}

func (s *saboteur) killSome(ctx context.Context) error {
	nodes := s.some()
	defer s.outage(record.Killed, "", nodes...)()
	return s.restart(ctx, nodes, between(s.random, 0, 15*time.Second))
}

func (s *saboteur) killAll(ctx context.Context) error {
	nodes := s.random.Perm(len(s.nodes))
	defer s.outage(record.Killed, "", nodes...)()
	return s.restart(ctx, nodes, between(s.random, 0, 3*time.Second))
}

func (s *saboteur) crashLoop(ctx context.Context) (err error) {
	nodes := s.some()
	defer s.outage(record.Killed, " again and again", nodes...)()
	for range 8 {
		err = errors.Join(err, s.restart(ctx, nodes, 0))
		recorder.Sleep(ctx, between(s.random, 0, 1500*time.Millisecond))
	}
	return err
}

func (s *saboteur) pause(ctx context.Context) error {
	nodes := s.some()
	defer s.outage(record.Paused, "", nodes...)()
	for _, node := range nodes {
		s.nodes[node].signal(syscall.SIGSTOP)
		defer s.nodes[node].signal(syscall.SIGCONT)
	}
	recorder.Sleep(ctx, between(s.random, time.Second, 12*time.Second))
	return nil
}

func (s *saboteur) cutOffSome(ctx context.Context) error {
	return s.cutOff(ctx, s.some(), 2*time.Second)
}

// cutOffOne leaves a node that serves with under a third of the stake, for long enough that it must say so.
func (s *saboteur) cutOffOne(ctx context.Context) error {
	nodes := s.random.Perm(len(s.nodes))
	first := max(0, slices.IndexFunc(nodes, func(node int) bool { return s.r.LastPoll(node).Serving() }))
	return s.cutOff(ctx, nodes[first:first+1], 8*time.Second)
}

func (s *saboteur) cutOff(ctx context.Context, nodes []int, least time.Duration) error {
	fromAnchor := s.random.IntN(2) == 0
	defer s.outage(record.CutOff, fmt.Sprint("; from the anchor too: ", fromAnchor), nodes...)()
	s.wires.partition(nodes, fromAnchor)
	defer s.wires.partition(nil, false)
	recorder.Sleep(ctx, between(s.random, least, 16*time.Second))
	return nil
}

// Corrupt hands one validator's home to the hostile program for good. It first waits for every node
// to recover, since a restored disk beside a liar could put the faults over a third of the stake.
func (c *Cluster) Corrupt(ctx context.Context, r *recorder.Recorder) error {
	for node := range c.nodes {
		recorder.Await(ctx, 20*time.Second, func() bool { return r.LastPoll(node).Ready && !r.LastPoll(node).Recovering })
	}
	random, stakes := r.Random(6), r.Stakes()
	nodes := random.Perm(len(c.nodes))
	node := nodes[slices.IndexFunc(nodes, func(i int) bool { return stakes[c.Net.Nodes[i].Key] > 0 && i != archivist })]
	r.Say("node %d lies from now on", node)
	liar := c.nodes[node]
	liar.kill()
	r.Distrust(node)
	liar.strategy = fmt.Sprint(random.Uint64())
	return liar.start()
}

func (s *saboteur) wipe(ctx context.Context) error    { return s.replaceSomeDisk(ctx, record.Wiped) }
func (s *saboteur) restore(ctx context.Context) error { return s.replaceSomeDisk(ctx, record.Restored) }

func (s *saboteur) wipeArchive(ctx context.Context) error {
	return s.replaceDisk(ctx, record.Wiped, archivist, []string{"data", "archive"})
}

func (s *saboteur) replaceSomeDisk(ctx context.Context, kind string) error {
	choices := [][]string{{"data", "signer"}, {"data", "signer"}, {"data"}, {"signer"}}
	return s.replaceDisk(ctx, kind, s.random.IntN(len(s.nodes)), choices[s.random.IntN(len(choices))])
}

func (s *saboteur) replaceDisk(ctx context.Context, kind string, victim int, folders []string) (err error) {
	if !recorder.Await(ctx, 20*time.Second, func() bool {
		poll := s.r.LastPoll(s.amnesiac)
		return poll.Ready && !poll.Recovering
	}) {
		return nil
	}
	s.amnesiac = victim
	node := s.nodes[victim]
	defer s.outage(kind, fmt.Sprint(": ", folders), s.amnesiac)()
	node.kill()
	err = node.replace(kind, folders...)
	recorder.Sleep(ctx, between(s.random, 0, time.Second))
	return errors.Join(err, node.start())
}

func (s *saboteur) backUp() (err error) {
	for _, node := range s.nodes {
		err = errors.Join(err, node.backUp())
	}
	return err
}
