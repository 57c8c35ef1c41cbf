package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica"
)

const (
	measureDiskEvery = 250 * time.Millisecond
	// leastRoom lets a node write its logs while it works out what else it can delete.
	leastRoom = 1 << 20
	// shedEveryTries is a minute, in which discarded payments may have expired.
	shedEveryTries = 240
	// restAfterFailure spaces out the starts on a disk that keeps failing, as under a quota.
	restAfterFailure = 2 * time.Second
)

func roomAt(path string) (replica.Disk, error) {
	room, err := disk.RoomAt(path)
	return replica.Disk(room), err
}

func (n *node) measureDisk() (replica.Disk, error) { return roomAt(n.home.Path(home.DataDir)) }

// makeRoom runs before the node writes anything, since deleting is all that a full disk allows.
// If nothing can go, the node waits: stopping would only bring it back to the same disk.
func (n *node) makeRoom(ctx context.Context, measure func() (replica.Disk, error), mayBeOwed func() (map[chain.Hash]bool, error)) error {
	defer n.contact.SetNoRoom(false)
	for tries := 0; ; tries++ {
		disk, err := measure()
		switch {
		case err != nil:
			return err
		case tries%shedEveryTries == 0 && disk.Free < max(leastRoom, disk.Margin()/4):
			n.log.Warn("the disk is nearly full, so this node deletes its oldest history", "free", disk.Free)
			limit, err := n.store.Shed(store.Room{Lacking: disk.Margin()})
			if errors.Is(err, store.ErrFlawed) {
				n.log.Warn("found damage in the ledger's files", "cause", err)
			} else if err != nil {
				return err
			}
			owed, err := mayBeOwed()
			if err == nil {
				err = n.store.Prune(min(limit, n.mayPrune()), n.store.WithDescendants(owed))
			}
			if err != nil {
				return err
			}
			continue
		case disk.Free >= leastRoom:
			return nil
		case tries%shedEveryTries == 1:
			n.contact.SetNoRoom(true)
			n.log.Error("the disk is full and this node has nothing left to delete; it will go on once space is freed", "free", disk.Free)
		}
		if err := wait.For(ctx, measureDiskEvery); err != nil {
			return err
		}
	}
}

// mayBeOwed stands in for the replica, which once it runs keeps the batches that a replay may need.
func (n *node) mayBeOwed() (map[chain.Hash]bool, error) {
	if _, err := os.Stat(n.dataPath(historyDir)); errors.Is(err, fs.ErrNotExist) {
		return map[chain.Hash]bool{}, nil // making the folder would take room
	}
	dir, err := disk.OS(n.dataPath(historyDir))
	if err != nil {
		return nil, err
	}
	return history.MayBeOwed(dir, n.chainID, n.store, n.clock.BorneOut())
}

func (n *node) watchDisk(ctx context.Context) error {
	for ctx.Err() == nil {
		disk, err := n.measureDisk()
		if err != nil {
			return err
		}
		n.loop.post(func() { n.loop.replica.Upkeep.SetDisk(disk) })
		_ = wait.For(ctx, measureDiskEvery)
	}
	return nil
}
