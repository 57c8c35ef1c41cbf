package disk

import (
	"math"
	"testing"

	"golang.org/x/sys/unix"
)

func TestRoomIsReadFromWhateverAVolumeReports(t *testing.T) {
	vast := Room{Free: 1 << 52, Size: 1 << 52}
	for name, c := range map[string]struct {
		stat unix.Statfs_t
		want Room
	}{
		"virtiofs":            {unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 1000, Bavail: 10}, Room{Free: 40960, Size: 4096000}},
		"full":                {unix.Statfs_t{Frsize: 4096, Blocks: 1000}, Room{Size: 4096000}},
		"no size":             {unix.Statfs_t{Frsize: 4096}, vast},
		"no unit":             {unix.Statfs_t{Blocks: 1000, Bavail: 10}, vast},
		"2^63 bytes":          {unix.Statfs_t{Frsize: 4096, Blocks: 1 << 51, Bavail: 1 << 51}, vast},
		"just over 2^64":      {unix.Statfs_t{Frsize: 4096, Blocks: 1<<52 + 1, Bavail: 1<<52 + 1}, vast},
		"-1 for unknown":      {unix.Statfs_t{Frsize: 4096, Blocks: math.MaxUint64, Bavail: math.MaxUint64}, vast},
		"vast, under a quota": {unix.Statfs_t{Frsize: 4096, Blocks: 1 << 51, Bavail: 10}, Room{Free: 40960, Size: vast.Size}},
	} {
		if got := roomOf(&c.stat); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
