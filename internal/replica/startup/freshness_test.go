package startup

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

const epoch = time.Minute

// anchorAfter returns an anchor that was given one registration, and has since ended so many epochs.
func anchorAfter(c *anchortest.Chain, stake chain.Stake, epochs int) *authority.Authority {
	now := chain.Time(1000)
	a := must.Get(authority.Open(c.Genesis, c.Anchor, keys.Verifier{}, disk.NewMemory(), now))
	must.Get(a.Direct().Register(now, c.Registration(0, stake, 0)))
	for range epochs {
		now = now.Add(epoch)
		must.Get(a.Direct().Tick(now))
	}
	return a
}

func read(log *anchor.Log, f *Freshness, from *authority.Authority) {
	_, err := log.Extend(keys.Verifier{}, from.Log().Entries(log.Len(), 100))
	f.Refused(err)
	f.Step()
}

func TestAForkIsNewOnlyIfItOpenedAfterTheHead(t *testing.T) {
	c, challenge := anchortest.New(4, 4, epoch), chain.Hash{1}
	for epochs, isNew := range []bool{true, true, false, false} {
		log := anchor.NewLog(c.Genesis)
		f := NewFreshness(log, keys.Verifier{}, challenge)
		must.Pass(t, f.Head(anchorAfter(c, 7, epochs).Head(challenge)))
		if f.Step(); f.Fresh() {
			t.Fatal("fresh before the log has reached the head")
		}
		if read(log, f, anchorAfter(c, 7, 3)); log.Fork() != 1 || !f.Fresh() || f.NewFork() != isNew {
			t.Errorf("a head after %d epochs: fork %d, fresh %t, new %t", epochs, log.Fork(), f.Fresh(), f.NewFork())
		}
	}
}

func TestAnotherHistoryIsAFaultUntilTheTrueOneReturns(t *testing.T) {
	c := anchortest.New(4, 4, epoch)
	truth := anchorAfter(c, 7, 1)
	for name, other := range map[string]*authority.Authority{"shorter": anchorAfter(c, 7, 0), "as long": anchorAfter(c, 8, 1), "longer": anchorAfter(c, 8, 3)} {
		for _, running := range []bool{false, true} {
			log, challenge := anchor.NewLog(c.Genesis), chain.Hash{1}
			must.Get(log.Extend(keys.Verifier{}, truth.Log().Entries(0, 100)))
			f := NewFreshness(log, keys.Verifier{}, challenge)
			if running {
				must.Pass(t, f.Head(truth.Head(challenge)))
				challenge = chain.Hash{2}
				f.Challenge(challenge)
			}
			_ = f.Head(other.Head(challenge))
			if read(log, f, other); f.Fresh() != running || !errors.Is(f.Fault(), anchor.ErrDiverged) {
				t.Errorf("%s: fresh %t, fault %v", name, f.Fresh(), f.Fault())
			}
			if must.Pass(t, f.Head(truth.Head(challenge))); !f.Fresh() || f.Fault() != nil {
				t.Errorf("%s, then the true one: fresh %t, fault %v", name, f.Fresh(), f.Fault())
			}
		}
	}
}

func TestOnlyTheKeyThatTheLogLeadsToMakesItFresh(t *testing.T) {
	c, challenge := anchortest.New(4, 4, epoch), chain.Hash{1}
	whole, stolen := anchorAfter(c, 7, 0).Log(), c.Anchor
	c.HandOver(whole, whole.Time(), keys.Generate())
	replayed := whole.SignHead(stolen, challenge)
	replayed.Handovers = nil
	for isTrue, head := range map[bool]anchor.Head{true: whole.SignHead(c.Anchor, challenge), false: replayed} {
		log := anchor.NewLog(c.Genesis)
		f := NewFreshness(log, keys.Verifier{}, challenge)
		must.Pass(t, f.Head(head))
		awaited := f.AwaitsHandover()
		must.Get(log.Extend(keys.Verifier{}, whole.Entries(0, 100)))
		if f.Step(); awaited != isTrue || f.AwaitsHandover() || f.Fresh() != isTrue {
			t.Errorf("a head that is true (%t): awaited %t, fresh %t", isTrue, awaited, f.Fresh())
		}
	}
}
