package disk

import "golang.org/x/sys/unix"

func (f osFile) Expect(offset, size int64) {
	if conn, err := f.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), offset, size, unix.FADV_WILLNEED) }) // the read will meet any failure
	}
}
