package intake

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"harbor.example/kestrel/internal/base/must"
)

// Losing packets takes root, so this asks the kernel instead.
func TestAClientThatAcknowledgesNothingIsLetGo(t *testing.T) {
	listener := must.Get(Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	defer must.Get(net.Dial("tcp", listener.Addr().String())).Close()
	accepted := must.Get(listener.Accept())
	defer accepted.Close()
	must.Pass(t, must.Get(accepted.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		if ms, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); ms != 30_000 {
			t.Errorf("the limit is %d ms: %v", ms, err)
		}
	}))
}
