// Package wholefile replaces a file at a real path so that a crash leaves the old one or the new.
// Wallets use it, so it builds for Windows, which renameio does not. A node's data goes
// through disk.Replace instead, so that the simulator can crash it between any two writes.
package wholefile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// Write gives path all that write writes, with exactly that mode, or leaves it as it was.
func Write(path string, mode fs.FileMode, write func(io.Writer) error) error {
	// The draft lies beside the file, since a crash must leave no secret in a shared folder.
	folder := filepath.Dir(path)
	draft, err := os.CreateTemp(folder, "."+filepath.Base(path))
	if err != nil {
		return err
	}
	if err = write(draft); err == nil {
		err = errors.Join(draft.Chmod(mode), draft.Sync())
	}
	if err = errors.Join(err, draft.Close()); err == nil {
		err = os.Rename(draft.Name(), path)
	}
	if err != nil {
		_ = os.Remove(draft.Name()) // the first error is the one to tell
		return err
	}
	return SyncFolder(folder)
}

// WriteBytes is Write for data that is all at hand.
func WriteBytes(path string, mode fs.FileMode, data []byte) error {
	return Write(path, mode, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// SyncFolder makes the names in a folder durable.
func SyncFolder(path string) error {
	if runtime.GOOS == "windows" {
		return nil // it has no way to sync a folder
	}
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
