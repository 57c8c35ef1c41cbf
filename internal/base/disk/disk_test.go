package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/wholefile"
)

func write(t *testing.T, dir Dir, name, text string, offset int64) File {
	t.Helper()
	file, err := dir.Open(name)
	must.Pass(t, err)
	_, err = file.WriteAt([]byte(text), offset)
	must.Pass(t, err)
	return file
}

func read(t *testing.T, dir Dir, name string) string {
	t.Helper()
	data, err := ReadAll(dir, name)
	must.Pass(t, err)
	return string(data)
}

func TestMemoryActsLikeARealFolder(t *testing.T) {
	real, err := OS(filepath.Join(t.TempDir(), "new", "data"))
	must.Pass(t, err)
	for name, dir := range map[string]Dir{"os": real, "memory": NewMemory()} {
		t.Run(name, func(t *testing.T) {
			file := write(t, dir, "b", "hello", 2)
			must.Pass(t, file.Truncate(4), file.Truncate(5), file.Sync(), write(t, dir, "a", "old", 0).Close(), write(t, dir, "0", "", 0).Close())
			must.Pass(t, dir.Rename("b", "a"))
			if names, _ := dir.List(); !slices.Equal(names, []string{"0", "a"}) || read(t, dir, "a") != "\x00\x00he\x00" {
				t.Fatalf("holds %q, with %q", names, read(t, dir, "a"))
			}
			must.Pass(t, dir.Remove("a"))
			buf := make([]byte, 8)
			if n, err := file.ReadAt(buf, 2); n != 3 || !errors.Is(err, io.EOF) {
				t.Fatalf("read %d of a removed file: %v", n, err)
			}
			must.Pass(t, file.Close())
			if _, err := file.ReadAt(buf, 0); !errors.Is(err, fs.ErrClosed) {
				t.Fatalf("read a closed file: %v", err)
			}
			if !errors.Is(dir.Remove("a"), fs.ErrNotExist) || !errors.Is(dir.Rename("a", "c"), fs.ErrNotExist) {
				t.Fatal("changed a missing file")
			}
		})
	}
	for _, name := range []string{".", "0"} {
		if info, err := os.Stat(real.(osDir).path(name)); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s is not private: %v", name, err)
		}
	}
}

func TestCrashLosesKeepsOrTearsOnlyWhatIsUnsynced(t *testing.T) {
	dir := NewMemory()
	must.Pass(t, write(t, dir, "f", "aa", 0).Sync())
	write(t, dir, "f", "bb", 0)
	write(t, dir, "f", "cd", 2)
	seen := map[string]bool{}
	for seed := range uint64(300) {
		survivor := read(t, dir.Clone().Crash(rand.New(rand.NewPCG(seed, 0))), "f")
		if again := read(t, dir.Crash(rand.New(rand.NewPCG(seed, 0))), "f"); again != survivor {
			t.Fatalf("one seed gave %q and %q", survivor, again)
		}
		seen[survivor] = true
	}
	var want []string
	for _, overwrite := range []string{"aa", "bb"} {
		for _, tail := range []string{"", "\x00\x00", "\x00d", "c", "cd"} {
			want = append(want, overwrite+tail)
		}
	}
	if got := slices.Sorted(maps.Keys(seen)); !slices.Equal(got, want) {
		t.Fatalf("survivors %q, want %q", got, want)
	}
}

func TestReplaceIsAllOrNothing(t *testing.T) {
	for n, done := 0, false; !done; n++ {
		dir := NewMemory()
		must.Pass(t, write(t, dir, "f", "old", 0).Sync())
		write(t, dir, "f"+TempSuffix, "left by an earlier crash", 0)
		dir.FailAfter(n, syscall.ENOSPC)
		err := Replace(dir, "f", func(w io.Writer) error {
			_, err := io.WriteString(w, "new")
			return err
		})
		want := "old"
		if done = err == nil; done {
			want = "new"
		} else if !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
		for seed := range uint64(20) {
			if got := read(t, dir.Crash(rand.New(rand.NewPCG(seed, 0))), "f"); got != want {
				t.Fatalf("after %d writes: %q, want %q", n, got, want)
			}
		}
	}
}

func TestReplaceSyncsAsItGoes(t *testing.T) {
	const chunk = 1 << 20
	dir, unsynced := NewMemory(), 0
	dir.SetHook(func(op Op, _ string) error {
		switch op {
		case Sync:
			unsynced = 0
		case Write:
			if unsynced += chunk; unsynced > syncEvery {
				return errors.New("too much is unsynced")
			}
		}
		return nil
	})
	must.Pass(t, Replace(dir, "f", func(w io.Writer) (err error) {
		for i := 0; i < 9 && err == nil; i++ {
			_, err = w.Write(bytes.Repeat([]byte{1}, chunk))
		}
		return err
	}))
}

func TestWriteFileIsWholeAndStaysInItsFolder(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "new", "home")
	path := filepath.Join(folder, "key")
	must.Pass(t, MakeFolder(folder, 0o700), wholefile.Write(path, 0o600, Bytes([]byte("old"))))
	files := func() int { entries, _ := os.ReadDir(folder); return len(entries) }
	err := wholefile.Write(path, 0o600, func(w io.Writer) error {
		if files() != 2 {
			t.Error("the unfinished file is in another folder")
		}
		return errors.Join(Bytes([]byte("new"))(w), syscall.ENOSPC)
	})
	if text, _ := os.ReadFile(path); !errors.Is(err, syscall.ENOSPC) || string(text) != "old" || files() != 1 {
		t.Errorf("a failed write gave %v, and left %q among %d files", err, text, files())
	}
	if MakeFolder(path, 0o700) == nil {
		t.Error("a file passed for a folder")
	}
}

func TestLargeWritesReadBackAtAnyAlignmentAndAfterARename(t *testing.T) {
	dir := must.Get(OS(t.TempDir()))
	file := write(t, dir, "old", "", 0)
	defer file.Close()
	must.Pass(t, dir.Rename("old", "new"))
	defer write(t, dir, "old", "", 0).Close()
	random := rand.NewChaCha8([32]byte{})
	var want []byte
	for _, w := range []struct{ past, length int }{
		{0, 256 << 10}, {0, 5<<20 + 1}, {0, 7}, {157, 300_000}, {-200_000, 400_000}, {8192, 1 << 20}, {0, 256 << 10},
	} {
		at := len(want) + w.past
		want = append(want, make([]byte, at+w.length-len(want))...)
		must.Get(random.Read(want[at:]))
		if n := must.Get(file.WriteAt(want[at:], int64(at))); n != w.length || read(t, dir, "new") != string(want) {
			t.Fatalf("after %d of %d bytes were written at %d, the file differs", n, w.length, at)
		}
	}
	if read(t, dir, "old") != "" {
		t.Error("bytes went to the file that took the old name")
	}
}
