//go:build !linux

package disk

import "errors"

// SharedMemory ends with the process, since this system has no folder in memory.
func SharedMemory() (Dir, error) { return NewMemory(), nil }

// Apart is for Linux only.
func Apart(string, string) (Dir, error) {
	return nil, errors.New("a folder on another volume needs Linux")
}

// Birthmark is for Linux only.
func Birthmark(string) (string, error) { return "", errors.New("a declared volume needs Linux") }
