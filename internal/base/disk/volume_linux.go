package disk

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Apart returns this user's folder on the volume that is mounted at parent, which must not hold another folder.
func Apart(parent, other string) (Dir, error) {
	mounts, err := procfs.GetMounts()
	if err != nil {
		return nil, fmt.Errorf("list the mounted volumes: %w", err)
	}
	if err := checkMounted(parent, mounts); err != nil {
		return nil, err
	}
	return apart(parent, other, unix.Statfs)
}

// checkMounted demands the top of a whole volume. Any other folder may be a bare mount point, or lie under one,
// on whatever disk holds that. A container can be handed such a folder, so a mount of part of a volume won't do either.
// Memory is on no disk.
func checkMounted(path string, mounts []*procfs.MountInfo) error {
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil {
		return fmt.Errorf("%w; is its volume mounted?", err)
	}
	var system unix.Statfs_t
	if err := unix.Statfs(resolved, &system); err != nil {
		return fmt.Errorf("examine %s: %w", path, err)
	}
	if system.Type == unix.TMPFS_MAGIC {
		return nil
	}
	for _, mount := range slices.Backward(mounts) { // a later mount hides an earlier one
		if mount.MountPoint == mountEscapes.Replace(resolved) {
			if mount.Root == "/" && resolved != "/" {
				return nil
			}
			break
		}
	}
	return fmt.Errorf("no volume of its own is mounted at %s, so it may be on a disk that is backed up; mount one there, or name the mount point itself", path)
}

// mountEscapes spell a path as /proc/self/mountinfo does.
var mountEscapes = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)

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

// Birthmark returns what tells a file from any copy of it, though not from a copy of its whole volume.
func Birthmark(path string) (string, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return "", fmt.Errorf("examine %s: %w", path, err)
	}
	return fmt.Sprintf("inode %d, born %d.%09d\n", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec), nil
}
