package home

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/disk"
)

const (
	runPrefix = "ran-"
	// NoteRunEvery is how often a member that runs without --alone must say so.
	NoteRunEvery = time.Minute
	// runNoteLife leaves the time to restart a member, and keeps the note in a restored volume from counting.
	runNoteLife = 10 * time.Minute
)

// Notes are the folders in which a machine keeps what must be in no backup of a member's home.
// The one that is least likely to be an old copy comes first.
type Notes []disk.Dir

// OpenNotes returns the folders that it can have, and what is wrong with the rest.
func OpenNotes() (notes Notes, missing error) {
	for _, open := range []func() (disk.Dir, error){disk.SharedMemory, openUsersCache} {
		dir, err := open()
		if missing = errors.Join(missing, err); err == nil {
			notes = append(notes, dir)
		}
	}
	return notes, missing
}

// openUsersCache gives a folder that outlasts a reboot.
func openUsersCache() (disk.Dir, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return nil, err
	}
	return disk.OS(filepath.Join(cache, "kestrel"))
}

func (a *Anchor) runNote() string {
	name, _ := a.Config.Seat()
	return fmt.Sprintf("%s%s-%s", runPrefix, a.Genesis.ChainID(), name)
}

// NoteRun says that a member runs on this machine without --alone. It also drops any notes of that kind which have lapsed.
func (n Notes) NoteRun(member *Anchor, now time.Time) (err error) {
	for _, dir := range n {
		err = errors.Join(err, disk.Replace(dir, member.runNote(), disk.Bytes([]byte(now.UTC().Format(time.RFC3339)))))
		names, _ := dir.List() // they are only litter
		for _, name := range names {
			if strings.HasPrefix(name, runPrefix) && !strings.HasSuffix(name, disk.TempSuffix) && !isFresh(dir, name, now) {
				_ = dir.Remove(name)
			}
		}
	}
	return err
}

func isFresh(dir disk.Dir, name string, now time.Time) bool {
	text, _ := disk.ReadAll(dir, name) // one that can't be read has no date
	noted, err := time.Parse(time.RFC3339, string(text))
	return err == nil && now.Sub(noted).Abs() < runNoteLife
}

// SpendRun reports that the member has just run here without --alone, and says so only once. That tells a flag which an
// operator has added for this start from one that was left in a unit, and would meet any log that is ever restored.
func (n Notes) SpendRun(member *Anchor, now time.Time) (ran bool) {
	spent := true
	for _, dir := range n {
		fresh := isFresh(dir, member.runNote(), now)
		ran, spent = ran || fresh, (dir.Remove(member.runNote()) == nil || !fresh) && spent
	}
	return ran && spent
}

// Forget drops all that the machine has noted of a chain's members.
func (n Notes) Forget(chainID chain.Hash) (failures error) {
	for _, dir := range n {
		names, err := dir.List()
		for _, name := range names {
			if strings.HasPrefix(name, runPrefix+chainID.String()) || strings.HasPrefix(name, service.MemoryName(chainID, "")) {
				err = errors.Join(err, dir.Remove(name))
			}
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
