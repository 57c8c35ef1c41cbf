package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"

	"harbor.example/kestrel/internal/base/wholefile"
)

// A Kept folder is for files that can't be replaced. Another program may delete one that is open, and its writes and
// syncs would go on succeeding with nothing on the disk to show for them. So such a file is written again from its handle.
type Kept struct {
	osDir
	rewritten func(path string)
	// mu comes before any file's.
	mu   sync.Mutex
	open map[string]*keptFile
}

// Keep is OS for such a folder. It reports each file that it has written again.
func Keep(path string, rewritten func(path string)) (*Kept, error) {
	if _, err := OS(path); err != nil {
		return nil, err
	}
	return &Kept{osDir: osDir(path), rewritten: rewritten, open: map[string]*keptFile{}}, nil
}

// A keptFile is shared by all who have its name open.
type keptFile struct {
	dir *Kept
	// users belongs to the folder's lock.
	users int

	mu sync.RWMutex
	// name is "" once the file has been removed on purpose, or closed.
	name string
	file File
	// size is what this process's own writes have left.
	size int64
}

// Open implements Dir.
func (d *Kept) Open(name string) (File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.open[name] == nil {
		file, err := d.osDir.Open(name)
		if err != nil {
			return nil, err
		}
		d.open[name] = &keptFile{dir: d, name: name, file: file}
	}
	f := d.open[name]
	f.users++
	return keptHandle{f, sync.OnceValue(f.release)}, nil
}

type keptHandle struct {
	*keptFile
	close func() error
}

func (h keptHandle) Close() error { return h.close() }

// Rename implements Dir.
func (d *Kept) Rename(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.disown(to)
	if f := d.open[from]; f != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		if err := d.osDir.Rename(from, to); err != nil {
			return err
		}
		delete(d.open, from)
		f.name, d.open[to] = to, f
		return nil
	}
	return d.osDir.Rename(from, to)
}

// Remove implements Dir.
func (d *Kept) Remove(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.disown(name)
	return d.osDir.Remove(name)
}

func (d *Kept) disown(name string) {
	if f := d.open[name]; f != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.name = ""
		delete(d.open, name)
	}
}

// Mend does for every open file what a Sync does for one, since some are seldom written.
func (d *Kept) Mend() (err error) {
	d.mu.Lock()
	files := slices.Collect(maps.Values(d.open))
	d.mu.Unlock()
	for _, f := range files {
		err = errors.Join(err, f.mend())
	}
	return err
}

func (f *keptFile) release() error {
	f.dir.mu.Lock()
	defer f.dir.mu.Unlock()
	if f.users--; f.users > 0 {
		return nil
	}
	f.dir.disown(f.name)
	return f.file.Close()
}

func (f *keptFile) ReadAt(data []byte, offset int64) (int, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.file.ReadAt(data, offset)
}

func (f *keptFile) Expect(offset, size int64) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	f.file.Expect(offset, size)
}

func (f *keptFile) Size() (int64, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.file.Size()
}

// WriteAt refuses a file that a rotation of logs has emptied in place. The write would hide that behind a hole.
func (f *keptFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	size, err := f.file.Size()
	if err != nil {
		return 0, err
	} else if size < f.size {
		return 0, fmt.Errorf("another program has cut %s from %d bytes to %d", f.dir.path(f.name), f.size, size)
	}
	written, err := f.file.WriteAt(data, offset)
	if f.size = size; written > 0 {
		f.size = max(size, offset+int64(written))
	}
	return written, err
}

func (f *keptFile) Truncate(size int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.size = 0
	return f.file.Truncate(size)
}

func (f *keptFile) Sync() error {
	f.mu.RLock()
	err := f.file.Sync()
	if f.mu.RUnlock(); err != nil {
		return err
	}
	return f.mend()
}

func (f *keptFile) mend() error {
	f.mu.RLock()
	lost, err := f.isLost()
	if f.mu.RUnlock(); !lost {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if lost, err := f.isLost(); !lost {
		return err
	}
	if err := f.rewrite(); err != nil {
		return fmt.Errorf("%s was deleted while it was open, and can't be written again: %w", f.dir.path(f.name), err)
	}
	f.dir.rewritten(f.dir.path(f.name))
	return nil
}

func (f *keptFile) isLost() (bool, error) {
	if f.name == "" {
		return false, nil
	}
	named, err := os.Stat(f.dir.path(f.name))
	if err != nil {
		return errors.Is(err, fs.ErrNotExist), err
	}
	held, err := f.file.(osFile).Stat()
	return err == nil && !os.SameFile(named, held), err
}

func (f *keptFile) rewrite() error {
	size, err := f.file.Size()
	if err := errors.Join(err, MakeFolder(string(f.dir.osDir), 0o700)); err != nil {
		return err
	}
	if err := wholefile.Write(f.dir.path(f.name), 0o600, func(w io.Writer) error {
		_, err := io.Copy(w, io.NewSectionReader(f.file, 0, size))
		return err
	}); err != nil {
		return err
	}
	again, err := f.dir.osDir.Open(f.name)
	if err != nil {
		return err
	}
	deleted := f.file
	f.file = again
	return deleted.Close()
}
