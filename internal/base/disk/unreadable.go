package disk

import (
	"errors"
	"syscall"
)

// structureNeedsCleaning is Linux's EUCLEAN, which other systems lack.
const structureNeedsCleaning = syscall.Errno(117)

// IsUnreadable reports that the disk or its file system has found a file damaged.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, structureNeedsCleaning)
}
