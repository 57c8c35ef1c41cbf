// Package disktest lets tests damage files.
package disktest

import (
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

// Rewrite replaces a file's content in place, and syncs it.
func Rewrite(t must.Test, dir disk.Dir, name string, edit func([]byte) []byte) {
	t.Helper()
	data, err := disk.ReadAll(dir, name)
	must.Pass(t, err)
	file, err := dir.Open(name)
	must.Pass(t, err)
	must.Pass(t, file.Truncate(0))
	_, err = file.WriteAt(edit(data), 0)
	must.Pass(t, err, file.Sync(), file.Close())
}
