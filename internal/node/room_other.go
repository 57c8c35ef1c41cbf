//go:build !linux

package node

import (
	"fmt"

	"github.com/shirou/gopsutil/v4/disk"

	"harbor.example/kestrel/internal/replica"
)

func roomAt(path string) (replica.Disk, error) {
	usage, err := disk.Usage(path)
	if err != nil {
		return replica.Disk{}, fmt.Errorf("measure the room in %s: %w", path, err)
	}
	return roomIn(usage.Free, usage.Total, 1), nil
}
