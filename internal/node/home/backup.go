package home

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/keys"
)

// LoadLog reads the anchor's log as a start does. The member must be stopped.
func (a *Anchor) LoadLog() (*authority.Authority, error) {
	data, err := disk.OS(a.Path(DataDir))
	if err != nil {
		return nil, err
	}
	ring := keyring.New(a.Key)
	if _, err := a.SyncKeys(ring); err != nil {
		return nil, err
	}
	return authority.LoadWith(a.Genesis, ring, keys.Verifier{}, data)
}

// CopyTo copies the home of a member that may be running. It follows links, since a secret or the data may lie elsewhere.
func (a *Anchor) CopyTo(dir string) error { return copyFolder(a.Dir, dir) }

// copyFolder takes the logs last, and lists them only then, so that they reach as far as any file that points into them.
func copyFolder(from, to string) error {
	if err := disk.MakeFolder(to, 0o700); err != nil {
		return err
	}
	for _, logs := range []bool{false, true} {
		entries, err := os.ReadDir(from)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if name := entry.Name(); (filepath.Ext(name) == ".log") == logs && name != "lost+found" {
				// A running member drops files that it no longer needs.
				if err := copyEntry(filepath.Join(from, name), filepath.Join(to, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return err
				}
			}
		}
	}
	return nil
}

func copyEntry(from, to string) error {
	info, err := os.Stat(from)
	switch {
	case err != nil:
		return err
	case info.IsDir():
		return copyFolder(from, to)
	case !info.Mode().IsRegular():
		return nil
	}
	file, err := os.Open(from)
	if err != nil {
		return err
	}
	defer file.Close()
	return wholefile.Write(to, 0o600, func(w io.Writer) error {
		_, err := io.Copy(w, file)
		return err
	})
}
