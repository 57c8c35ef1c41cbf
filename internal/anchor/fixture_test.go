package anchor_test

import (
	"math"
	"strings"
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

const (
	epoch            = 10 * time.Second
	start chain.Time = 1_800_000_000_000
)

var verifier keys.Verifier

// A world is an authority, its clock and its disk.
type world struct {
	testing.TB
	*anchortest.Chain
	authority *authority.Authority
	log       *anchor.Log
	disk      *disk.Memory
	now       chain.Time
}

func newWorld(t testing.TB, founders, maxValidators int) *world {
	w := &world{TB: t, Chain: anchortest.New(founders, maxValidators, epoch), now: start}
	w.restart(disk.NewMemory())
	return w
}

func (w *world) restart(dir *disk.Memory) {
	w.Helper()
	authority, err := authority.Open(w.Genesis, w.Anchor, verifier, dir, w.now)
	w.must(err)
	w.authority, w.log, w.disk = authority, authority.Log(), dir
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) tryRegister(validator int, stake chain.Stake) error {
	nonce := must.Get(w.authority.Stakes.Standing(w.Key(validator).Public())).NextNonce
	_, err := w.authority.Direct().Register(w.now, w.Registration(validator, stake, nonce))
	return err
}

func (w *world) register(validator int, stake chain.Stake) {
	w.Helper()
	w.must(w.tryRegister(validator, stake))
}

func (w *world) endEpochs(count int) {
	w.Helper()
	for range count {
		w.now = w.log.Epoch().Ends
		_, err := w.authority.Direct().Tick(w.now)
		w.must(err)
	}
}

// next commits blocks after the checkpoint that include every registration.
func (w *world) next(count int) []chain.Certificate {
	return w.Run(w.log, w.log.Checkpoint(), w.log.Registrations(), count)
}

func (w *world) forkBlock() chain.Header {
	w.Helper()
	block, ok := w.log.ForkBlock(w.log.Fork())
	if !ok {
		w.Fatal("no fork block is required")
	}
	return block
}

func (w *world) accepts(run ...chain.Certificate) {
	w.Helper()
	w.must(w.authority.Direct().Prove(w.now, run))
	if last := run[len(run)-1].Header; w.log.Checkpoint() != last {
		w.Fatalf("checkpoint is %+v, want %+v", w.log.Checkpoint(), last)
	}
}

// refuses checks that a proof fails for the given reason and changes nothing.
func (w *world) refuses(reason string, run ...chain.Certificate) {
	w.Helper()
	before := len(w.log.Anchored())
	wantError(w, w.authority.Direct().Prove(w.now, run), reason)
	if len(w.log.Anchored()) != before {
		w.Fatal("a refused proof moved the checkpoint")
	}
}

func (w *world) wantFork(fork chain.Fork) {
	w.Helper()
	if w.log.Fork() != fork {
		w.Fatalf("required fork is %d, want %d", w.log.Fork(), fork)
	}
}

func (w *world) entries() []anchor.Entry { return w.log.Entries(0, math.MaxInt) }

func wantError(t testing.TB, err error, reason string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		t.Fatalf("got error %v, want one that says %q", err, reason)
	}
}

// storiedWorld has a log with every kind of entry and a finished reset.
func storiedWorld(t testing.TB) *world {
	w := newWorld(t, 3, 4)
	w.register(3, 50)
	w.accepts(w.next(2)...)
	w.register(0, 0)
	w.endEpochs(2)
	w.accepts(w.Commit(w.log, w.forkBlock()))
	w.register(4, 70)
	return w
}
