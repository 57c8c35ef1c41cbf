package home

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/internal/keyfile"
	"harbor.example/kestrel/keys"
)

// KeysDir holds the anchor's keys after the first, and a mark for each that is retired. The marks are kept out of the
// data folder, or a member that lost that would take a thief of an old key for one of its group.
const KeysDir = "keys"

func retiredMark(dir string, key chain.Key) string {
	return filepath.Join(dir, KeysDir, key.String()+".retired")
}

// AddAnchorKey saves a later key in a member's home, and returns the file's path.
func AddAnchorKey(dir string, key *keys.Private) (string, error) {
	path := filepath.Join(dir, KeysDir, key.Public().String()+".toml")
	if err := disk.MakeFolder(filepath.Dir(path), 0o700); err != nil {
		return "", err
	}
	return path, WriteKey(path, key)
}

// SyncKeys gives a ring the home's keys, and each of the two the other's marks. It returns the keys that were new.
// A file that can't be read holds up no other.
func (a *Anchor) SyncKeys(ring *keyring.Ring) (added []chain.Key, failures error) {
	files, err := os.ReadDir(a.Path(KeysDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	failures = err
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".toml" {
			continue
		}
		path := filepath.Join(a.Path(KeysDir), file.Name())
		key, err := keyfile.Read(path)
		if err == nil && ring.Find(key.Public()) == nil {
			// The group will count on this copy, which a power cut could still empty.
			if err = errors.Join(disk.SyncPath(path), disk.SyncPath(a.Path(KeysDir)), disk.SyncPath(a.Dir)); err == nil {
				ring.Add(key)
				added = append(added, key.Public())
			}
		}
		failures = errors.Join(failures, err)
	}
	for _, key := range ring.All() {
		mark := retiredMark(a.Dir, key.Public())
		if _, err := os.Stat(mark); err == nil {
			ring.Retire(key.Public())
		} else if key.IsRetired() {
			failures = errors.Join(failures, wholefile.WriteBytes(mark, 0o600, nil))
		}
	}
	return added, failures
}

// copyKeys keeps the files secret, which os.CopyFS would not.
func (a *Anchor) copyKeys(to string) error {
	files, err := os.ReadDir(a.Path(KeysDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := errors.Join(err, disk.MakeFolder(filepath.Join(to, KeysDir), 0o700)); err != nil {
		return err
	}
	for _, file := range files {
		data, err := os.ReadFile(filepath.Join(a.Path(KeysDir), file.Name()))
		if err != nil {
			return err
		}
		if err := wholefile.WriteBytes(filepath.Join(to, KeysDir, file.Name()), 0o600, data); err != nil {
			return err
		}
	}
	return nil
}
