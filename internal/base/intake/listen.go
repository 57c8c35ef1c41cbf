package intake

import (
	"cmp"
	"context"
	"math"
	"net"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"harbor.example/kestrel/internal/base/dial"
)

const (
	// ownFiles are kept from clients, for the peers' links and the store.
	ownFiles = 4096
	// connectionBytes is the most that one holds outside any other quota. One that waits for a receipt holds about half.
	connectionBytes = 64 << 10
)

// Affordable lowers a limit of connections to what the process may have open, and to half of its machine's or
// container's memory, so that clients can't make it fail.
func Affordable(connections int) int {
	return affordable(connections, openFileLimit(), cmp.Or(MemoryLimit(), math.MaxUint64))
}

// Fileless returns by how much only the open files have lowered it.
func Fileless(connections int) int {
	return affordable(connections, math.MaxUint64, cmp.Or(MemoryLimit(), math.MaxUint64)) - Affordable(connections)
}

// MemoryLimit returns the bytes that the machine or the container has, or 0 if neither can be read.
func MemoryLimit() uint64 {
	if least := leastMemory(memlimit.FromSystem, memlimit.FromCgroup); least < math.MaxUint64 {
		return least
	}
	return 0
}

// leastMemory passes over a limit that is not set, or can't be read.
func leastMemory(limits ...memlimit.Provider) uint64 {
	least := uint64(math.MaxUint64)
	for _, limit := range limits {
		if bytes, err := limit(); err == nil {
			least = min(least, bytes)
		}
	}
	return least
}

func affordable(connections int, files, memory uint64) int {
	return int(min(uint64(connections), files-min(ownFiles, files/2), memory/2/connectionBytes))
}

// Listen suits many short connections. Each either has a time limit or sends heartbeats that must be acknowledged, so
// they do without TCP's keep-alive, which takes four system calls to set up. Multipath makes each accept dearer too.
func Listen(network, address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: dial.EndIfUnanswered}
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), network, address)
}
