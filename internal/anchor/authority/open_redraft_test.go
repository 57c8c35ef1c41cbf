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

// A member of the last group has served the epoch's entry. In the roll call a validator hands back a commit that lacks a registration.
func TestOpenARestartedGroupUnsaysAPublishedEpoch(t *testing.T) {
	c := anchortest.New(4, 5, time.Minute)
	a := must.Get(authority.Load(c.Genesis, c.Anchor, keys.Verifier{}, disk.NewMemory()))
	a.StartOn(release.Newest())
	must.Get(a.Direct().Tick(1))
	must.Get(a.Direct().Register(2, c.Registration(4, 100, 0)))
	log, now := a.Log(), a.Log().Epoch().Ends
	published, _ := a.DraftEpoch(now)
	if published == nil || a.Redraft(now, published) == nil {
		t.Fatal("with no commit it should sign the epoch again")
	}
	commit := anchor.Commit{Certificate: c.Run(log, log.Checkpoint(), 0, 1)[0]}
	if must.Pass(t, a.Apply(must.Get(a.Proofs.DraftCommit(now, &commit, log.Checkpoint())))); !a.Proofs.HasUnnoticed() {
		t.Fatal("it did not take the commit back")
	}
	var wrong error
	if a.Redraft(now, published) == nil {
		wrong = errors.New("it gave the epoch up, so another entry will have its index")
	}
	openbug.Expect(t, wrong)
}
