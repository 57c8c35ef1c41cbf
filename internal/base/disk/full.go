package disk

import (
	"errors"
	"syscall"
)

// UnlessFull is for the write of a file that only saves time, and which a full disk must not make a reason to stop.
func UnlessFull(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return nil
	}
	return err
}
