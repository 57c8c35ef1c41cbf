package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/internal/node/home"
)

const (
	// misledFile, in data/, names the folders into which a false history is on its way.
	misledFile  = "misled"
	asidePrefix = "retired-"
	// dataOnly ends that name if the archive stays.
	dataOnly = "-data"
)

// markIfMisled has the next start set the node's history aside.
func (n *node) markIfMisled(cause error) error {
	if !errors.Is(cause, errMisled) {
		return cause
	}
	name := asidePrefix + time.Now().UTC().Format("20060102-150405")
	if errors.Is(cause, errMisledLately) {
		name += dataOnly
	}
	if err := wholefile.WriteBytes(n.dataPath(misledFile), 0o600, []byte(name)); err != nil {
		return err
	}
	return cause
}

// setAside deletes nothing, since the start of a false history may be the last copy of the true one. After a crash it goes on.
func (n *node) setAside() error {
	name, err := os.ReadFile(n.dataPath(misledFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if n.home.Config.Archive.Keep && !strings.HasSuffix(string(name), dataOnly) {
		lock, err := n.home.LockArchive()
		if err != nil {
			return err
		}
		if err := errors.Join(moveInto(n.home.Path(home.ArchiveDir), string(name)), lock.Close()); err != nil {
			return err
		}
	}
	if err := moveInto(n.home.Path(home.DataDir), string(name)); err != nil {
		return err
	}
	n.log.Warn("set a false history aside; its start may be true, so delete it, and its like in the archive's folder, only once other archives have those blocks", "folder", n.dataPath(string(name)))
	return errors.Join(os.Remove(n.dataPath(misledFile)), wholefile.SyncFolder(n.home.Path(home.DataDir)))
}

// moveInto stays within dir, which may be a disk of its own.
func moveInto(dir, name string) error {
	aside := filepath.Join(dir, name)
	if err := os.MkdirAll(aside, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if old := entry.Name(); old != home.LockFile && old != misledFile && old != "lost+found" && !strings.HasPrefix(old, asidePrefix) {
			err = errors.Join(err, os.Rename(filepath.Join(dir, old), filepath.Join(aside, old)))
		}
	}
	return errors.Join(err, wholefile.SyncFolder(aside), wholefile.SyncFolder(dir))
}
