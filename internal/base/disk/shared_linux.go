package disk

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// SharedMemory returns this user's folder in the machine's memory. It outlives a process, but not a reboot.
func SharedMemory() (Dir, error) { return inMemory(usersFolder("/dev/shm")) }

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
