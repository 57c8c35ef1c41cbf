package server

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

// A slowDisk takes over a second for each sync, once it is slowed.
type slowDisk struct {
	disk.Dir
	slowed *atomic.Bool
}

type slowFile struct {
	disk.File
	slowed *atomic.Bool
}

func (d slowDisk) Open(name string) (disk.File, error) {
	file, err := d.Dir.Open(name)
	return slowFile{file, d.slowed}, err
}

func (f slowFile) Sync() error {
	if f.slowed.Load() {
		time.Sleep(1100 * time.Millisecond)
	}
	return f.File.Sync()
}

func TestASlowAnchorTakesCallsWhileARegistrationWaits(t *testing.T) {
	slow.Test(t)
	c, dir := anchortest.New(4, 8, time.Hour), slowDisk{disk.NewMemory(), new(atomic.Bool)}
	cfg := configOf(c, dir)
	cfg.Alone, cfg.Group.Dir = true, slowDisk{disk.NewMemory(), dir.slowed}
	s, _ := launch(t, cfg, func(err error) { must.Pass(t, err) })
	for v := s.latest.Load(); !v.Stage.Signs(); v = s.latest.Load() {
		<-v.stale
	}
	dir.slowed.Store(true)
	defer dir.slowed.Store(false)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for joiner := 4; joiner < 7; joiner++ {
		if _, err := s.register(ctx, []chain.Registration{c.Registration(joiner, 1, 0)}); err != nil {
			t.Fatalf("the registration of key %d: %v", joiner, err)
		}
	}
}
