//go:build !linux

package dial

import "syscall"

// EndIfUnanswered leaves it to the system, since only Linux has the option.
func EndIfUnanswered(string, string, syscall.RawConn) error { return nil }
