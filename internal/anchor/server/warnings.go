package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/wait"
)

const (
	inspectEvery = time.Second
	// ampleRoom holds a week of the log at its fastest. A smaller disk warns in its last tenth.
	ampleRoom = 3 << 30
)

// An inspection is what a member has found on its own machine.
type inspection struct {
	group.Upkeep
	// room is zero if it is not known.
	room disk.Room
}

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
func (s *server) inspect() (report inspection, causes map[api.MemberWarning]error) {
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
	if s.cfg.KeysFault != nil {
		causes[api.KeysUnreadable] = s.cfg.KeysFault()
	}
	if s.cfg.Room != nil {
		if report.room, causes[api.DiskLow] = s.cfg.Room(); report.room.Free < min(report.room.Size/10, ampleRoom) {
			causes[api.DiskLow] = fmt.Errorf("%d MB of %d are free", report.room.Free/1e6, report.room.Size/1e6)
		}
	}
	causes[api.FilesRefused] = s.cfg.Door.RefusedFiles()
	certificate := s.cfg.Door.Certificate()
	if report.CertificateEnds = certificate.Ends; certificate.Overdue {
		causes[api.CertificateEnding] = fmt.Errorf("it ends at %s", time.UnixMilli(int64(certificate.Ends)).UTC().Format(time.RFC3339))
	}
	return report, causes
}
