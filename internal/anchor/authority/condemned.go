package authority

import (
	"errors"

	"harbor.example/kestrel/internal/base/disk"
)

// condemnedName marks a folder whose log has proved to be a second history.
const condemnedName = "second-history"

// ErrSecondHistory stops an anchor, and keeps it from starting on the same folder.
var ErrSecondHistory = errors.New("this log is a second history: the validators hold other entries that this key signed. " +
	"Stop any other anchor with the key, move the data folder away, and put back a backup from before the two parted, if there is one. " +
	"Then start again without --alone, and the validators will hand their log back")

// Condemn ends all signing from this folder, for good. It returns ErrSecondHistory.
func (a *Authority) Condemn() error {
	a.failure = errors.Join(ErrSecondHistory, disk.Replace(a.dir, condemnedName, disk.Bytes([]byte(ErrSecondHistory.Error()+"\n"))))
	return a.failure
}
