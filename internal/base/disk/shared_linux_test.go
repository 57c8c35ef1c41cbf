package disk

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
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

func TestOnlyTheTopOfAMountedVolumeIsApart(t *testing.T) {
	// Any folder that is not in memory will do, since the list of mounts is given.
	const folder = "/proc/sys"
	link := filepath.Join(t.TempDir(), "link")
	must.Pass(t, os.Symlink(folder, link))
	whole, part := &procfs.MountInfo{MountPoint: folder, Root: "/"}, &procfs.MountInfo{MountPoint: folder, Root: "/mnt/local"}
	for name, c := range map[string]struct {
		path   string
		mounts []*procfs.MountInfo
		taken  bool
	}{
		"a mounted volume":                   {folder, []*procfs.MountInfo{whole}, true},
		"a link to it":                       {link, []*procfs.MountInfo{whole}, true},
		"a bare mount point":                 {folder, []*procfs.MountInfo{{MountPoint: "/proc", Root: "/"}}, false},
		"one that is handed to a container":  {folder, []*procfs.MountInfo{whole, part}, false},
		"a folder that went with its volume": {folder + "/gone", []*procfs.MountInfo{whole}, false},
	} {
		if err := checkMounted(c.path, c.mounts); (err == nil) != c.taken {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if _, err := Apart(folder, t.TempDir()); err == nil || !strings.Contains(err.Error(), "no volume of its own") {
		t.Errorf("a folder within a volume gave %v", err)
	}
}
