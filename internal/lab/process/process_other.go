//go:build unix && !linux

package process

import "syscall"

// Its own group keeps a terminal's Ctrl-C from a child, so that the parent ends it in order.
func attributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
