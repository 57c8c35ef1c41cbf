package server

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

// signOn has an anchor sign a second history from a disk, and returns its log.
func signOn(c *anchortest.Chain, dir disk.Dir, proofs int) *anchor.Log {
	return signOnAt(c, dir, proofs, chain.TimeOf(time.Now()))
}

func signOnAt(c *anchortest.Chain, dir disk.Dir, proofs int, now chain.Time) *anchor.Log {
	a := must.Get(authority.Load(c.Genesis, c.Anchor, keys.Verifier{}, dir))
	must.Do(a.Apply(a.DraftStart(now, must.Get(a.Token(service.HashToken("t"), false)), sha256.Sum256([]byte(rand.Text())))))
	must.Get(a.Direct().Register(now, c.Registration(50, 1, 0)))
	for range proofs {
		must.Do(a.Direct().Prove(now, c.Run(a.Log(), a.Log().Checkpoint(), a.Log().Checkpoint().Cursor, anchor.MaxProof)))
	}
	return a.Log()
}

func (r *restart) goAlone() {
	r.stop()
	r.cfg.Alone = true
	r.launch()
}

func (r *restart) wantCondemned(dir disk.Dir) {
	r.Helper()
	_, again := newServer(configOf(r.Chain, dir))
	if !errors.Is(r.stopped, authority.ErrSecondHistory) || !errors.Is(again, authority.ErrSecondHistory) {
		r.Errorf("it stopped with %v, and a restart gave %v", r.stopped, again)
	}
}

func TestAnyoneCanShowALoneAnchorThatItHasAnchoredMore(t *testing.T) {
	for _, pruned := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, held, summary := aged()
			dir := backupOf(c, held, 20)
			r := startOn(t, c, dir, held)
			r.goAlone()
			if r.signsAfter(time.Second, true); pruned {
				r.post(outsider, remote.HandBack{First: summary.Last.Index, Newest: held.Newest()})
			} else {
				r.handOver(outsider, 10)
			}
			r.wantCondemned(dir)
		})
	}
}

func TestASecondHistoryIsNotJoinedToTheFirstByASummary(t *testing.T) {
	for _, clockBehind := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, held, summary := aged()
			dir, now := backupOf(c, held, 20), chain.TimeOf(time.Now())
			if clockBehind {
				now = held.Entries(19, 1)[0].Time
			}
			signOnAt(c, dir, 0, now) // and is stopped before anyone has told it
			r := startOn(t, c, dir, held)
			r.showSummary(summary, 3, 4)
			r.wantCondemned(dir)
		})
	}
}

func TestASecondHistoryThatWasGivenUpStopsNoSoundAnchor(t *testing.T) {
	for _, proofs := range []int{0, 3} { // with three it has anchored more than the first
		synctest.Test(t, func(t *testing.T) {
			c, held, _ := aged()
			second := signOn(c, backupOf(c, held, 20), proofs)
			r := startOn(t, c, backupOf(c, held, remote.MaxPage), held)
			showSecond := func() {
				for _, i := range []int{outsider, 1} {
					r.post(i, remote.HandBack{Entries: second.Entries(20, 10), Newest: second.Newest()})
				}
			}
			showSecond()
			for i := 2; i <= 4; i++ {
				r.show(i)
			}
			r.signsAfter(authority.RollCallTime, true)
			if showSecond(); r.stopped != nil {
				t.Error(r.stopped)
			}
		})
	}
}

func TestASecondHistoryThatWasGivenUpStopsNoAnchorThatWaitsForAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, held, _ := aged()
		second := signOn(c, backupOf(c, held, 20), 3)
		r := startOn(t, c, backupOf(c, held, remote.MaxPage), held)
		r.show(3)
		r.show(4)
		time.Sleep(time.Minute)
		r.post(outsider, remote.HandBack{Entries: second.Entries(20, 10), Newest: second.Newest()})
		r.show(2)
		if r.signsAfter(time.Minute, true); r.stopped != nil {
			t.Error(r.stopped)
		}
	})
}

func TestAHolderOfASecondHistoryCannotSpoilARestore(t *testing.T) {
	slow.NeedsFaultsTag(t)
	for _, test := range []struct {
		holder                  int
		trueNewest, trueLineage bool
	}{{outsider, false, false}, {outsider, true, false}, {outsider, true, true}, {0, false, false}, {0, true, false}, {0, true, true}} {
		synctest.Test(t, func(t *testing.T) {
			c, held, _ := aged()
			second := signOnAt(c, backupOf(c, held, 20), 1, held.Entries(19, 1)[0].Time)
			r := startOn(t, c, backupOf(c, held, 10), held)
			showSecond := func(want int, length uint64) {
				t.Helper()
				page := remote.HandBack{Entries: second.Entries(r.length(), remote.MaxPage), Newest: second.Newest(), Lineage: second.Lineage()}
				if test.trueNewest {
					page.Newest = held.Newest()
				}
				if test.trueLineage {
					page.Lineage = held.Lineage()
				}
				if code := r.post(test.holder, page); code != want || r.length() != length {
					t.Fatalf("got %d, and the log has %d entries", code, r.length())
				}
			}
			time.Sleep(time.Hour)
			showSecond(http.StatusServiceUnavailable, 10)
			r.post(2, remote.HandBack{Newest: held.Newest(), Lineage: held.Lineage()})
			time.Sleep(time.Minute)
			showSecond(http.StatusServiceUnavailable, 10)
			for i := 1; i <= 3; i++ {
				r.post(i, remote.HandBack{Newest: held.Newest(), Lineage: held.Lineage()})
			}
			showSecond(http.StatusOK, 20) // so far the two are one
			showSecond(http.StatusBadRequest, 20)
			r.wantWhole()
		})
	}
}

// resetOn has an anchor sign on from a disk until a reset gives a joiner some stake, and returns its log.
func resetOn(c *anchortest.Chain, dir disk.Dir, joiner int, stake chain.Stake) *validator {
	a, now := must.Get(authority.Load(c.Genesis, c.Anchor, keys.Verifier{}, dir)), chain.TimeOf(time.Now())
	must.Do(a.Apply(a.DraftStart(now, must.Get(a.Token(service.HashToken("t"), false)), sha256.Sum256([]byte(rand.Text())))))
	must.Get(a.Direct().Register(now, c.Registration(joiner, stake, 0)))
	for a.Log().Required() < a.Log().Registrations() {
		now = must.Get(a.Direct().Tick(now))
	}
	return &validator{number: joiner, log: a.Log()}
}

// The joiner is heard long before any validator if it is no quorum, and just under 15 s before if it is.
func TestASecondHistorysJoinerThatIsHeardFirstCannotSpoilARestore(t *testing.T) {
	for stake, lead := range map[chain.Stake]time.Duration{1: time.Minute, 500: time.Minute, 10_000: minorityTime - time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c, held, _ := aged()
			r := startOn(t, c, backupOf(c, held, 20), held)
			if r.keepPolling(lead, resetOn(c, backupOf(c, held, 20), 50, stake)); r.length() != 20 {
				t.Fatalf("a stake of %d brought the log to %d entries", stake, r.length())
			}
			r.wantWhole()
		})
	}
}

// The anchor knows of neither joiner. Only the first is a quorum, and only its entries may be taken.
func TestAQuorumOfANewSetLetsInOnlyItsOwnHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, held, _ := aged()
		first := resetOn(c, backupOf(c, held, 20), 50, 10_000)
		time.Sleep(time.Second)
		second := resetOn(c, backupOf(c, held, 20), 51, 500)
		r, want := startOn(t, c, backupOf(c, held, 20), nil), first.log.Frozen()
		r.keepPolling(time.Minute, second, first)
		if r.signsAfter(0, true); r.latest.Load().Log().HashAt(want.Len()) != want.Hash() {
			t.Error("the anchor took the second history")
		}
	})
}

// An earlier restore lost the entries after the twentieth, and the validators went on without them.
func TestEntriesThatTheChainWentOnWithoutCannotSpoilARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, lost, summary := aged()
		held := signOn(c, backupOf(c, lost, 20), 1)
		r := startOn(t, c, backupOf(c, lost, 20), held)
		r.post(outsider, remote.HandBack{Summary: summary})
		for i := 1; i <= 3; i++ {
			r.post(i, remote.HandBack{First: 21, Lineage: held.Lineage()})
		}
		r.post(outsider, remote.HandBack{Entries: lost.Entries(20, 10)})
		if r.signsAfter(time.Minute, false); r.length() != 20 {
			t.Fatalf("the log has %d entries", r.length())
		}
		r.wantWhole()
	})
}

func TestANewestProofMustNameItsOwnSigners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, held, _ := aged()
		r, forged := startOn(t, c, disk.NewMemory(), held), held.Newest()
		forged.Signers[0].Key = c.Key(outsider).Public()
		if code := r.post(outsider, remote.HandBack{Newest: forged}); code != http.StatusBadRequest {
			t.Errorf("got %d", code)
		}
	})
}

// signOnWithOne has a second history remove every validator but one, and make more blocks final than the first has.
func signOnWithOne(c *anchortest.Chain, dir disk.Dir) *anchor.Log {
	a, now := must.Get(authority.Load(c.Genesis, c.Anchor, keys.Verifier{}, dir)), chain.TimeOf(time.Now())
	must.Do(a.Apply(a.DraftStart(now, must.Get(a.Token(service.HashToken("t"), false)), chain.Hash{2})))
	for i := 1; i < 4; i++ {
		must.Do(a.Apply(must.Get(a.Stakes.DraftRemoval(now, c.Key(i).Public()))))
	}
	must.Do(a.Direct().Prove(now, c.Run(a.Log(), a.Log().Checkpoint(), a.Log().Registrations(), 40)))
	return a.Log()
}

func TestTheSetOfASecondHistoryStopsNoSoundAnchor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 1)
		all[0].log = signOnWithOne(r.Chain, dir.Clone())
		r.offer(all[1].log, 0)
		r.keepPolling(5*time.Second, all[1:4]...)
		for _, when := range []string{"while it signs", "in a roll call"} {
			if r.poll(all[0]); r.stopped != nil {
				t.Fatalf("%s: %v", when, r.stopped)
			}
			r.keepPolling(5*time.Second, all[1:4]...)
			r.signsAfter(0, true)
			r.end()
			r = startOn(t, r.Chain, dir, nil)
		}
	})
}

func TestValidatorsThatWereMendedInTurnDoNotAddUpToAThird(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 1)
		second := signOn(r.Chain, dir.Clone(), 0)
		r.offer(all[1].log, 0)
		r.keepPolling(5*time.Second, all...)
		for _, v := range all[:2] {
			v.log = second
			if r.poll(v); r.stopped != nil {
				t.Fatal(r.stopped)
			}
			v.log = anchor.NewLog(r.Genesis)
			r.poll(v)
		}
	})
}
