package upkeep

import "testing"

func TestAnArchiveIsWaitedForWhileTheNodeHasItsOwnRoom(t *testing.T) {
	const size, ownRoom = 252 << 30, 3*snapshotBytes + 3*mostMargin
	for free, held := range map[int64]bool{size: true, size / 10: true, ownRoom + 1<<10: true, ownRoom: false} {
		r := newRig(t)
		r.m.cfg.Archived = func() uint64 { return 2 }
		r.m.SetDisk(Disk{Free: free, Size: size})
		r.anchor(5, 0)
		r.anchor(8, collectFor)
		if oldest := r.known.Oldest().Height; (oldest <= 2) != held || r.m.Disk().Shedding {
			t.Errorf("with %d bytes free, history starts after block %d: %+v", free, oldest, r.m.Disk())
		}
	}
}
