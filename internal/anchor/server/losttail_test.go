package server

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
)

// The newer backup ends in an entry that no node read. The older is restored, and the chain goes on without that entry.
func TestABackupWithAnEntryThatARestoreLostIsRestored(t *testing.T) {
	for name, signMore := range map[string]func(*restart, []*validator){
		"an epoch": func(*restart, []*validator) { time.Sleep(time.Minute) },
		"a proof": func(r *restart, all []*validator) {
			r.offer(all[0].log, 1)
			r.poll(all[:3]...)
			for _, v := range all[:3] {
				r.poll(&validator{number: v.number, log: v.copyOfLog(r), notice: v.notice})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, newer, all := running(t, 100)
				r.keepPolling(5*time.Second, all...)
				older := newer.Clone()
				signMore(r, all)
				if r.end().Len() == all[0].log.Len() {
					t.Fatal("the newer backup has no entry of its own")
				}

				r = startOn(t, r.Chain, older, nil)
				r.keepPolling(5*time.Second, all...)
				block := r.offer(all[0].log, 1)
				r.keepPolling(5*time.Second, all...)
				r.end()

				r = startOn(t, r.Chain, newer, nil)
				r.keepPolling(30*time.Second, all[:2]...)
				r.signsAfter(0, false)
				r.keepPolling(30*time.Second, all...)
				r.signsAfter(0, true)
				r.wantCheckpoint(block)
				r.wantLevel(all[0], 0)
			})
		})
	}
}

// The newer backup ends in a proof. After the older is restored, its block is logged again, and a new fork is anchored above it.
func TestABackupWithALostProofIsRestoredAfterAReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, newer, all := running(t, 1)
		older := newer.Clone()
		r.offer(all[0].log, 0)
		r.poll(all[:3]...)
		for _, v := range all[:3] {
			r.acknowledge(v, r.roll())
		}
		if r.end().Checkpoint().Height == 0 {
			t.Fatal("the newer backup has no proof")
		}

		r = startOn(t, r.Chain, older, nil)
		r.keepPolling(5*time.Second, all...)
		time.Sleep(2 * time.Minute)
		r.poll(all...)
		block, _ := all[0].log.ForkBlock(1)
		must.Get(r.prove([]chain.Certificate{r.Commit(all[0].log, block)}))
		r.keepPolling(3*time.Second, all...)
		r.end()

		r = startOn(t, r.Chain, newer, nil)
		r.keepPolling(30*time.Second, all...)
		r.wantLevel(all[0], 1)
		r.wantCheckpoint(block)
	})
}

// The backup's end holds a final block that the validators' history lacks, so one of the two has broken a promise.
func TestAnAnchorDropsNoFinalBlockThatTheValidatorsLack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 100)
		r.end()
		second := dir.Clone()
		signOn(r.Chain, second, 1)

		r = startOn(t, r.Chain, dir, nil)
		r.keepPolling(5*time.Second, all...)
		r.end()

		r = startOn(t, r.Chain, second, nil)
		if r.poll(all[:2]...); !errors.Is(r.stopped, authority.ErrSecondHistory) {
			t.Errorf("it stopped with %v", r.stopped)
		}
	})
}

func (v *validator) copyOfLog(r *restart) *anchor.Log {
	log := anchor.NewLog(r.Genesis)
	log.Append(v.log.Entries(0, remote.MaxPage))
	return log
}
