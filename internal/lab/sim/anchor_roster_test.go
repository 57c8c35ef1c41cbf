package sim

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

func TestOnlyALogFromBeforeARosterTakesItFromANode(t *testing.T) {
	playWithGroup(t, 1, 1, func(p *plan) { p.anchorSkew = 0 }, func(w *world, g *anchorGroup) {
		before := g.members[0].disks.clone()
		w.runFor(time.Second)
		g.seat(0)
		w.finalizeBlock()
		body, _ := w.anchor.authority.Log().Fact(group.RosterKind)
		parted := before.clone()
		w.signSecondHistory(parted.log)
		takes := func(dir *disk.Memory, members []group.MemberStatus, body []byte) bool {
			s, err := service.Open(service.Config{
				Genesis: w.genesis, Keys: g.newRing(), Verifier: w.verifier(), Token: "token", Dir: dir,
				Clock: service.Clock{Steady: g.members[0].now, Wall: g.members[0].now}, Members: func() []group.MemberStatus { return members },
			})
			w.must(err)
			port := new(learningPort)
			s.Attach(port)
			return s.HearRoster(body) == nil && port.learned
		}
		listed := make([]group.MemberStatus, 1)
		w.expect(takes(before.log.Clone(), listed, body), "the backup refused it")
		w.expect(!takes(before.log.Clone(), listed, bytes.Replace(body, []byte(":1\""), []byte(":2\""), 1)), "a changed list was taken")
		w.expect(!takes(parted.log, listed, body), "another history took it")
		w.expect(!takes(disk.NewMemory(), nil, body), "a new home took it")
	})
}

// stolenList is what the home of a removed member can sign, until the anchor's key is replaced.
func (w *world) stolenList(seats ...group.Seat) []byte {
	roster, key := group.Roster{Version: uint64(w.now.Add(24 * time.Hour)), Seats: seats}, w.anchor.key
	digest := chain.Digest("kestrel/members/v1", []chain.Hash{w.chainID, sha256.Sum256(must.Get(json.Marshal(roster)))})
	return must.Get(json.Marshal(struct {
		group.Roster
		Key       chain.Key       `json:"key"`
		Signature chain.Signature `json:"signature"`
	}{roster, key.Public(), key.Sign(digest)}))
}

// showWhileCutOff restarts a member with no link to the others, and posts it a list until it has taken that.
func (m *anchorMember) showWhileCutOff(list []byte) {
	w := m.g.w
	m.kill()
	m.severed = true
	m.start()
	w.within(time.Minute, "it has long heard nobody", func() bool { return m.life.raft.Status().Forsaken })
	m.do(func(life *memberLife) { w.must(life.HearRoster(list)) })
	w.expect(m.life.raft.Status().Roster.Version > uint64(w.now.Add(time.Hour)), "it has not taken the list")
}

func TestAStolenListSpreadsToNoMemberThatHearsItsGroup(t *testing.T) {
	seat := func(name, url string) group.Seat { return group.Seat{Name: name, URL: url, Votes: true} }
	lists := map[string]func(misled *anchorMember) []group.Seat{
		"of the thief alone":         func(*anchorMember) []group.Seat { return []group.Seat{seat("thief", "http://thief:1")} },
		"of the misled member alone": func(m *anchorMember) []group.Seat { return []group.Seat{seat(m.name, "http://"+m.name+":1")} },
	}
	meanwhile := map[string]func(g *anchorGroup, misled *anchorMember){
		"the others run": func(*anchorGroup, *anchorMember) {},
		"it restarts":    func(_ *anchorGroup, m *anchorMember) { m.kill(); m.start() },
		"all restart":    func(g *anchorGroup, _ *anchorMember) { g.killAll(); g.each((*anchorMember).start) },
	}
	for list, seats := range lists {
		for event, happen := range meanwhile {
			t.Run(list+", and "+event, func(t *testing.T) {
				t.Parallel()
				playWithGroup(t, 2, 3, nil, func(w *world, g *anchorGroup) {
					misled := g.follower()
					g.checks.mayCall = true // it may hold one by itself
					misled.showWhileCutOff(w.stolenList(seats(misled)...))
					w.runFor(10 * time.Second)
					w.expect(!misled.life.View().Stage.Signs(), "it signs by that list")
					happen(g, misled)
					misled.severed = false
					w.runFor(10 * time.Second)
					w.within(wholeLimit, "the group is whole", g.isWhole)
					w.expect(len(g.leader().life.raft.Status().Members) == 3, "the group has changed")
					w.finalizeBlock()
				})
			})
		}
	}
}

// Its own members are gone, and the new homes know of no list, so only the nodes can tell it whom to call.
func TestABackupFromBeforeItsMembersWereReplacedFindsTheNewOnes(t *testing.T) {
	playWithGroup(t, 2, 3, nil, func(w *world, g *anchorGroup) {
		kept := g.members[0]
		kept.takeBackup()
		for i := 1; i <= 2; i++ {
			g.seat(i + 2)
			g.change(func(in *group.Inline) error { return in.Remove(memberName(i)) }, func(r group.Roster) bool { return !r.Has(memberName(i)) })
			g.members[i].kill()
		}
		g.members = slices.Delete(g.members, 1, 3)
		w.finalizeBlock()
		w.within(commitLimit, "a quorum has the whole log", func() bool { safe, _ := w.copiedEntries(); return safe == w.model.entries })
		list, _ := w.anchor.authority.Log().Fact(group.RosterKind)
		g.killAll()
		w.runFor(time.Second) // or a hello that is still on its way would bring the list
		g.each(func(m *anchorMember) { m.putBack(m.oldDisks()); m.start() })
		w.within(time.Minute, "it has long heard nobody", func() bool { return kept.life.raft.Status().Forsaken })
		kept.do(func(life *memberLife) { w.must(life.HearRoster(list)) })
		w.within(wholeLimit, "the group is restored", g.isWhole)
		w.finalizeBlock()
	})
}

type learningPort struct {
	group.Port
	learned bool
}

func (p *learningPort) Learn(group.Roster) { p.learned = true }
