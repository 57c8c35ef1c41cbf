package drill

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/recorder"
)

var memberFaults = []string{record.Killed, record.Paused, record.Wiped, record.Restored}

// failMember harms the leader or another member for as long as outage runs. It does nothing unless the group is whole.
func (s *saboteur) failMember(ctx context.Context, kind string, leads bool, outage func()) (done bool, err error) {
	s.groupMu.Lock()
	defer s.groupMu.Unlock()
	victim, whole := s.r.WholeGroup(ctx)
	if !whole {
		return false, nil
	}
	if !leads {
		victim = (victim + 1 + s.random.IntN(members-1)) % members
	}
	member, from := s.members[victim], record.Now()
	s.r.Say("member %d is %s; it led: %t", victim, kind, leads)
	if kind == record.Paused {
		member.signal(syscall.SIGSTOP)
		outage()
		member.signal(syscall.SIGCONT)
	} else {
		if member.kill(); kind != record.Killed {
			err = member.replace(kind, "data")
		}
		outage()
		err = errors.Join(err, member.start())
	}
	s.r.Note(func(r *record.Record) {
		r.MemberFaults = append(r.MemberFaults, record.MemberFault{Fault: record.Fault{Kind: kind, Node: victim, From: from, To: record.Now()}, Led: leads})
	})
	return true, err
}

// HarassMembers fails one member after another until ctx ends, whatever else is going on. Some come back before any election.
func (c *Cluster) HarassMembers(ctx context.Context, r *recorder.Recorder) (err error) {
	s := &saboteur{Cluster: c, r: r, random: r.Random(9)}
	for err == nil && recorder.Sleep(ctx, between(s.random, 10*time.Second, 30*time.Second)) {
		_, err = s.failMember(ctx, memberFaults[s.random.IntN(len(memberFaults))], s.random.IntN(3) > 0, func() {
			recorder.Sleep(ctx, between(s.random, -time.Second, 4*time.Second))
		})
		if s.random.IntN(3) == 0 {
			err = errors.Join(err, c.backUpMembers())
		}
	}
	return err
}

func (c *Cluster) backUpMembers() (err error) {
	c.groupMu.Lock()
	defer c.groupMu.Unlock()
	for _, member := range c.members {
		err = errors.Join(err, member.backUp())
	}
	return err
}

func (c *Cluster) killMembers() {
	for _, member := range c.members {
		member.kill()
	}
}

func (c *Cluster) startMembers() (err error) {
	for _, member := range c.members {
		err = errors.Join(err, member.start())
	}
	return err
}

// killAnchor records nothing, since the recorder sees the outage itself.
func (s *saboteur) killAnchor(ctx context.Context) error {
	s.groupMu.Lock()
	defer s.groupMu.Unlock()
	s.r.Say("the whole anchor is killed")
	defer s.r.Say("the anchor is back")
	s.killMembers()
	recorder.Sleep(ctx, between(s.random, 0, 8*time.Second))
	return s.startMembers()
}

// wipeAnchor empties every member's disk or puts an old copy back, but only if a validator holds all that the audit has read, as the promises assume.
func (s *saboteur) wipeAnchor(ctx context.Context) (err error) {
	s.groupMu.Lock()
	defer s.groupMu.Unlock()
	for try := 0; try < 8 && ctx.Err() == nil && err == nil; try++ {
		s.endLags(ctx)
		from := record.Now()
		s.killMembers()
		recorder.Sleep(ctx, time.Second)
		if s.logIsHeld() {
			s.r.Fault(record.AnchorWiped, -1, from)
			mix := [][]string{{record.Wiped}, {record.Restored}, {record.Wiped, record.Restored}}[s.random.IntN(3)]
			s.r.Say("the whole anchor is %s", strings.Join(mix, " or "))
			for i, member := range s.members {
				err = errors.Join(err, member.replace(mix[i%len(mix)], "data"))
			}
			return errors.Join(err, s.startMembers())
		}
		err = s.startMembers()
	}
	return err
}

// endLags lets the nodes read the log to its end, which those that lag never reach. A wipe would end the lags anyway.
func (s *saboteur) endLags(ctx context.Context) {
	var faults struct {
		HoldProofs bool `json:"hold_proofs"`
	}
	recorder.Await(ctx, 15*time.Second, func() bool {
		return s.r.CallAnchor(ctx, "GET", "/v1/status", nil, &faults) == nil && s.r.CallAnchor(ctx, "PUT", "/v1/faults", faults, nil) == nil && s.logIsHeld()
	})
}

func (s *saboteur) logIsHeld() bool {
	stakes := s.r.Stakes()
	for i, node := range s.Net.Nodes {
		if stakes[node.Key] > 0 && s.r.LastPoll(i).Ready && s.r.HoldsLog(node.Key) {
			return true
		}
	}
	return false
}

// loneAnchor makes an empty home, outside the group, with the first member's address and the key of genesis.
func (c *Cluster) loneAnchor(name string) (*process, error) {
	anchor := &process{cluster: c, role: "anchor", home: filepath.Join(c.dir, "anchor-"+name)}
	config := "version = 1\nlisten = '" + hostPort(c.Net.Anchors[0].API) + "'\n"
	err := errors.Join(os.Mkdir(anchor.home, 0o700), os.WriteFile(filepath.Join(anchor.home, "config.toml"), []byte(config), 0o600))
	for _, file := range []string{"key.toml", "token", "genesis.toml"} {
		err = errors.Join(err, copySecret(anchor.home, filepath.Join(c.members[0].home, file)))
	}
	return anchor, err
}
