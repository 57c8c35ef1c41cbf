package server

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/wait"
)

const (
	// checkPause follows each file, and holds the reading to 40 MB a second.
	checkPause = 100 * time.Millisecond
	checkEvery = time.Hour
	// recheckEvery soon shows that a file has been put back.
	recheckEvery = time.Minute
	listEvery    = 5 * time.Second
)

// watchFiles reports old files of the log that are missing or damaged, until they are put back. The
// anchor signs on, since it needs none of them for that, and a stop would end finality and mend nothing.
func (s *server) watchFiles(ctx context.Context) {
	for {
		names, _ := s.cfg.Dir.List() // the check fails too
		var checkTables func() error
		if s.with(ctx, func(s *service.Service) error { checkTables = s.Authority().TableCheck(); return nil }) != nil {
			return
		}
		shelf := s.latest.Load().Shelf()
		err := errors.Join(shelf.Check(func() error { return wait.For(ctx, checkPause) }), checkTables())
		if shelf != s.latest.Load().Shelf() { // the end of the log was dropped meanwhile
			continue
		}
		if ctx.Err() != nil {
			return
		}
		damage, rest := "", checkEvery
		if err != nil {
			damage, rest = strings.ToValidUTF8(err.Error(), "?"), recheckEvery
			s.log.Error("a file is not whole, and only the anchor keeps the whole log", "cause", err)
		}
		s.damage.Store(damage)
		s.awaitLoss(ctx, names, rest)
	}
}

// awaitLoss returns early if any of some files goes.
func (s *server) awaitLoss(ctx context.Context, names []string, longest time.Duration) {
	for began := time.Now(); time.Since(began) < longest && wait.For(ctx, listEvery) == nil; {
		now, _ := s.cfg.Dir.List() // a folder that can't be listed has lost them all
		for _, name := range names {
			if _, found := slices.BinarySearch(now, name); !found && !strings.HasSuffix(name, disk.TempSuffix) {
				return
			}
		}
		names = now
	}
}

func (s *server) condition() group.Condition {
	c := s.latest.Load().Condition()
	c.Damage, _ = s.damage.Load().(string)
	c.QuorumTrip = time.Duration(s.distances.quorum.Load())
	c.Upkeep = s.machine.Load().Upkeep
	return c
}

// damageOf names each damaged member, since the leader answers for them all.
func damageOf(status group.Status) string {
	var all []string
	for _, m := range status.Members {
		if m.Damage != "" {
			all = append(all, m.Name+": "+m.Damage)
		}
	}
	return strings.Join(all, "; ")
}
