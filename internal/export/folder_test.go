package export_test

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/export"
)

func filesIn(dir string) []string {
	return must.Get(filepath.Glob(filepath.Join(dir, "*", "*.parquet")))
}

func copyOf(t *testing.T, dir string) string {
	copied := t.TempDir()
	must.Pass(t, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

// wantFiles wants the story's first postings, once each and in their days' folders. It returns how many there are.
func (s story) wantFiles(t *testing.T, dir string) (count int) {
	t.Helper()
	for _, name := range filesIn(dir) {
		for _, row := range must.Get(parquet.ReadFile[struct {
			Batch int64 `parquet:"batch"`
			Place int32 `parquet:"place"`
		}](name)) {
			if count == len(s) || s[count].Cursor.Seq != uint64(row.Batch) || s[count].Cursor.Index != uint32(row.Place) {
				t.Fatalf("posting %d is %+v", count, row)
			} else if day := "day=" + dayOf(s[count].Time); filepath.Base(filepath.Dir(name)) != day {
				t.Fatalf("%s has a posting of %s", name, day)
			}
			count++
		}
	}
	return count
}

func TestAFolderHasEachPostingOnceWhereverARunIsKilled(t *testing.T) {
	s, dir := newStory(), t.TempDir()
	sink := must.Get(export.OpenFolder(dir, testChain, fromStart))
	defer sink.Close()
	// Each is the folder as a kill would leave it.
	var killed []string
	for from := 0; from < 60; from += 10 {
		must.Pass(t, sink.Take(t.Context(), s.page(from, from+10)))
		drafting := copyOf(t, dir)
		must.Pass(t, sink.Save())
		files := filesIn(dir)
		last := must.Get(filepath.Rel(dir, files[len(files)-1]))
		draft := must.Get(fs.Glob(os.DirFS(drafting), ".draft-*"))[0]

		finished := copyOf(t, drafting)
		must.Pass(t, os.WriteFile(filepath.Join(finished, draft), must.Get(os.ReadFile(filepath.Join(dir, last))), 0o644))
		must.Pass(t, os.WriteFile(filepath.Join(finished, ".export.json123"), []byte("{"), 0o644))
		committed := copyOf(t, dir)
		must.Pass(t, os.Rename(filepath.Join(committed, last), filepath.Join(committed, draft)))
		killed = append(killed, drafting, finished, copyOf(t, dir))

		// The next run is killed too, with a draft of its own.
		again := must.Get(export.OpenFolder(committed, testChain, nil))
		must.Pass(t, again.Take(t.Context(), s.page(from+10, from+11)))
		killed = append(killed, copyOf(t, committed))
		must.Pass(t, again.Close())
	}
	for _, dir := range killed {
		var state export.Place
		must.Pass(t, json.Unmarshal(must.Get(os.ReadFile(filepath.Join(dir, export.StateFile))), &state))
		if seen := s.wantFiles(t, dir); s[seen].Time < chain.TimeOf(state.Time) {
			t.Errorf("it says that it is complete before %s, and lacks posting %d", state.Time, seen)
		}
		s.finish(t, must.Get(export.OpenFolder(dir, testChain, nil)))
		if got, hidden := s.wantFiles(t, dir), must.Get(fs.Glob(os.DirFS(dir), ".[de]*")); got != len(s) || hidden != nil {
			t.Errorf("it ends with %d postings, and with %q", got, hidden)
		}
	}
}

func TestNoCursorPassesADraftThatWasMovedAway(t *testing.T) {
	s, dir := newStory(), t.TempDir()
	sink := must.Get(export.OpenFolder(dir, testChain, fromStart))
	must.Pass(t, sink.Take(t.Context(), s.page(0, 5)))
	must.Pass(t, os.Remove(must.Get(filepath.Glob(filepath.Join(dir, ".draft-*")))[0]))
	if err := sink.Save(); err == nil || !strings.Contains(err.Error(), "moved away") {
		t.Errorf("the save gives %v", err)
	}
	must.Pass(t, sink.Close())
	s.finish(t, must.Get(export.OpenFolder(dir, testChain, nil)))
	if got := s.wantFiles(t, dir); got != len(s) {
		t.Errorf("the files have %d postings of %d", got, len(s))
	}
}

func TestAFolderDoesNotGuessWhetherAMovedFileHadItsName(t *testing.T) {
	s, dir := newStory(), t.TempDir()
	sink := must.Get(export.OpenFolder(dir, testChain, fromStart))
	must.Pass(t, sink.Take(t.Context(), s.page(0, 1)))
	blocker := filepath.Join(dir, "day="+dayOf(s[0].Time)) // ends the save between the commit and the rename
	must.Pass(t, os.WriteFile(blocker, nil, 0o644))
	if sink.Save() == nil {
		t.Fatal("the draft got its name")
	}
	must.Pass(t, errors.Join(sink.Close(), os.Remove(blocker)))
	draft, moved := must.Get(filepath.Glob(filepath.Join(dir, ".draft-*")))[0], filepath.Join(t.TempDir(), "draft")
	must.Pass(t, os.Rename(draft, moved))
	if _, err := export.OpenFolder(dir, testChain, nil); err == nil || !strings.Contains(err.Error(), "put back") {
		t.Fatalf("with the draft gone it gives %v", err)
	}
	must.Pass(t, os.Rename(moved, draft))
	s.finish(t, must.Get(export.OpenFolder(dir, testChain, nil)))
	if got := s.wantFiles(t, dir); got != len(s) {
		t.Errorf("the files have %d postings of %d", got, len(s))
	}
}

func TestAFolderGoesOnAfterItsFilesAreMovedAway(t *testing.T) {
	s, dir := newStory(), t.TempDir()
	s[:40].finish(t, must.Get(export.OpenFolder(dir, testChain, fromStart)))
	for _, name := range filesIn(dir) {
		must.Pass(t, os.RemoveAll(filepath.Dir(name)))
	}
	s.finish(t, must.Get(export.OpenFolder(dir, testChain, nil)))
	if got := s[40:].wantFiles(t, dir); got != 50 {
		t.Errorf("it has %d postings", got)
	}
}

func TestAFolderThatCouldGetPostingsTwiceIsRefused(t *testing.T) {
	s, dir := newStory(), t.TempDir()
	state := filepath.Join(dir, export.StateFile)
	refused := func(chainID chain.Hash, cause string) {
		t.Helper()
		if _, err := export.OpenFolder(dir, chainID, fromStart); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
	sink := must.Get(export.OpenFolder(dir, testChain, fromStart))
	refused(testChain, "another export is writing")
	s[:40].finish(t, sink)
	older := must.Get(os.ReadFile(state))
	s[:41].finish(t, must.Get(export.OpenFolder(dir, testChain, nil)))
	refused(chain.Hash{2}, "an export of chain")
	for text, cause := range map[string]string{string(older): "is newer than", "{": export.StateFile, `{"version": 2}`: "version 2"} {
		must.Pass(t, os.WriteFile(state, []byte(text), 0o644))
		refused(testChain, cause)
	}
	must.Pass(t, os.Remove(state))
	refused(testChain, "but no "+export.StateFile)
}
