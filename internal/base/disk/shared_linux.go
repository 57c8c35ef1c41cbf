package disk

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// SharedMemory returns this user's folder in the machine's memory. It outlives a process, but not a reboot.
func SharedMemory() (Dir, error) {
	return inMemory(fmt.Sprintf("/dev/shm/kestrel-%d", os.Geteuid()))
}

func inMemory(path string) (Dir, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	// Anyone can make a folder there, and so could have made this one.
	var stat unix.Stat_t
	if err := unix.Lstat(path, &stat); err != nil {
		return nil, fmt.Errorf("examine %s: %w", path, err)
	}
	if int(stat.Uid) != os.Geteuid() || stat.Mode&(unix.S_IFMT|0o077) != unix.S_IFDIR {
		return nil, fmt.Errorf("%s is not a folder for this user alone; remove it", path)
	}
	var system unix.Statfs_t
	if err := unix.Statfs(path, &system); err != nil {
		return nil, fmt.Errorf("examine %s: %w", path, err)
	}
	if system.Type != unix.TMPFS_MAGIC {
		return nil, fmt.Errorf("%s is not in memory; mount a tmpfs there", path)
	}
	return osDir(path), nil
}
