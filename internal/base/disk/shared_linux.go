package disk

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// SharedMemory returns this user's folder in the machine's memory. It outlives a process, but not a reboot.
func SharedMemory() (Dir, error) { return inMemory(usersFolder("/dev/shm")) }

// Apart returns this user's folder under parent, which must not be on the volume of another folder.
func Apart(parent, other string) (Dir, error) { return apart(parent, other, unix.Statfs) }

func apart(parent, other string, statfs func(string, *unix.Statfs_t) error) (Dir, error) {
	path := usersFolder(parent)
	own, err := makePrivate(path)
	if err != nil {
		return nil, err
	}
	var others unix.Stat_t
	if err := unix.Stat(other, &others); err != nil {
		return nil, fmt.Errorf("examine %s: %w", other, err)
	}
	if own.Dev == others.Dev {
		return nil, fmt.Errorf("%s is on the same volume as %s, so one snapshot would take both back", parent, other)
	}
	var system unix.Statfs_t
	if err := statfs(path, &system); err != nil {
		return nil, fmt.Errorf("examine %s: %w", path, err)
	}
	// An overlay has a device number of its own, whatever it writes to.
	if system.Type == unix.OVERLAYFS_SUPER_MAGIC {
		return nil, fmt.Errorf("%s is on an overlay, as a container's own files are, which may write to the volume of %s; mount another volume there", parent, other)
	}
	var otherSystem unix.Statfs_t
	if err := statfs(other, &otherSystem); err != nil {
		return nil, fmt.Errorf("examine %s: %w", other, err)
	}
	// It also gives the size of the volume that it writes to.
	if otherSystem.Type == unix.OVERLAYFS_SUPER_MAGIC && otherSystem.Blocks == system.Blocks {
		return nil, fmt.Errorf("%s is on an overlay that seems to write to the volume of %s; give the home a volume of its own", other, parent)
	}
	return OS(path)
}

func usersFolder(parent string) string {
	return filepath.Join(parent, fmt.Sprint("kestrel-", os.Geteuid()))
}

func makePrivate(path string) (stat unix.Stat_t, err error) {
	if err := MakeFolder(path, 0o700); err != nil {
		return stat, err
	}
	// Anyone may be able to make a folder there, and so could have made this one.
	if err := unix.Lstat(path, &stat); err != nil {
		return stat, fmt.Errorf("examine %s: %w", path, err)
	}
	if int(stat.Uid) != os.Geteuid() || stat.Mode&(unix.S_IFMT|0o077) != unix.S_IFDIR {
		return stat, fmt.Errorf("%s is not a folder for this user alone; remove it", path)
	}
	return stat, nil
}

func inMemory(path string) (Dir, error) {
	if _, err := makePrivate(path); err != nil {
		return nil, err
	}
	var system unix.Statfs_t
	if err := unix.Statfs(path, &system); err != nil {
		return nil, fmt.Errorf("examine %s: %w", path, err)
	}
	if system.Type != unix.TMPFS_MAGIC {
		return nil, fmt.Errorf("%s is not in memory; mount a tmpfs there", path)
	}
	return tmpfsDir{osDir(path)}, nil
}

// A tmpfsDir's files have nothing to sync.
type tmpfsDir struct{ Dir }

func (d tmpfsDir) Open(name string) (File, error) {
	file, err := d.Dir.Open(name)
	return tmpfsFile{file}, err
}

type tmpfsFile struct{ File }

func (tmpfsFile) Sync() error { return nil }
