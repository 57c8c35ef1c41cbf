package disk

import (
	"errors"
	"os"
	"syscall"

	"harbor.example/kestrel/internal/base/wholefile"
)

// SyncPath makes a real file or folder durable that another program wrote.
// A read-only file system has nothing to sync, and may say so with an error.
func SyncPath(path string) error {
	if info, err := os.Stat(path); err != nil || (!info.IsDir() && !info.Mode().IsRegular()) {
		return err // a pipe has nothing to sync, and opening it would disturb its writer
	}
	if err := wholefile.SyncFolder(path); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
		return err
	}
	return nil
}
