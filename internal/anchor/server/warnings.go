package server

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/wait"
)

const inspectEvery = time.Second

// watchMachine keeps the member's report on its machine current, and logs the cause of each new warning.
func (s *server) watchMachine(ctx context.Context) {
	for {
		report, causes := s.inspect()
		maps.DeleteFunc(causes, func(_ api.MemberWarning, cause error) bool { return cause == nil })
		report.Warnings = slices.Sorted(maps.Keys(causes))
		before := s.machine.Swap(&report)
		for code, cause := range causes {
			if !slices.Contains(before.Warnings, code) {
				s.log.Warn("this member "+code.Meaning(), "warning", code, "cause", cause)
			}
		}
		if wait.For(ctx, inspectEvery) != nil {
			return
		}
	}
}

// inspect may wait for a disk.
func (s *server) inspect() (report group.Upkeep, causes map[api.MemberWarning]error) {
	causes = map[api.MemberWarning]error{}
	if s.cfg.AloneFlag && !s.latest.Load().NeedsAlone() {
		causes[api.AloneSpent] = errors.New("the flag counts once, at a start that follows a run without it on the same machine")
	}
	if s.group.Status().Shut {
		causes[api.DoorShut] = errors.New("most other members say so")
	}
	if s.cfg.Mend != nil {
		causes[api.LogUnsaved] = s.cfg.Mend()
	}
	return report, causes
}
