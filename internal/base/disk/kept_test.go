package disk

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

func TestAKeptFileIsAtItsPathAfterEachSyncOrMend(t *testing.T) {
	for name, harm := range map[string]func(path string) error{
		"deleted":             os.Remove,
		"its folder deleted":  func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
		"rotated and created": func(path string) error { must.Do(os.Rename(path, path+".1")); return os.WriteFile(path, nil, 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			path, told := filepath.Join(t.TempDir(), "data", "log"), 0
			dir := must.Get(Keep(filepath.Dir(path), func(string) { told++ }))
			file := write(t, dir, "draft", "a", 0)
			defer file.Close()
			must.Pass(t, dir.Rename("draft", "log"))
			for i, save := range []func() error{file.Sync, dir.Mend} {
				must.Pass(t, harm(path))
				must.Get(file.WriteAt([]byte("b"), int64(1+i)))
				want := "abb"[:2+i]
				if got := read(t, dir, "log"); got != want {
					t.Errorf("another handle reads %q", got)
				}
				if must.Pass(t, save(), save()); string(must.Get(os.ReadFile(path))) != want || told != i+1 {
					t.Fatalf("the disk has %q, after %d reports", must.Get(os.ReadFile(path)), told)
				}
			}
		})
	}
}

func TestAKeptFolderBringsNothingBackThatItRemovedOrReplaced(t *testing.T) {
	dir := must.Get(Keep(t.TempDir(), func(path string) { t.Error("it wrote", path, "again") }))
	removed, replaced := write(t, dir, "a", "old", 0), write(t, dir, "b", "old", 0)
	must.Pass(t, dir.Remove("a"), Replace(dir, "b", Bytes([]byte("new"))), removed.Sync(), replaced.Sync(), dir.Mend(), removed.Close(), replaced.Close())
	if names := must.Get(dir.List()); !slices.Equal(names, []string{"b"}) || read(t, dir, "b") != "new" {
		t.Errorf("it holds %q", names)
	}
}

func TestAKeptFileThatWasEmptiedInPlaceTakesNoWrite(t *testing.T) {
	dir := must.Get(Keep(t.TempDir(), nil))
	file := write(t, dir, "log", "saved", 0)
	defer file.Close()
	must.Pass(t, os.Truncate(dir.path("log"), 0))
	if _, err := file.WriteAt([]byte("more"), 5); err == nil || !strings.Contains(err.Error(), "from 5 bytes to 0") {
		t.Errorf("got %v", err)
	}
}
