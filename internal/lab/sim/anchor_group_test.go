package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/lab/openbug"
)

// playWithGroup is play with so many members, once they sign.
func playWithGroup(t *testing.T, seeds, anchors int, shape func(*plan), script func(*world, *anchorGroup)) {
	t.Helper()
	play(t, seeds, func(p *plan) {
		p.anchors, p.anchorLatency, p.anchorSkew = anchors, 10*time.Millisecond, time.Second
		if shape != nil {
			shape(p)
		}
	}, func(w *world) {
		w.demandWholeGroup()
		w.finalizeBlock()
		script(w, w.group)
		w.demandWholeGroup()
	})
}

func (w *world) finalizeBlock() {
	was := w.model.checkpoint()
	w.within(commitLimit, "a block becomes final", func() bool { return w.model.checkpoint() != was })
}

func (g *anchorGroup) follower() *anchorMember {
	return g.members[slices.IndexFunc(g.members, func(m *anchorMember) bool { return m != g.leader() })]
}

// The fault comes while a notice is out, so the next leader must get that proof again.
func TestFinalityPausesUnderThreeSecondsForAFaultOfTheLeader(t *testing.T) {
	for name, harm := range map[string]func(*anchorMember) func(){
		"killed":   func(m *anchorMember) func() { m.kill(); return m.start },
		"frozen":   func(m *anchorMember) func() { return set(&m.frozen, true) },
		"cut off":  func(m *anchorMember) func() { return set(&m.severed, true) },
		"wiped":    func(m *anchorMember) func() { m.putBack(emptyDisks()); m.start(); return func() {} },
		"put back": func(m *anchorMember) func() { m.putBack(m.oldDisks()); m.start(); return func() {} },
	} {
		t.Run(name, func(t *testing.T) {
			playWithGroup(t, 3, 3, nil, func(w *world, g *anchorGroup) {
				g.backUpSome()
				w.finalizeBlock()
				w.within(commitLimit, "a notice is out", func() bool { return g.leader().life.Authority().Proofs.Pending() != nil })
				w.untilHealed(harm(g.leader()))
				was := w.model.checkpoint()
				w.within(3*time.Second, "the noticed block becomes final", func() bool { return w.model.checkpoint() != was })
				w.finalizeBlock()
			})
		})
	}
}

// The checks on epochs judge this. Clocks differ by up to 2 s, and members restart, so that some know only the log's dates.
func TestNoChangeOfLeaderShortensAnEpoch(t *testing.T) {
	needsFaultsTag(t)
	playWithGroup(t, 4, 3, nil, func(w *world, g *anchorGroup) {
		for range 16 {
			leader := g.leader()
			pick(w.dice, leader.kill, leader.cutPower, g.killAll)()
			g.each((*anchorMember).start)
			w.within(commitLimit, "the group is whole", g.isWhole)
			w.runFor(w.dice.span(time.Second, 3*time.Second))
		}
		w.expect(w.model.epoch >= 3, "only %d epochs ended", w.model.epoch)
	})
}

// The notice of a block that lacks a registration is out at its deadline, and is saved only under the next leader,
// who leaves time for a proof that has the registration.
func TestNoChangeOfLeaderUndoesADeadline(t *testing.T) {
	playWithGroup(t, 3, 3, func(p *plan) { p.anchorSkew, p.epoch = 100*time.Millisecond, 10*time.Second }, func(w *world, g *anchorGroup) {
		each(w.nodes, func(n *node) { n.cutFromAnchor = true })
		w.commitBlocks(3)
		w.expect(w.nudgeStake(), "the anchor refused a registration")
		w.must(w.proveThrough(w.nodes[0], w.model.head().Height-1))
		final, due := w.model.checkpoint(), w.model.epoch+1
		w.within(2*w.plan.epoch, "its epoch comes", func() bool { return w.model.epoch == due })
		w.runFor(w.plan.epoch - 2*time.Second)
		leader := g.leader()
		w.expect(leader.life.Authority().Proofs.Pending() != nil, "no notice is out")
		leader.kill()
		w.untilHealed(leader.start)
		w.runFor(3 * time.Second)

		each(w.nodes, func(n *node) { n.cutFromAnchor = false })
		w.within(2*w.plan.epoch, "a reset, or a block with the registration", func() bool { return w.model.fork() > 0 || w.model.checkpoint() != final })
	})
}

// A leader that is cut off from the others still has its callers, for a moment.
func TestADeposedLeaderSignsNothing(t *testing.T) {
	playWithGroup(t, 3, 3, nil, func(w *world, g *anchorGroup) {
		old := g.leader()
		w.untilHealed(set(&old.severed, true))
		thaw := set(&old.frozen, true)
		w.within(commitLimit, "another leads", func() bool { return g.leader() != nil })
		w.expect(w.nudgeStake(), "the new leader refused a registration")
		thaw()

		held, r := old.life.Length(), chain.Registration{Stake: 1, Address: peerAddress}
		r.Sign(w.chainID, w.newKey())
		var refusals []error
		w.expect(old.life.View().Leads, "it knows that it was deposed")
		old.do(func(life *memberLife) {
			life.Fresh(func(err error) { refusals = append(refusals, err) })
			life.Desk().Register([]chain.Registration{r}, func(_ []remote.Reply, err error) { refusals = append(refusals, err) })
		})
		w.runFor(2 * w.plan.epoch)
		w.expect(slices.Equal(refusals, []error{service.ErrNotLeading, service.ErrNotLeading}) && old.life.Length() == held, "it answered %v", refusals)
	})
}

var oneOldDisk = map[string]func(*anchorGroup){
	"the leader is put back": func(g *anchorGroup) { g.leader().putBack(g.leader().oldDisks()) },
	"a power cut puts one back": func(g *anchorGroup) {
		g.cutPower()
		g.members[0].putBack(g.members[0].oldDisks())
	},
}

// seatJoinerUnheard has a reset give a spare nearly all the stake, and makes its fork block final. The founders hear none of it.
func (w *world) seatJoinerUnheard() (founders []*node, joiner *node) {
	founders, joiner = w.nodes[:4], w.nodes[4]
	w.untilHealed(w.cut([]*node{joiner}, false, true))
	for _, n := range founders {
		w.untilHealed(cutFromAnchor(n))
	}
	w.expect(w.post(joiner.key, 100*usualStake), "the anchor refused the joiner")
	w.within(4*w.plan.epoch, "the joiner's fork block is final", func() bool { return w.model.checkpoint().Fork == 1 })
	return founders, joiner
}

// A single anchor that is restored here signs on without that block, as TestOpenARestoredAnchorGoesByASetThatAResetReplaced shows.
func TestAGroupKeepsASetThatOnlyItHasHeardOf(t *testing.T) {
	type story struct {
		anchors int
		harm    func(*anchorGroup)
	}
	// Among three, a follower publishes an entry as soon as it has it. Among five, only the leader knows of the commit at first.
	stories := map[string]story{"a power cut puts back the leader of five": {5, func(g *anchorGroup) {
		leader := g.leader()
		g.each(func(m *anchorMember) {
			g.w.expect(m == leader || m.life.Length() < leader.life.Length(), "%s has published the last entry too", m)
		})
		g.cutPower()
		leader.putBack(leader.oldDisks())
	}}}
	for name, harm := range oneOldDisk {
		stories[name] = story{3, harm}
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			playWithGroup(t, 2, story.anchors, func(p *plan) { p.spares = 1 }, func(w *world, g *anchorGroup) {
				g.backUpSome()
				founders, joiner := w.seatJoinerUnheard()
				final := w.model.checkpoint()
				w.untilHealed(cutFromAnchor(joiner))
				story.harm(g)
				g.each((*anchorMember).start)
				each(founders, func(n *node) { n.cutFromAnchor = false })
				lacksIt := func() bool { return g.signs() && g.leader().life.Authority().Log().Checkpoint().Height < final.Height }
				w.expect(!w.runUntil(30*time.Second, lacksIt), "it signs on without the fork block")
				w.expect(g.signs() != g.checks.mayCall, "only a roll call should wait for the joiner")
				w.demandWholeGroup()
				w.expect(!lacksIt(), "it has lost the fork block")
			})
		})
	}
}

// A single anchor that is restored takes such a history: see TestOpenASecondHistorysQuorumThatIsHeardFirstSpoilsARestore.
func TestAGroupTakesNoSecondHistoryThatIsHeardFirst(t *testing.T) {
	needsFaultsTag(t)
	for name, harm := range oneOldDisk {
		t.Run(name, func(t *testing.T) {
			playWithGroup(t, 2, 3, nil, func(w *world, g *anchorGroup) {
				g.backUpSome()
				holder, second := w.signSecondHistory(g.members[0].backup.log.Clone())
				w.finalizeBlock()
				w.finalizeBlock()
				for _, n := range w.nodes {
					w.untilHealed(cutFromAnchor(n))
				}
				harm(g)
				g.each((*anchorMember).start)
				refused, client := 0, &anchorClient{g: g}
				for range 60 {
					client.call(func(m *anchorMember, reply func(func())) {
						page := remote.PageToHandBack(second, min(m.life.Length(), second.Len()-1), remote.MaxPage)
						checked, err := service.CheckHandBack(w.genesis, w.chainID, w.verifier(), remote.Holding{Reader: holder, Len: second.Len(), Hash: second.Hash()}, page)
						w.must(err)
						m.life.HandBack(checked, func(_ remote.HandedBack, err error) {
							if reply(func() {}); service.IsDenial(err) {
								refused++
							}
						})
					}, func(error) {})
					w.runFor(time.Second)
				}
				w.expect(refused > 40, "it was refused %d times", refused)
			})
		})
	}
}

// signSecondHistory goes on from a copy with a reset that gives one key nearly all the stake, and with many more entries.
func (w *world) signSecondHistory(dir disk.Dir) (chain.Key, *anchor.Log) {
	a, err := authority.Load(w.genesis, w.anchor.key, w.verifier(), dir)
	w.must(err)
	token, err := a.Token(service.HashToken("token"), false)
	w.must(err)
	w.must(a.Apply(a.DraftStart(w.now, token, w.dice.hash())))
	key, r := w.newKey(), chain.Registration{Stake: 100 * usualStake, Address: peerAddress}
	r.Sign(w.chainID, key)
	_, err = a.Direct().Register(w.now, r)
	w.must(err)
	for range 40 {
		_, err = a.Direct().Tick(a.Log().Epoch().Ends)
		w.must(err)
	}
	w.expect(a.Log().Fork() == 1, "the second history has no reset")
	return key.Public(), a.Log()
}

// outlastsAnAbsentSet harms the group at the deadline of a joiner with nearly all the stake, which never starts, and leaves an epoch later.
func (g *anchorGroup) outlastsAnAbsentSet(harm func()) bool {
	w, absent := g.w, g.w.newKey()
	w.untilHealed(w.holdProofs())
	w.expect(w.post(absent, 100*usualStake), "the anchor refused the joiner")
	due := w.model.epoch + 1
	w.within(2*w.plan.epoch, "its epoch comes", func() bool { return w.model.epoch == due })
	w.expect(w.post(absent, 0), "the anchor refused its leave")
	w.runFor(w.plan.epoch - time.Second)
	harm()
	w.runFor(2 * time.Second)
	g.each((*anchorMember).start)
	return w.runUntil(5*w.plan.epoch, func() bool { return w.model.fork() == 2 })
}

func TestAGroupWaitsForNoAbsentSet(t *testing.T) {
	for name, harm := range map[string]func(*anchorMember){"the leader reboots": (*anchorMember).cutPower, "the leader is restarted": (*anchorMember).kill} {
		t.Run(name, func(t *testing.T) {
			playWithGroup(t, 2, 3, nil, func(w *world, g *anchorGroup) {
				w.expect(g.outlastsAnAbsentSet(func() { harm(g.leader()) }), "no second reset came")
				w.endFaults()
				w.finalizeBlock()
			})
		})
	}
}

// It can't tell this from a restore that lost the joiner's final blocks, and nor can a single anchor.
func TestOpenARestartedGroupWaitsForAnAbsentSet(t *testing.T) {
	var wrong error
	playWithGroup(t, 1, 3, nil, func(w *world, g *anchorGroup) {
		if !g.outlastsAnAbsentSet(g.killAll) {
			wrong = errors.New("the group waits for the joiner, or for --alone")
			g.killAll()
			g.each(func(m *anchorMember) { m.alone = true; m.start() })
			w.within(5*w.plan.epoch, "the second reset", func() bool { return w.model.fork() == 2 })
		}
		w.endFaults()
		w.finalizeBlock()
	})
	openbug.Expect(t, wrong)
}

// Members are a round trip of up to 140 ms apart, so a command for each start would take seconds.
func TestManyValidatorsThatStartAtOnceShareCommands(t *testing.T) {
	const validators = 30
	play(t, 1, func(p *plan) {
		p.validators, p.maxValidators, p.newHomes, p.anchors, p.anchorLatency = validators, validators, true, 3, 70*time.Millisecond
	}, func(w *world) {
		w.within(commitLimit, "a start is logged", func() bool { return w.counts["a start is logged"] > 0 })
		w.within(time.Second, "all starts are logged", func() bool { return w.counts["a start is logged"] == validators })
	})
}

func TestOnlyATokenThatTheOperatorChangedReplacesTheGroups(t *testing.T) {
	playWithGroup(t, 2, 3, nil, func(w *world, g *anchorGroup) {
		odd := g.follower()
		leadWith := func(token string) (tokens int, revoked bool) {
			odd.kill()
			odd.token = token
			odd.start()
			for w.within(commitLimit, "the group is whole", g.isWhole); g.leader() != odd; w.within(commitLimit, "the group is whole", g.isWhole) {
				leader := g.leader()
				leader.kill()
				w.runFor(2 * time.Second)
				leader.start()
			}
			w.finalizeBlock()
			return len(w.anchor.authority.Log().Tokens()), odd.life.View().Revoked
		}
		odd.putBack(emptyDisks())
		tokens, revoked := leadWith("kestrel-operator-mistake")
		w.expect(tokens == 1 && revoked, "a new home's token has replaced the operator's")
		tokens, revoked = leadWith("kestrel-operator-new")
		w.expect(tokens == 2 && !revoked && g.follower().life.View().Revoked, "the operator's new token has not replaced the old")
	})
}

// change repeats a change of the roster at whoever leads, until it holds.
func (g *anchorGroup) change(try func(*group.Inline) error, done func(group.Roster) bool) {
	g.w.within(wholeLimit, "the roster changes", func() bool {
		leader := g.leader()
		if leader == nil {
			return false
		}
		if status := leader.life.raft.Status(); done(status.Roster) {
			return !status.Changing
		}
		_ = try(leader.life.raft) // it is repeated
		return false
	})
}

func (g *anchorGroup) seat(index int) {
	name, url := memberName(index), memberURL(index)
	if index == len(g.members) {
		g.addMember(group.Roster{}).start()
	}
	g.change(func(in *group.Inline) error { return in.Add(name, url) },
		func(r group.Roster) bool { return r.Seat(name) == group.Seat{Name: name, URL: url, Votes: true} })
}

// The backup is of a single anchor, which holds a roll call by itself as soon as it starts.
func TestABackupFromBeforeTheGroupGrewJoinsIt(t *testing.T) {
	playWithGroup(t, 4, 1, nil, func(w *world, g *anchorGroup) {
		first := g.members[0]
		first.takeBackup()
		for i := range 3 {
			g.seat(i)
		}
		w.finalizeBlock()
		w.expect(len(w.anchor.authority.Log().Lineage()) == 1, "growing brought a roll call")

		g.checks.mayCall = true
		first.putBack(first.oldDisks())
		first.severed = true
		first.start()
		w.runFor(time.Second)
		each(w.nodes, func(n *node) { n.process.reader.via = 0 }) // it learns of the others from the entries that a quorum hands back
		w.runFor(19 * time.Second)
		w.finalizeBlock()
		w.expect(!first.life.View().Leads, "it still takes itself for the whole anchor")
		first.severed = false
		w.within(wholeLimit, "it votes again", g.isWhole)
	})
}

// Nodes lag by up to a second, so one may have read what the rest have not. The checks see that no final block goes with that.
func TestRestoresThatLoseEntriesKeepEveryFinalBlock(t *testing.T) {
	needsFaultsTag(t)
	seen := map[string]int{}
	for _, anchors := range []int{1, 3} {
		playWithGroup(t, 6, anchors, func(p *plan) { p.maxLag, p.relay = time.Second, false }, func(w *world, g *anchorGroup) {
			for range 4 {
				if g.backUpSome(); w.dice.chance(0.5) { // then only the notice may be left to hand back
					w.within(commitLimit, "a notice is out", func() bool { return g.leader().life.Authority().Proofs.Pending() != nil })
					g.each(func(m *anchorMember) { m.backup = new(m.disks.clone()) })
				}
				restart := loseEveryDisk(w)
				w.runFor(4 * time.Second)
				restart()
				w.runFor(25 * time.Second)
				w.within(wholeLimit, "the group is restored", g.isWhole)
				w.finalizeBlock()
			}
			for event, count := range w.counts {
				seen[event] += count
			}
		})
	}
	if !testing.Short() && (seen["restore lost entries"] == 0 || seen["waiver"] == 0) { // a short run plays one seed
		t.Errorf("%d restores lost entries, and %d nodes got a waiver", seen["restore lost entries"], seen["waiver"])
	}
}

// Nodes keep only the newest entries, so the restore leaves a gap, which a new member must copy too.
func TestAWipedMemberCopiesALogThatHasAGap(t *testing.T) {
	playWithGroup(t, 2, 3, func(p *plan) { p.summaries, p.snapshotEvery = anchor.Period{Batches: 2}, 2 }, func(w *world, g *anchorGroup) {
		g.backUpSome()
		w.within(2*time.Minute, "nodes forget the backup's entries", func() bool {
			return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.process.replica.Anchor().First() <= 10 })
		})
		w.within(commitLimit, "a quorum has the whole log", func() bool { safe, _ := w.copiedEntries(); return safe == w.model.entries })
		onGroup((*anchorGroup).restoreAll)(w)()
		w.within(wholeLimit, "the group is restored", g.isWhole)
		leader, wiped := g.leader(), g.follower()
		w.expect(leader.life.Authority().LostBefore() > 0, "there is no gap")

		wiped.putBack(emptyDisks())
		wiped.start()
		w.within(commitLimit, "it votes again", g.isWhole)
		length := min(leader.life.Length(), wiped.life.Length())
		for index := range length {
			_, lost := leader.life.Authority().Shelf().Entries(index, 1, length)
			_, err := wiped.life.Authority().Shelf().Entries(index, 1, length)
			w.expect(lost != nil || err == nil, "it lacks entry %d: %v", index, err)
		}
	})
}

func TestANodeWhoseFirstHeadARestoreLostAsksForAnother(t *testing.T) {
	playWithGroup(t, 2, 1, nil, func(w *world, g *anchorGroup) {
		n := w.nodes[0]
		g.each((*anchorMember).takeBackup)
		each(w.nodes, func(n *node) { n.lag = time.Second })
		n.kill()
		w.runFor(3 * time.Second)
		w.finalizeBlock()
		n.start()
		w.runFor(200 * time.Millisecond)
		g.checks.mayLoseFrom, _ = w.copiedEntries()
		onGroup((*anchorGroup).restoreAll)(w)()
		w.within(wholeLimit, "the restore loses entries", func() bool { return w.counts["restore lost entries"] > 0 })
		w.within(7*time.Second, "the node votes", func() bool { return statusOf(n).Voting })
	})
}
