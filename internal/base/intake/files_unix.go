//go:build unix

package intake

import "syscall"

// openFileLimit is the soft limit, which Go has raised to the hard one.
func openFileLimit() uint64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for a bad argument
	return uint64(limit.Cur)                             //nolint:unconvert // it is signed on some systems
}
