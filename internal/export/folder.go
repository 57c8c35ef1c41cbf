package export

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/wholefile"
)

const (
	// StateFile has a folder's Place.
	StateFile    = "export.json"
	stateVersion = 1
	lockFile     = ".lock"
	draftPrefix  = ".draft-"
	dayPrefix    = "day="
	// fileRows keeps a file to about 400 MB.
	fileRows = 1 << 22
	dayMS    = 24 * 3600 * 1000
)

var errNoDraft = errors.New("the file that was being written has been moved away; run the export again to write it afresh, and leave hidden files in the folder")

// A Folder is a sink of Parquet files, in a folder for each day of UTC. A file is written as a draft, which no reader's pattern
// matches. Saving the state file then commits it, and whoever finds the draft of the state's last file gives it its name.
type Folder struct {
	dir  string
	lock *flock.Flock
	// saved is what the state file has.
	saved, now folderState
	// draft is nil while all is saved. It is to become now.LastFile, and holds one day's postings.
	draft *parquetFile
	day   chain.Time
}

type folderState struct {
	Version int `json:"version"`
	Place
	LastFile string `json:"last_file,omitempty"`
	// Naming is set until LastFile is known to have its name, since a draft can be moved away too.
	Naming bool `json:"naming,omitempty"`
}

// nameOf sorts as the postings do.
func nameOf(first api.Cursor, at time.Time) string {
	return fmt.Sprintf("%s%s/%012d-%010d.parquet", dayPrefix, at.Format(time.DateOnly), first.Seq, first.Index)
}

// OpenFolder finishes or undoes what an earlier run was doing there. It makes the folder if need be.
func OpenFolder(dir string, chainID chain.Hash, start Start) (*Folder, error) {
	f := &Folder{dir: dir, lock: flock.New(filepath.Join(dir, lockFile))}
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return nil, err
	} else if locked, err := f.lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, errors.New("another export is writing to it")
	}
	if err := f.load(chainID, start); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *Folder) load(chainID chain.Hash, start Start) error {
	newest, err := f.newestFile()
	if err != nil {
		return err
	}
	text, err := os.ReadFile(f.path(StateFile))
	switch {
	case errors.Is(err, fs.ErrNotExist) && newest != "":
		return fmt.Errorf("it has %s but no %s, so postings could come twice; restore that file, or export to an empty folder", newest, StateFile)
	case errors.Is(err, fs.ErrNotExist):
		f.now.Version = stateVersion
		if f.now.Place, err = start.place(chainID); err != nil {
			return err
		}
		return f.Save()
	case err != nil:
		return err
	}
	if err := json.Unmarshal(text, &f.saved); err != nil {
		return fmt.Errorf("%s: %w", StateFile, err)
	} else if f.saved.Version != stateVersion {
		return fmt.Errorf("%s has version %d, and this program reads version %d", StateFile, f.saved.Version, stateVersion)
	} else if err := f.saved.checkChain(chainID); err != nil {
		return err
	} else if newest > f.saved.LastFile {
		return fmt.Errorf("%s is newer than %s, so postings could come twice; delete the files after %q, and they are written again", newest, StateFile, f.saved.LastFile)
	}
	f.now = f.saved
	f.now.Naming = false
	switch err := f.publish(); {
	case errors.Is(err, errNoDraft) && f.saved.Naming && newest != f.saved.LastFile:
		return fmt.Errorf("the last run ended while it renamed %s to %s, and both are gone; put back the one that was moved, "+
			"or if you have read that file, delete the line \"naming\" in %s", filepath.Base(f.draftPath()), f.now.LastFile, StateFile)
	case err != nil && !errors.Is(err, errNoDraft):
		return err
	}
	return cmp.Or(f.dropDrafts(), f.Save())
}

func (f *Folder) path(name string) string { return filepath.Join(f.dir, filepath.FromSlash(name)) }

// draftPath is another for each file, so a later draft is never taken for a committed one.
func (f *Folder) draftPath() string {
	return f.path(draftPrefix + strings.TrimSuffix(path.Base(f.now.LastFile), ".parquet"))
}

// newestFile returns the last name that an export has made, or "".
func (f *Folder) newestFile() (string, error) {
	days, err := fs.Glob(os.DirFS(f.dir), dayPrefix+"*")
	for i := len(days) - 1; i >= 0 && err == nil; i-- {
		var files []string
		if files, err = fs.Glob(os.DirFS(f.dir), days[i]+"/"+strings.Repeat("[0-9]", 12)+"-*.parquet"); len(files) > 0 {
			return files[len(files)-1], nil
		}
	}
	return "", err
}

func (f *Folder) dropDrafts() error {
	entries, err := os.ReadDir(f.dir)
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, draftPrefix) || strings.HasPrefix(name, "."+StateFile) {
			err = errors.Join(err, os.Remove(f.path(name)))
		}
	}
	return err
}

// Place is as a Sink's.
func (f *Folder) Place() Place { return f.now.Place }

// Take ends a file at midnight, and once it is large.
func (f *Folder) Take(_ context.Context, page client.FeedPage) (err error) {
	for rest := page.Postings; len(rest) > 0; {
		day, count := rest[0].Time/dayMS, 0
		for count < len(rest) && rest[count].Time/dayMS == day {
			count++
		}
		if f.draft != nil && (day != f.day || f.draft.rows >= fileRows) {
			f.now.Time = timeOf(rest[0].Time)
			if err := f.Save(); err != nil {
				return err
			}
		}
		if f.draft == nil {
			f.now.LastFile, f.day = nameOf(rest[0].Cursor, timeOf(rest[0].Time)), day
			if f.draft, err = createParquet(f.draftPath()); err != nil {
				return err
			}
		}
		if err := f.draft.add(rest[:count]); err != nil {
			return err
		}
		f.now.Place, rest = f.now.after(count, rest[count-1].Cursor, rest[count-1].Time), rest[count:]
	}
	f.now.Place = f.now.after(0, page.Next, page.Time)
	return nil
}

// Save commits the draft, if there is one, and the place.
func (f *Folder) Save() error {
	if f.now == f.saved {
		return nil
	}
	draft := f.draft
	f.draft = nil
	if draft != nil {
		if err := errors.Join(draft.finish(), wholefile.SyncFolder(f.dir)); err != nil {
			return err
		}
		// A reader that goes by the state's time must find the file, so the time moves only once that has its name.
		before, committed := f.saved, f.now
		committed.Time, committed.Naming = before.Time, true
		if err := f.writeState(committed); err != nil {
			return err
		} else if err := f.publish(); errors.Is(err, errNoDraft) {
			return errors.Join(err, f.writeState(before))
		} else if err != nil {
			return err
		}
	}
	return f.writeState(f.now)
}

func (f *Folder) writeState(state folderState) error {
	text, err := json.MarshalIndent(state, "", "  ")
	if err != nil {
		return err
	}
	f.saved = state
	return wholefile.WriteBytes(f.path(StateFile), 0o644, append(text, '\n'))
}

func (f *Folder) publish() error {
	day := f.path(path.Dir(f.now.LastFile))
	if _, err := os.Stat(f.draftPath()); f.now.LastFile == "" || errors.Is(err, fs.ErrNotExist) {
		return errNoDraft
	} else if err := os.MkdirAll(day, 0o777); err != nil {
		return err
	} else if err := wholefile.SyncFolder(f.dir); err != nil {
		return err
	} else if err := os.Rename(f.draftPath(), f.path(f.now.LastFile)); errors.Is(err, fs.ErrNotExist) {
		return errNoDraft
	} else if err != nil {
		return err
	}
	return errors.Join(wholefile.SyncFolder(day), wholefile.SyncFolder(f.dir))
}

// Close drops what is not saved.
func (f *Folder) Close() error {
	if f.draft != nil {
		f.draft.file.Close()
		_ = os.Remove(f.draft.file.Name()) // the next run would
	}
	return f.lock.Close()
}
