package disk

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// RoomAt measures the volume that holds a path.
func RoomAt(path string) (Room, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(path, &stat); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return Room{}, fmt.Errorf("measure the room in %s: %w", path, err)
	}
	return roomOf(&stat), nil
}

// roomOf counts blocks of Frsize. Bsize is only the best size for a write, which virtiofs gives as 1 MiB.
func roomOf(stat *unix.Statfs_t) Room {
	return roomIn(stat.Bavail, stat.Blocks, uint64(stat.Frsize))
}
