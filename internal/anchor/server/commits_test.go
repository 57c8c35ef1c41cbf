package server

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
)

func (v *validator) commitFor(anchored chain.Height) *anchor.Commit {
	first, last := int(max(anchored, v.log.Checkpoint().Height)), min(len(v.commits), int(anchored)+anchor.MaxProof)
	if last <= first {
		return nil
	}
	c := &anchor.Commit{Certificate: v.commits[last-1]}
	for _, cert := range v.commits[first : last-1] {
		c.Between = append(c.Between, cert.Header)
	}
	return c
}

// keeping starts a chain of four on which commits count, and returns some blocks that nobody has saved yet.
func keeping(t *testing.T, blocks int) (*restart, *disk.Memory, []*validator, []chain.Certificate) {
	c, dir := anchortest.New(4, 8, time.Minute), disk.NewMemory()
	r, all := &restart{T: t, Chain: c, cfg: configOf(c, dir)}, validatorsOf(c, 4)
	r.cfg.FirstProtocol = release.KeptCommits
	r.launch()
	r.poll(all...)
	r.poll(all...)
	return r, dir, all, c.Run(all[0].log, c.Genesis.Header(), 0, blocks)
}

// keep has validators save commits and say so, and read nothing.
func (r *restart) keep(run []chain.Certificate, validators ...*validator) {
	for _, v := range validators {
		v.commits = run
		h := remote.Holding{Len: v.log.Len(), Saved: v.log.Len(), Hash: v.log.Hash(), Kept: chain.Height(len(run)), Roll: r.roll()}
		if status := r.postAcknowledged(h.SignedBy(r.ID, r.Key(v.number))); status != http.StatusOK {
			r.Fatalf("an acknowledgement got %d", status)
		}
	}
}

func (r *restart) registerAndAwaitItsEpoch(all []*validator) {
	must.Get(r.register([]chain.Registration{r.Registration(4, 1, 0)}))
	r.keepPolling(time.Minute+time.Second, all...)
}

func TestAQuorumsCommitsMakeABlockFinalThatARestoreThenKeeps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all, run := keeping(t, 3)
		backup := dir.Clone()
		must.Get(r.prove(run[:2]))
		r.keep(run, all[0], all[1])
		r.wantCheckpoint(r.Genesis.Header())
		r.keep(run[:2], all[2])
		r.wantCheckpoint(run[1].Header)
		if r.end(); slices.ContainsFunc(all, func(v *validator) bool { return v.notice != nil }) {
			t.Fatal("a notice was needed")
		}

		r = startOn(t, r.Chain, backup, nil)
		all[1].commits = nil // a liar's
		r.keepPolling(10*time.Second, all[1:]...)
		r.wantCheckpoint(run[1].Header)
	})
}

func TestANoticeFollowsIfCommitsMakeNoQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all, run := keeping(t, 2)
		must.Get(r.prove(run))
		r.keep(run, all[0], all[1])
		all[2].commits = run[:1]
		if r.poll(all[:3]...); all[2].notice != nil {
			t.Fatal("the notice came at once")
		}
		r.keepPolling(3*time.Second, all[:3]...)
		if r.wantCheckpoint(run[1].Header); all[0].notice != nil {
			t.Error("a holder of the commit was sent the notice")
		}
	})
}

func TestACommitCountsOnlyWithACheckpointWithinOneProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, all, run := keeping(t, anchor.MaxProof+1)
		must.Get(r.prove(run[:anchor.MaxProof]))
		r.keep(run, all...)
		must.Get(r.prove(run[anchor.MaxProof:]))
		r.wantCheckpoint(run[anchor.MaxProof-1].Header)
		r.poll(all...)
		r.keep(run, all...)
		r.wantCheckpoint(run[anchor.MaxProof].Header)
	})
}

func TestNoCommitCountsOrComesBackWhileARegistrationIsDue(t *testing.T) {
	for name, backupShowsIt := range map[string]bool{"by the backup": true, "by entries that come back after the commit": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, dir, all, run := keeping(t, 2)
				backup := dir.Clone()
				if r.registerAndAwaitItsEpoch(all[2:]); backupShowsIt {
					backup = dir.Clone()
				}
				must.Get(r.prove(run))
				r.keep(run, all...)
				r.wantCheckpoint(r.Genesis.Header())
				r.end()
				time.Sleep(2 * time.Minute)

				r = startOn(t, r.Chain, backup, nil)
				r.keepPolling(30*time.Second, all...)
				if r.wantCheckpoint(r.Genesis.Header()); all[0].log.Fork() != 1 {
					t.Error("the deadline brought no reset")
				}
			})
		})
	}
}

// Validator 0 saved the notice of a block that became final in the next epoch. Validator 1's commit first covers that notice, and is then dropped.
func TestANoticeComesBackOnceTheCommitThatCoveredItIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all, run := keeping(t, 2)
		must.Get(r.register([]chain.Registration{r.Registration(4, 1, 0)}))
		backup := dir.Clone()
		must.Get(r.prove(run[:1]))
		r.keepPolling(2*time.Second, all[0], all[1])
		time.Sleep(time.Minute)
		r.poll(all[3], all[2], all[2])
		r.wantCheckpoint(run[0].Header)
		r.end()
		time.Sleep(2 * time.Minute)

		r = startOn(t, r.Chain, backup, nil)
		all[1].notice, all[1].commits, all[3].notice = nil, run, nil
		r.poll(all[1], all[1], all[0])
		r.keepPolling(10*time.Second, all[3], all[0], all[1])
		r.wantCheckpoint(run[0].Header)
	})
}

func TestOnlyAQuorumsCommitOfThisHistoryComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all, run := keeping(t, anchor.MaxProof+1)
		r.end()
		r = startOn(t, r.Chain, dir, all[0].log)
		other := run[0].Header
		other.Tip = chain.BatchRef{Seq: 1, ID: chain.Hash{1}}
		forged, tooHigh := r.Commit(r.held, run[0].Header), &validator{log: r.held, commits: run}
		forged.Signatures[0][0]++
		for name, commit := range map[string]*anchor.Commit{
			"forged":          {Certificate: forged},
			"unlinked":        {Certificate: run[1]},
			"another history": {Between: []chain.Header{run[0].Header}, Certificate: r.Chain.Run(r.held, other, 0, 1)[0]},
			"too high":        {Between: append(tooHigh.commitFor(0).Between, run[anchor.MaxProof-1].Header), Certificate: run[anchor.MaxProof]},
		} {
			page := codec.Encode(remote.HandBack{Commit: commit, Lineage: r.held.Lineage()})
			if reply := r.send(t.Context(), http.MethodPost, r.pathOf(0), remote.CBORType, page); reply.Code != http.StatusBadRequest {
				t.Errorf("%s: got %d", name, reply.Code)
			}
		}
		r.keepPolling(3*time.Second, all...)
		r.wantCheckpoint(r.Genesis.Header())
	})
}
