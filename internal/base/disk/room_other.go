//go:build !linux

package disk

import (
	"fmt"

	"github.com/shirou/gopsutil/v4/disk"
)

// RoomAt measures the volume that holds a path.
func RoomAt(path string) (Room, error) {
	usage, err := disk.Usage(path)
	if err != nil {
		return Room{}, fmt.Errorf("measure the room in %s: %w", path, err)
	}
	return roomIn(usage.Free, usage.Total, 1), nil
}
