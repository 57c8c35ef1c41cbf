package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

func TestAnAPIKeyThatRootAddsLeavesNoFileOfRoots(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	const owner = 65534
	parent := must.Get(os.MkdirTemp("/tmp", "kestrel-owned")) // the test's own folder may be closed to others
	t.Cleanup(func() { must.Pass(t, os.RemoveAll(parent)) })
	member := filepath.Join(parent, "member")
	must.Pass(t, os.CopyFS(member, os.DirFS(newLoneMember(t).Dir)))
	eachFile := func(do func(path string)) {
		must.Pass(t, filepath.WalkDir(parent, func(path string, _ fs.DirEntry, err error) error { do(path); return err }))
	}
	eachFile(func(path string) { must.Pass(t, os.Chown(path, owner, owner)) })
	succeed(t, "apikey", "add", "shop", "--home", member)
	eachFile(func(path string) {
		if must.Get(os.Stat(path)).Sys().(*syscall.Stat_t).Uid != owner {
			t.Errorf("%s is not the home's owner's", path)
		}
	})
}
