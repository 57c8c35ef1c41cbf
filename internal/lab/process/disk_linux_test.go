package process

import (
	"path/filepath"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
)

func TestASlowDiskHoldsOnlyItsOwnSyncsUntilItRecovers(t *testing.T) {
	disk, elsewhere := &Disk{Folder: t.TempDir()}, t.TempDir()
	syncIn := func(folder string) (*Process, error) {
		return disk.Start(filepath.Join(elsewhere, "log"), nil, "dd", "if=/dev/null", "of="+filepath.Join(folder, "file"), "conv=fsync")
	}
	disk.Slow(time.Hour)
	held, err := syncIn(disk.Folder)
	if err != nil {
		t.Skipf("this system lacks dd or seccomp's notifications: %v", err)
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
	wantSuccess(must.Get(syncIn(elsewhere)))
	select {
	case <-held.Done():
		t.Fatal("the sync was not held")
	case <-time.After(200 * time.Millisecond):
	}
	disk.Slow(0)
	wantSuccess(held)
}
