package hugepages

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const pageBytes = 2 << 20

func advise(start unsafe.Pointer, bytes uintptr) {
	first := uintptr(start) &^ (pageBytes - 1)
	end := (uintptr(start) + bytes + pageBytes - 1) &^ (pageBytes - 1)
	// It is only advice, which changes no byte, so a refusal does no harm.
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, first, end-first, unix.MADV_HUGEPAGE)
}
