package node

import (
	"fmt"

	"golang.org/x/sys/unix"

	"harbor.example/kestrel/internal/replica"
)

func roomAt(path string) (replica.Disk, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(path, &stat); err != nil {
		return replica.Disk{}, fmt.Errorf("measure the room in %s: %w", path, err)
	}
	return roomOf(&stat), nil
}

// roomOf counts blocks of Frsize. Bsize is only the best size for a write, which virtiofs gives as 1 MiB.
func roomOf(stat *unix.Statfs_t) replica.Disk {
	return replica.Disk{Free: int64(stat.Bavail * uint64(stat.Frsize)), Size: int64(stat.Blocks * uint64(stat.Frsize))}
}
