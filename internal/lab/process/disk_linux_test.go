package process

import (
	"path/filepath"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
)

func TestASlowDiskHoldsOnlyItsOwnSyncsUntilItRecovers(t *testing.T) {
	disk, elsewhere := &Disk{Folder: t.TempDir()}, t.TempDir()
	log := filepath.Join(elsewhere, "log")
	disk.Slow(time.Hour)
	held, err := disk.Start(log, nil, "sync", disk.Folder)
	if err != nil {
		t.Skipf("this system lacks sync or seccomp's notifications: %v", err)
	}
	defer held.Kill()
	wantSuccess := func(p *Process) {
		t.Helper()
		defer p.Kill()
		select {
		case <-p.Done():
			if !p.cmd.ProcessState.Success() {
				t.Fatal(p.Failure())
			}
		case <-time.After(time.Minute):
			t.Fatal("the sync is still held")
		}
	}
	wantSuccess(must.Get(disk.Start(log, nil, "sync", elsewhere)))
	select {
	case <-held.Done():
		t.Fatal("the sync was not held")
	case <-time.After(200 * time.Millisecond):
	}
	disk.Slow(0)
	wantSuccess(held)
}
