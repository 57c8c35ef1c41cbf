package dial

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// EndIfUnanswered is the Control of a net.Dialer or net.ListenConfig. It ends a connection whose data goes
// unacknowledged, which Linux would otherwise resend for 15 minutes. A listener's connections inherit it.
func EndIfUnanswered(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadAfter.Milliseconds())) // it only saves time, so a kernel may refuse it
	})
}
