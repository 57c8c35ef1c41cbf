package disk

import (
	"errors"
	"syscall"
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/wholefile"
)

// Like squashfs, procfs has no sync for folders, and a test needs no right to mount it.
func TestAFolderOpensBeneathOneThatCannotBeSynced(t *testing.T) {
	if err := wholefile.SyncFolder("/proc/self"); !errors.Is(err, syscall.EINVAL) {
		t.Skipf("this procfs answers a sync with %v", err)
	}
	t.Chdir(t.TempDir())
	dir, err := OS("/proc/self/cwd")
	must.Pass(t, err)
	must.Pass(t, Replace(dir, "file", Bytes(nil)))
}
