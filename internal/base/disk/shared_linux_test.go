package disk

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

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

func TestAnOverlayIsNoVolumeApart(t *testing.T) {
	for _, system := range []unix.Statfs_t{{Type: unix.EXT4_SUPER_MAGIC}, {Type: unix.OVERLAYFS_SUPER_MAGIC}} {
		_, err := apart(t.TempDir(), "/proc", func(_ string, found *unix.Statfs_t) error { *found = system; return nil })
		if (err != nil) != (system.Type == unix.OVERLAYFS_SUPER_MAGIC) {
			t.Errorf("a file system of type %x gave %v", system.Type, err)
		}
	}
}

func TestTheVolumeThatAHomesOverlayWritesToIsNotApart(t *testing.T) {
	for blocks, same := range map[uint64]bool{1000: true, 2000: false} {
		_, err := apart(t.TempDir(), "/proc", func(path string, found *unix.Statfs_t) error {
			*found = unix.Statfs_t{Type: unix.EXT4_SUPER_MAGIC, Blocks: blocks}
			if path == "/proc" {
				*found = unix.Statfs_t{Type: unix.OVERLAYFS_SUPER_MAGIC, Blocks: 1000}
			}
			return nil
		})
		if (err != nil) != same {
			t.Errorf("a volume of %d blocks gave %v", blocks, err)
		}
	}
}
