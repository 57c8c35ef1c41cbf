package server

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/attendance"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
)

// A host is a member's home, its raft log, and the two folders of its notes.
type host struct{ home, raft, quick, lasting *disk.Memory }

func newHost() host {
	return host{disk.NewMemory(), disk.NewMemory(), disk.NewMemory(), disk.NewMemory()}
}

// snapshot is what a machine boots from after a power cut, or after it is put back to this moment.
func (h host) snapshot() host {
	return host{h.home.Clone(), h.raft.Clone(), disk.NewMemory(), h.lasting.Clone()}
}

// withHomeOf is a restore.
func (h host) withHomeOf(backup host) host {
	return host{backup.home.Clone(), backup.raft.Clone(), h.quick, h.lasting}
}

func (r *restart) bootOn(h host) {
	if r.server != nil {
		r.end()
	}
	r.cfg.Dir, r.cfg.Group.Dir, r.cfg.Memory, r.cfg.QuickMemory = h.home, h.raft, []disk.Dir{h.quick, h.lasting}, h.quick
	r.launch()
}

// noted starts a chain of ten, with a final block and a machine that keeps notes.
func noted(t *testing.T) (*restart, host, []*validator) {
	c, h := anchortest.New(10, 12, 10*time.Minute), newHost()
	r, all := &restart{T: t, Chain: c, cfg: configOf(c, nil)}, validatorsOf(c, 10)
	r.cfg.FirstProtocol = release.Reaches
	r.bootOn(h)
	r.keepPolling(2*time.Second, all...)
	r.finalizeAmong(all...)
	r.keepPolling(5*time.Second, all...)
	return r, h, all
}

func (r *restart) finalizeAmong(validators ...*validator) chain.Header {
	block := r.offer(validators[0].log, 0)
	r.keepPolling(3*time.Second, validators...)
	r.wantCheckpoint(block)
	return block
}

func (r *restart) wantWaitingFor(words string) {
	r.Helper()
	if waiting := r.latest.Load().Waiting; r.isSigning() || !strings.Contains(waiting, words) {
		r.Fatalf("it signs: %t, and waits for %q; want %q", r.isSigning(), waiting, words)
	}
}

// Six of ten are lost, and the rest rescue the chain. After the restore the six are back, and one of the rest denies the rescue.
func TestOneLiarHidesNoRescueFromARestoredAnchor(t *testing.T) {
	for name, machine := range map[string]func(early, late, now host) host{
		"a new machine":             func(_, late, _ host) host { return newHost().withHomeOf(late) },
		"a snapshot with its notes": func(early, _, _ host) host { return early },
		"a cache that was cleared of the reset's note": func(_, late, now host) host {
			for _, name := range must.Get(now.lasting.List()) {
				if !strings.HasSuffix(name, service.ReachNote) {
					must.Do(now.lasting.Remove(name))
				}
			}
			return now.withHomeOf(late)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, h, all := noted(t)
				lost, witnesses, early := all[:6], all[6:], h.snapshot()
				for range 5 {
					r.finalizeAmong(all...)
				}
				late := h.snapshot()
				r.keepPolling(attendance.RescueAfter+10*time.Second, witnesses...)
				block := r.offerForkBlock(witnesses...)
				r.wantCheckpoint(block)

				liar := &validator{number: witnesses[0].number, log: lost[0].log}
				restored := machine(early, late, h.snapshot())
				for range 2 { // a restart of the restored copy makes it no surer
					r.bootOn(restored)
					r.keepPolling(time.Minute, append(slices.Clone(lost), liar)...)
					r.wantWaitingFor("the rest of the validators")
				}
				r.keepPolling(20*time.Second, all...)
				r.signsAfter(0, true)
				r.wantCheckpoint(block)
			})
		})
	}
}

func TestOnlyARestoreOnANewMachineWaitsForMoreThanAQuorum(t *testing.T) {
	for name, c := range map[string]struct {
		machine func(host) host
		present int
		alone   bool
		signs   bool
	}{
		"a restart":                  {machine: func(h host) host { return h }, present: 7, signs: true},
		"a power cut":                {machine: host.snapshot, present: 7, signs: true},
		"an empty home":              {machine: func(h host) host { return h.withHomeOf(newHost()) }, present: 7, signs: true},
		"a new machine":              {machine: newHost().withHomeOf, present: 9},
		"a new machine, all present": {machine: newHost().withHomeOf, present: 10, signs: true},
		"a new machine, and --alone": {machine: newHost().withHomeOf, present: 7, alone: true, signs: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, h, all := noted(t)
				r.finalizeAmong(all...) // the lasting note may lack this
				r.cfg.Alone, r.cfg.ListenFor = c.alone, 3*time.Second
				r.bootOn(c.machine(h))
				r.keepPolling(5*time.Second, all[:c.present]...)
				r.signsAfter(0, c.signs)
			})
		})
	}
}

func TestAloneSignsFromNoCopyThatItsMachineKnowsToBeOld(t *testing.T) {
	for name, c := range map[string]struct {
		runsOn  time.Duration
		machine func(host) host
	}{
		"at once":        {0, func(h host) host { return host{h.home, h.raft, h.quick.Clone(), h.lasting.Clone()} }},
		"after a reboot": {5 * time.Second, host.snapshot},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, h, all := noted(t)
				backup := h.snapshot()
				block := r.finalizeAmong(all...)
				r.keepPolling(c.runsOn, all...)
				h = c.machine(h).withHomeOf(backup)
				r.bootOn(h) // the plain run that --alone needs
				time.Sleep(time.Minute)
				r.cfg.Alone = true
				r.bootOn(h)
				time.Sleep(time.Minute)
				r.wantWaitingFor("old copy that lacks 1 of the entries")

				r.keepPolling(5*time.Second, all[0])
				r.signsAfter(0, true)
				r.wantCheckpoint(block)
			})
		})
	}
}

// The first cut comes before the last block is noted, and the second before anything more is.
func TestASecondPowerCutWaitsForNoMoreThanAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, h, all := noted(t)
		r.keepPolling(service.KeepReachEvery, all...)
		notes := h.lasting.Clone()
		r.finalizeAmong(all...)
		for range 2 {
			r.end()
			r.server = nil
			time.Sleep(time.Minute)
			h = h.snapshot()
			h.lasting = notes.Clone()
			r.bootOn(h)
			r.keepPolling(4*time.Second, all[:7]...)
			r.signsAfter(0, true)
		}
	})
}

// Each life is shorter than KeepReachEvery, and together they are longer than the log may go on unnoted.
func TestShortLivesBetweenPowerCutsAreNoted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, h, all := noted(t)
		for range 12 {
			h = h.snapshot()
			r.bootOn(h)
			r.keepPolling(3*time.Second, all[:7]...)
			r.signsAfter(time.Second, true)
			block := r.offer(all[0].log, 0)
			for range 3 {
				r.poll(all[:7]...)
				time.Sleep(100 * time.Millisecond)
			}
			r.wantCheckpoint(block)
		}
	})
}

// The backup is of another member than the one whose machine is left, and keeps its name.
func TestAloneHeedsTheNotesOfAnyMemberOnItsMachine(t *testing.T) {
	for name, rescued := range map[string]bool{"old copy that lacks": false, "a reset that it has signed": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, h, all := noted(t)
				backup := h.snapshot()
				if r.finalizeAmong(all...); rescued {
					r.keepPolling(attendance.RescueAfter+10*time.Second, all[6:]...)
					r.wantCheckpoint(r.offerForkBlock(all[6:]...))
				}
				r.keepPolling(service.KeepReachEvery, all[6:]...)
				h = h.snapshot().withHomeOf(backup)
				own := r.cfg.memory().Name
				for _, note := range must.Get(h.lasting.List()) {
					must.Do(h.lasting.Rename(note, strings.Replace(note, own, own+"other", 1)))
				}
				r.bootOn(h) // the plain run that --alone needs
				time.Sleep(time.Minute)
				r.cfg.Alone = true
				r.bootOn(h)
				time.Sleep(time.Minute)
				r.wantWaitingFor(name)
			})
		})
	}
}
