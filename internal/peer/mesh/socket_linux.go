package mesh

import (
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// unsentBytes is how much may wait in the kernel, where a vote can't overtake it.
const unsentBytes = 64 << 10

// tune returns a TCP connection made fit for a link. Each socket option only
// saves time, so a kernel may refuse it.
func tune(conn net.Conn, congestion string) (net.Conn, error) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	err = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
		if congestion != "" {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestion)
		}
	})
	return quietConn{conn, newDirection(unix.SYS_READ, raw.Read), newDirection(unix.SYS_WRITE, raw.Write)}, err
}

// tuneDial lets dials from a fixed IP share ports, which a large cluster on one machine would run out of.
func tuneDial(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}

// A quietConn reads and writes without telling Go's scheduler. In an idle
// process an ordinary system call wakes the runtime's monitor thread, in case the
// call blocks. These never do, and that was a fifth of the cost of a vote.
// It takes one reader and one writer at a time, which TLS ensures.
type quietConn struct {
	net.Conn
	in, out *direction
}

func (c quietConn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	n, err := c.in.transfer(p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (c quietConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = c.out.transfer(p[written:])
		written += n
	}
	return written, err
}

// A direction keeps a call's arguments and results, so that no call allocates.
type direction struct {
	whenReady func(attempt func(fd uintptr) (done bool)) error
	attempt   func(fd uintptr) (done bool)
	buffer    []byte
	moved     uintptr
	errno     syscall.Errno
}

func newDirection(call uintptr, whenReady func(func(uintptr) bool) error) *direction {
	d := &direction{whenReady: whenReady}
	d.attempt = func(fd uintptr) bool {
		// Package net retries EINTR too: some kernels give it even for calls that don't block.
		for d.errno = unix.EINTR; d.errno == unix.EINTR; {
			d.moved, _, d.errno = syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&d.buffer[0])), uintptr(len(d.buffer)))
		}
		return d.errno != unix.EAGAIN
	}
	return d
}

func (d *direction) transfer(p []byte) (int, error) {
	d.buffer = p
	err := d.whenReady(d.attempt)
	d.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case d.errno != 0:
		return 0, d.errno
	}
	return int(d.moved), nil
}
