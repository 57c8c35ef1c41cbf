//go:build !linux

package disk

// SharedMemory ends with the process, since this system has no folder in memory.
func SharedMemory() (Dir, error) { return NewMemory(), nil }
