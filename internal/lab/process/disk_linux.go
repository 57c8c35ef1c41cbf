package process

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// heldCall and verdict are the kernel's seccomp_notif and seccomp_notif_resp; see seccomp_unotify(2).
type heldCall struct {
	id     uint64
	thread uint32
	_      [3]uint32 // flags, the call's number and the architecture
	_      uint64    // the instruction pointer
	args   [6]uint64
}

type verdict struct {
	id    uint64
	_     int64 // the value to return
	_     int32 // the error to return
	flags uint32
}

// syncFilter has the kernel hold each fsync and fdatasync until its listener lets it go on.
var syncFilter = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 2},
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jt: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
}

// attach puts the children that this goroutine starts on the disk. They inherit the filter
// from its thread, which stays locked so that it ends with the goroutine and runs no other.
func (d *Disk) attach() error {
	folder, err := filepath.Abs(d.Folder)
	if err == nil {
		folder, err = filepath.EvalSymlinks(folder)
	}
	if err != nil {
		return err
	}
	runtime.LockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(syncFilter)), Filter: &syncFilter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("a slow disk needs seccomp's notifications: %w", errno)
	}
	go d.serve(listener, folder)
	return nil
}

// serve lets each held sync go on once it has waited, until no thread has the filter.
func (d *Disk) serve(listener uintptr, folder string) {
	defer unix.Close(int(listener))
	const tickMS = 5
	heldSince := map[uint64]time.Time{}
	for {
		news := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		_, _ = unix.Poll(news, tickMS) // a signal only ends the tick early
		if news[0].Revents&unix.POLLHUP != 0 {
			return
		}
		// Either ioctl fails only for a call that was interrupted meanwhile, which is made again or no longer matters.
		var call heldCall
		if news[0].Revents&unix.POLLIN != 0 && ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) {
			heldSince[call.id] = time.Time{}
			if call.syncsIn(folder) {
				heldSince[call.id] = time.Now()
			}
		}
		for id, since := range heldSince {
			if time.Since(since) >= time.Duration(d.delay.Load()) {
				ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&verdict{id: id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}))
				delete(heldSince, id)
			}
		}
	}
}

func (c *heldCall) syncsIn(folder string) bool {
	path, err := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", c.thread, c.args[0]))
	return err == nil && strings.HasPrefix(path+"/", folder+"/")
}

func ioctl(fd, request uintptr, argument unsafe.Pointer) (ok bool) {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(argument))
	return errno == 0
}
