package server

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/lab/slow"
)

const nextProtocol = release.FirstProtocol + 1

// pollUpgraded has the founders poll with everything saved. Only the first three run the next release.
func (r *restart) pollUpgraded(noted chain.Height, joiners ...int) {
	for range 3 { // a change is enacted, saved and begun
		synctest.Wait()
		log := r.latest.Load().Log()
		for _, i := range append([]int{0, 1, 2, 3}, joiners...) {
			held := remote.Holding{Len: log.Len(), Saved: log.Len(), Hash: log.Hash(), Noted: noted, Able: true}
			if i == 3 {
				held.Build = release.Build{Release: "old", Protocol: release.FirstProtocol}
			}
			r.get(held.SignedBy(r.ID, r.Key(i)).Path())
		}
	}
}

// enactSwitch makes it due in an hour.
func (r *restart) enactSwitch() {
	r.pollUpgraded(0)
	r.approve(r.propose("protocol", fmt.Sprint(nextProtocol), time.Hour), 0, 1, 2)
	r.pollUpgraded(0)
}

// wantSwitch takes what it must be waiting for, or nothing if it must be on.
func (r *restart) wantSwitch(waiting string) {
	r.Helper()
	if change := r.rules().Changes[0]; change.Begun != (waiting == "") || !strings.Contains(change.Waiting, waiting) {
		r.Fatalf("got %+v, want it to wait for %q", change, waiting)
	}
}

func TestASwitchOfVersionIsHeld(t *testing.T) {
	slow.Test(t)
	t.Run("for the coming set", func(t *testing.T) { synctest.Test(t, holdForTheComingSet) })
	t.Run("for a carry", func(t *testing.T) { synctest.Test(t, holdForACarry) })
}

func holdForTheComingSet(t *testing.T) {
	r := begun(t, anchortest.New(4, 8, time.Hour))
	r.enactSwitch()
	must.Get(r.server.register(t.Context(), []chain.Registration{r.Registration(4, 90, 0)}))
	time.Sleep(time.Hour + time.Minute)
	r.pollUpgraded(0)
	r.wantSwitch("a stake of 300 in 490")
	r.pollUpgraded(0, 4)
	r.wantSwitch("")
}

func holdForACarry(t *testing.T) {
	r := begun(t, anchortest.New(4, 8, 30*time.Minute))
	r.enactSwitch()
	must.Get(r.server.register(t.Context(), []chain.Registration{r.Registration(4, 1, 0)}))
	time.Sleep(time.Hour + time.Minute)
	r.pollUpgraded(0)
	r.wantSwitch("a reset is under way")

	anchorRun := func(run ...chain.Certificate) {
		block := run[len(run)-1].Header
		must.Get(r.prove(run))
		time.Sleep(time.Second)
		r.pollUpgraded(block.Height)
		r.wantCheckpoint(block)
	}
	log := r.latest.Load().Log().Frozen()
	forkBlock, _ := log.ForkBlock(1)
	anchorRun(r.Commit(log, forkBlock))
	r.wantSwitch("a reset is under way")
	anchorRun(r.Chain.Run(r.latest.Load().Log().Frozen(), forkBlock, 1, 1)...)
	r.wantSwitch("")
}
