package authority_test

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/keys"
)

// redraftAfter plays a restart. A member of the last group has served an epoch's entry, and after an outage a validator
// hands back a commit that lacks a registration. It returns the anchor, and that epoch as it would be signed again.
func redraftAfter(t *testing.T, outage time.Duration) (*authority.Authority, *authority.Change) {
	c := anchortest.New(4, 5, time.Minute)
	a := must.Get(authority.Load(c.Genesis, c.Anchor, keys.Verifier{}, disk.NewMemory()))
	a.StartOn(release.Newest())
	must.Get(a.Direct().Tick(1))
	must.Get(a.Direct().Register(2, c.Registration(4, 100, 0)))
	log := a.Log()
	published, _ := a.DraftEpoch(log.Epoch().Ends)
	now := log.Epoch().Ends.Add(outage)
	if published == nil || a.Redraft(now, published) == nil {
		t.Fatal("with no commit it should sign the epoch again")
	}
	commit := anchor.Commit{Certificate: c.Run(log, log.Checkpoint(), 0, 1)[0]}
	if must.Pass(t, a.Apply(must.Get(a.Proofs.DraftCommit(now, &commit, log.Checkpoint())))); !a.Proofs.HasUnnoticed() {
		t.Fatal("it did not take the commit back")
	}
	return a, a.Redraft(now, published)
}

func TestARestartWithinAnEpochKeepsItsEntryAndACommit(t *testing.T) {
	a, again := redraftAfter(t, time.Minute-time.Millisecond)
	if again == nil {
		t.Fatal("it gave the epoch up, so another entry will have its index")
	}
	if must.Pass(t, a.Apply(again)); a.Proofs.Pending() == nil || a.MayFork() {
		t.Error("it gave up a block that may be final")
	}
}

func TestOpenARestartedGroupUnsaysAPublishedEpoch(t *testing.T) {
	a, again := redraftAfter(t, time.Minute)
	var wrong error
	if again == nil {
		wrong = errors.New("it gave the epoch up, so another entry will have its index")
	} else if must.Pass(t, a.Apply(again)); a.Proofs.Pending() != nil {
		t.Fatal("a block that may have missed the deadline will be final")
	}
	openbug.Expect(t, wrong)
}
