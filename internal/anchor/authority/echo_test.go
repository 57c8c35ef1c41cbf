package authority_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/keys"
)

func TestOnlyAValidatorGetsEchoesAndOnlyOneASecond(t *testing.T) {
	c, now := anchortest.New(4, 4, time.Hour), chain.Time(1000)
	a := must.Get(authority.Open(c.Genesis, c.Anchor, keys.Verifier{}, disk.NewMemory(), now))
	must.Pass(t, a.Apply(a.Draft(now, anchor.Founding(release.Echoes))))
	for i, step := range []struct {
		key       chain.Signer
		challenge byte
		after     time.Duration
		logged    bool
	}{
		{c.Key(0), 1, 0, true},
		{c.Key(1), 1, 0, true},
		{keys.Generate(), 1, 0, false},
		{c.Key(0), 2, time.Second / 2, false},
		{c.Key(0), 1, time.Minute, false},
		{c.Key(0), 2, 0, true},
	} {
		now = now.Add(step.after)
		before, challenge := a.Log().Len(), chain.Hash{step.challenge}
		request := anchortest.Request(a.Log(), anchor.NeedEcho, step.key, challenge, 0)
		must.Pass(t, a.Direct().Consider(now, must.Get(authority.CheckRequest(c.ID, keys.Verifier{}, request))))
		added := a.Log().Entries(before, 2)
		if (len(added) > 0) != step.logged || (step.logged && !added[0].Repeats(step.key.Public(), challenge)) {
			t.Errorf("request %d added %+v", i, added)
		}
	}
}
