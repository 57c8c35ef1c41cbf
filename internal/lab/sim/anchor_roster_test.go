package sim

import (
	"bytes"
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/disk"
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

type learningPort struct {
	group.Port
	learned bool
}

func (p *learningPort) Learn(group.Roster) { p.learned = true }
