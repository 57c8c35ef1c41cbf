package intake

import (
	"context"
	"net"
)

// ownFiles are kept from clients, for the peers' links and the store.
const ownFiles = 4096

// Affordable lowers a limit of connections to what the process may have open, so that clients can't make its own files fail.
func Affordable(connections int) int { return affordable(connections, openFileLimit()) }

func affordable(connections int, files uint64) int {
	return int(min(uint64(connections), files-min(ownFiles, files/2)))
}

// Listen suits many short connections. Every state of theirs has a time limit, so they do
// without TCP's keep-alive, which takes four system calls to set up. Multipath makes each accept dearer too.
func Listen(network, address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), network, address)
}
