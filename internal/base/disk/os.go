package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"harbor.example/kestrel/internal/base/wholefile"
)

// OS returns the real folder at path. It creates it, for this user only, if it is missing.
func OS(path string) (Dir, error) {
	if err := MakeFolder(path, 0o700); err != nil {
		return nil, err
	}
	// An earlier process may have died between changing a name and syncing it.
	// The folder may be a link in a read-only home.
	if err := errors.Join(SyncPath(filepath.Join(path, "..")), SyncPath(path)); err != nil {
		return nil, err
	}
	return osDir(path), nil
}

type osDir string

func (d osDir) path(name string) string { return filepath.Join(string(d), name) }

func (d osDir) sync() error { return wholefile.SyncFolder(string(d)) }

func (d osDir) Open(name string) (File, error) {
	file, err := os.OpenFile(d.path(name), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		if file, err = os.OpenFile(d.path(name), os.O_RDWR|os.O_CREATE, 0o600); err == nil {
			if err = d.sync(); err != nil {
				file.Close()
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (d osDir) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (d osDir) Rename(from, to string) error {
	if err := os.Rename(d.path(from), d.path(to)); err != nil {
		return err
	}
	return d.sync()
}

func (d osDir) Remove(name string) error {
	if err := os.Remove(d.path(name)); err != nil {
		return err
	}
	return d.sync()
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
