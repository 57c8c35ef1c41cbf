package home

import (
	"fmt"
	"path/filepath"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/tomlfile"
)

// A WitnessFolder is where a server keeps the marks of revoked API keys, apart from its home. Empty means the machine's memory.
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
