package disk

import (
	"errors"
	"syscall"
)

// IsFull reports that a write failed for lack of room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// UnlessFull is for the write of a file that only saves time, and which a full disk must not make a reason to stop.
func UnlessFull(err error) error {
	if IsFull(err) {
		return nil
	}
	return err
}
