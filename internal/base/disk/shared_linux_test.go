package disk

import (
	"os"
	"path/filepath"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

func TestSharedMemoryIsNoFolderThatOthersCouldWrite(t *testing.T) {
	parent := must.Get(os.MkdirTemp("/dev/shm", "kestrel-test"))
	t.Cleanup(func() { os.RemoveAll(parent) })
	own, open, link := filepath.Join(parent, "own"), filepath.Join(parent, "open"), filepath.Join(parent, "link")
	must.Get(inMemory(own))
	must.Get(inMemory(open))
	must.Pass(t, os.Chmod(open, 0o777))
	must.Pass(t, os.Symlink(own, link))
	for path, taken := range map[string]bool{own: true, open: false, link: false} {
		if _, err := inMemory(path); (err == nil) != taken {
			t.Errorf("%s: got %v", path, err)
		}
	}
}
