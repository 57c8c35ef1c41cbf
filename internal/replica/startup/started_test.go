package startup

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/keys"
)

func TestAStartsEntryProvesTheLogFreshOnlyOnTheFootingOfTheDisk(t *testing.T) {
	c, name := anchortest.New(4, 4, epoch), chain.Hash{7}
	for title, test := range map[string]struct {
		registered, forked, another, want bool
		clockAhead                        time.Duration
	}{
		"nothing has moved":          {want: true},
		"a peer has brought a set":   {registered: true},
		"a fork opened before it":    {forked: true},
		"it lists another record":    {another: true},
		"the clock is a minute fast": {clockAhead: time.Minute},
	} {
		a, log := anchorAfter(c, 7, 0), anchor.NewLog(c.Genesis)
		must.Get(log.Extend(keys.Verifier{}, a.Log().Entries(0, 100)))
		f, now, listed := NewFreshness(log, keys.Verifier{}, chain.Hash{1}), log.Time(), name
		if test.registered {
			must.Get(a.Direct().Register(now, c.Registration(1, 9, 0)))
			read(log, f, a)
		}
		f.AwaitStart(c.Key(0).Public(), name)
		for test.forked && a.Log().Fork() == 0 {
			now = now.Add(epoch)
			must.Get(a.Direct().Tick(now))
		}
		if test.another {
			listed = chain.Hash{8}
		}
		must.Pass(t, a.Direct().Consider(now, must.Get(authority.CheckRequest(c.ID, keys.Verifier{}, anchortest.Request(log, anchor.NeedStart, c.Key(0), listed, 0)))))
		read(log, f, a)
		if f.ReadStart(now.Add(test.clockAhead)); log.ListedRecord(c.Key(0).Public()) != listed || f.Fresh() != test.want || f.NewFork() {
			t.Errorf("%s: fresh %t, on a new fork %t", title, f.Fresh(), f.NewFork())
		}
	}
}

func TestARebootedNodeAsksEarlyOnlyIfAQuorumKnowsOfNoLaterKeyOrFork(t *testing.T) {
	for title, test := range map[string]struct {
		second wire.Survey
		want   bool
	}{
		"level":        {want: true},
		"a later key":  {second: wire.Survey{Handovers: 1}},
		"a later fork": {second: wire.Survey{Fork: 1}},
	} {
		r := newRig(t, lost)
		r.cfg.Rebooted, r.Fresh, r.listed = true, false, chain.Hash{5}
		r.answer(wire.Survey{}, 1)
		r.answer(test.second, 2)
		r.Marks = r.onDisk
		if asks := slices.Contains(r.step().Needs, anchor.NeedStart); asks != test.want {
			t.Errorf("%s: it asks: %t", title, asks)
		}
	}
}
