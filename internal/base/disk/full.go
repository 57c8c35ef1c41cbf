package disk

import (
	"errors"
	"io"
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

// AtMost returns a writer that fails as a full disk does, but before it has taken the room that others need.
func AtMost(w io.Writer, bytes int64) io.Writer { return &limitedWriter{w, bytes} }

type limitedWriter struct {
	io.Writer
	left int64
}

func (w *limitedWriter) Write(data []byte) (int, error) {
	if w.left -= int64(len(data)); w.left < 0 {
		return 0, syscall.ENOSPC
	}
	return w.Writer.Write(data)
}
