package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/base/wholefile"
)

// A WitnessFolder is where a process keeps the witness that its disk is no old copy. Empty means the machine's memory.
//
// One that outlasts a reboot spares the chain a reset, its wait for reports and the anchor's roll call. It is off by default
// because only the operator can know of a volume that is never restored. See journal/lasting-witness.md.
type WitnessFolder string

func (f WitnessFolder) check(c *tomlfile.Checker) {
	c.That(f == "" || filepath.IsAbs(string(f)), "witness", "is %q; want the full path of a folder on another volume", string(f))
}

// Open returns the place for the witness of a folder.
func (f WitnessFolder) Open(witnessed string) (dir disk.Dir, err error) {
	if f == "" {
		dir, err = disk.SharedMemory()
	} else {
		dir, err = disk.Apart(string(f), witnessed)
	}
	if err != nil {
		return nil, fmt.Errorf("find a place for the witness: %w", err)
	}
	return dir, nil
}

// witnessNote names the file in the anchor's data folder that holds the WitnessFolder of its last start.
const witnessNote = "witness-folder"

// eraseOtherWitnesses must come before a member's first write. One that it left behind would vouch for a
// backup from that time, and nothing else disowns such a backup, as the anchor's log does a validator's.
func (a *Anchor) eraseOtherWitnesses(name string) error {
	note := filepath.Join(a.Path(DataDir), witnessNote)
	last, err := os.ReadFile(note)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, other := range []WitnessFolder{"", WitnessFolder(last)} {
		if other == a.Config.Witness {
			continue
		}
		dir, err := other.Open(a.Path(GroupDir))
		if err == nil {
			err = dir.Remove(name)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("erase the member's earlier witness (if its volume is gone for good, delete %s): %w", note, err)
		}
	}
	if WitnessFolder(last) == a.Config.Witness {
		return nil
	}
	return wholefile.WriteBytes(note, 0o600, []byte(a.Config.Witness))
}
