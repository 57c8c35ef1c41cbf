//go:build unix

package disk

import (
	"time"

	"golang.org/x/sys/unix"
)

// imprintSlack is how long after its imprint a write may begin.
const imprintSlack = 2 * time.Second

func (f osFile) Imprint() (Imprint, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(f.Fd()), &stat)
	return Imprint{Inode: stat.Ino, Written: time.Now().UnixMilli()}, err
}

// Bears goes by the inode's time of change, since no tool that restores files can set that.
func (f osFile) Bears(imprint Imprint) (bool, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(f.Fd()), &stat)
	return stat.Ino == imprint.Inode && time.Unix(stat.Ctim.Unix()).Sub(time.UnixMilli(imprint.Written)) <= imprintSlack, err
}
