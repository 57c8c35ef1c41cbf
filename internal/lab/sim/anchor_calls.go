package sim

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
)

const (
	// retryAnchor is how soon a client repeats a call that found no leader, and quietAnchor how long it bears a silent member.
	retryAnchor = 100 * time.Millisecond
	quietAnchor = 900 * time.Millisecond
	// anchorPatience is how long it goes on so.
	anchorPatience = 4 * time.Second
)

// An anchorClient stays with one member until that fails it, as package remote's does. The member passes calls to its leader.
type anchorClient struct {
	g   *anchorGroup
	via int
}

// A serving is a call at the leader. It ends with reply, whose function then runs at the caller.
type serving func(m *anchorMember, reply func(atCaller func()))

// call ends in the caller's part of a reply, or in failed.
func (c *anchorClient) call(serve serving, failed func(error)) {
	w := c.g.w
	giveUp, over := w.now.Add(anchorPatience), false
	var try func()
	retry := func(after time.Duration) {
		w.after(after, func() {
			if c.via++; over {
				return
			} else if over = w.now >= giveUp; over {
				failed(errAnchorUnreachable)
			} else {
				try()
			}
		})
	}
	try = func() {
		via := c.g.members[c.via%len(c.g.members)]
		w.after(w.delay(), func() {
			leader := via.leaderInReach()
			if leader == nil {
				retry(via.timeToFail())
				return
			}
			life, ended, broken := leader.life, false, false
			holds := func() bool {
				broken = broken || via.leaderInReach() != leader || leader.life != life
				return !ended && !broken
			}
			var watch func()
			watch = func() {
				if holds() {
					w.after(retryAnchor, watch)
				} else if !ended {
					ended, giveUp = true, w.now.Add(anchorPatience)
					retry(via.timeToFail())
				}
			}
			watch()
			leader.do(func(*memberLife) {
				serve(leader, func(atCaller func()) {
					if holds() && !over {
						ended, over = true, true
						w.after(w.delay(), atCaller)
					}
				})
			})
		})
	}
	try()
}

// leaderInReach returns the member that this one takes for the leader, if it can pass a call there.
func (m *anchorMember) leaderInReach() *anchorMember {
	if !m.awake() {
		return nil
	}
	leader := m.g.named(m.life.raft.Status().Leader.Name)
	if leader == nil || !leader.awake() || !leader.life.View().Leads || (leader != m && (m.severed || leader.severed)) {
		return nil
	}
	return leader
}

func (m *anchorMember) timeToFail() time.Duration {
	if m.frozen {
		return quietAnchor
	}
	return retryAnchor
}

func (c *anchorClient) prove(run []chain.Certificate, custodians []anchor.Custodian, done func(error)) {
	w := c.g.w
	for i := range run {
		w.model.sawHeader(run[i].Header)
	}
	c.call(func(m *anchorMember, reply func(func())) {
		answer := func(err error) { reply(func() { done(err) }) }
		checker, err := m.life.Checker()
		if w.anchor.holds > 0 {
			err = errProofHeld
		}
		if err != nil {
			answer(err)
			return
		}
		proof, err := checker.Check(run, custodians...)
		if err != nil {
			w.note("proof refused", err)
			answer(service.ProofRefusal(err))
			return
		}
		m.life.Prove(proof, &run[len(run)-1], func(_ remote.Checkpoint, err error) { answer(err) })
	}, done)
}

func (c *anchorClient) request(r authority.Request) {
	c.call(func(m *anchorMember, reply func(func())) {
		m.life.Desk().Request(r, func(error) { reply(func() {}) })
	}, func(error) {}) // the node asks again
}

// head ends in done only with a head.
func (c *anchorClient) head(challenge chain.Hash, done func(anchor.Head), failed func(error)) {
	w := c.g.w
	signed, restores := w.model.entries, len(c.g.checks.keptByRestores)
	c.call(func(m *anchorMember, reply func(func())) {
		life := m.life
		life.Fresh(func(err error) {
			var head anchor.Head
			if err == nil {
				head, err = life.View().Head(challenge)
			}
			if err != nil {
				reply(func() { failed(err) })
				return
			}
			for _, kept := range c.g.checks.keptByRestores[restores:] {
				signed = min(signed, kept)
			}
			if head.Len < signed && w.model.closing.closed == nil { // a closed log waits for no validator
				w.fail(checkFreshHead, "%s signed for %d entries, and %d were signed before it was asked", m, head.Len, signed)
			}
			reply(func() { done(head) })
		})
	}, failed)
}

// register posts in its own time, so a leader may fail with the registration in flight.
func (c *anchorClient) register(r chain.Registration) {
	c.call(func(m *anchorMember, reply func(func())) {
		m.life.Desk().Register([]chain.Registration{r}, func(replies []remote.Reply, err error) {
			reply(func() {
				if err == nil && replies[0].Posted != nil {
					c.g.checkAcknowledged(r, replies[0].Posted)
				}
			})
		})
	}, func(error) {})
}

// registerNow posts a registration in no time or not at all, so that the budget of faults is judged with it.
func (g *anchorGroup) registerNow(r chain.Registration) {
	leader, up := g.leader(), 0
	for _, m := range g.members {
		if m.fuse != nil {
			return
		}
		if m.votes() && m.leaderInReach() == leader {
			up++
		}
	}
	if leader == nil || g.loss > 0 || 2*up <= len(leader.life.raft.Status().Roster.Seats) {
		return
	}
	answered := false
	leader.do(func(life *memberLife) {
		life.Desk().Register([]chain.Registration{r}, func([]remote.Reply, error) { answered = true })
	})
	g.hurry(func() bool { return answered })
}
