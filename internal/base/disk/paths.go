package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"harbor.example/kestrel/internal/base/wholefile"
)

// MakeFolder is os.MkdirAll, but the folders that it makes survive a power loss.
func MakeFolder(path string, mode fs.FileMode) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return os.MkdirAll(path, mode)
	}
	if err := MakeFolder(parent, mode); err != nil {
		return err
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return wholefile.SyncFolder(parent)
}

// Bytes writes data, for Replace.
func Bytes(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}
