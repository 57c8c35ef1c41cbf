package process

import "syscall"

// Its own group keeps a terminal's Ctrl-C from a child, so that the parent ends
// it in order. The kernel ends it if the parent is killed.
func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
