package node

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestRoomOnVirtiofs(t *testing.T) {
	if got := roomOf(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 1000, Bavail: 10}); got.Free != 40960 || got.Size != 4096000 {
		t.Errorf("got %+v", got)
	}
}
