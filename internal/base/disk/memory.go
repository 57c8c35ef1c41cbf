package disk

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
)

// sectorBytes is the start of a file within which an overwrite can't tear.
const sectorBytes = 512

// Memory is a Dir that knows which writes were synced, for tests and the simulator.
type Memory struct {
	mu    sync.Mutex
	files map[string]*contents
	hook  func(op Op, name string) error
}

// An Op is a call that changes a disk.
type Op string

// The calls that a hook sees.
const (
	Create   Op = "create"
	Write    Op = "write"
	Truncate Op = "truncate"
	Sync     Op = "sync"
	Rename   Op = "rename"
	Remove   Op = "remove"
)

// NewMemory returns an empty folder.
func NewMemory() *Memory { return &Memory{files: map[string]*contents{}} }

// SetHook has hook called before each change. If it returns an error, the change
// is not made and fails with it. The hook may panic, and may call Crash or Clone.
func (m *Memory) SetHook(hook func(op Op, name string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hook = hook
}

// FailAfter lets n more changes through, and fails all later ones with err.
func (m *Memory) FailAfter(n int, err error) {
	m.SetHook(func(Op, string) error {
		m.mu.Lock()
		defer m.mu.Unlock()
		if n == 0 {
			return err
		}
		n--
		return nil
	})
}

// Clone returns what the next process finds if this one dies: every write, with
// the unsynced ones still unsynced. It has no hook.
func (m *Memory) Clone() *Memory {
	return m.derive(func(_ string, c *contents) *contents {
		return &contents{slices.Clone(c.current), slices.Clone(c.durable), slices.Clone(c.unsynced)}
	})
}

// Crash returns what survives a power loss: each unsynced write is lost, kept or
// torn, whatever became of the ones before it. It has no hook, and m is unchanged.
func (m *Memory) Crash(rng *rand.Rand) *Memory {
	return m.CrashBy(func(string) *rand.Rand { return rng })
}

// CrashBy is Crash with dice for each file.
func (m *Memory) CrashBy(dice func(name string) *rand.Rand) *Memory {
	return m.derive(func(name string, c *contents) *contents {
		data, rng := slices.Clone(c.durable), dice(name)
		for _, e := range c.unsynced {
			atomic := e.truncate || e.end() <= min(sectorBytes, len(data))
			switch fate := rng.IntN(4); {
			case fate == 0: // lost
			case fate == 1 || atomic:
				data = e.apply(data)
			case fate == 2:
				data = edit{offset: e.offset, data: e.data[:rng.IntN(len(e.data)+1)]}.apply(data)
			default:
				cut := rng.IntN(len(e.data) + 1)
				data = edit{offset: e.offset + cut, data: e.data[cut:]}.apply(data)
			}
		}
		return &contents{current: data, durable: slices.Clone(data)}
	})
}

func (m *Memory) derive(survivor func(name string, c *contents) *contents) *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	derived := NewMemory()
	for _, name := range slices.Sorted(maps.Keys(m.files)) {
		derived.files[name] = survivor(name, m.files[name])
	}
	return derived
}

// change asks the hook, and then runs do under the lock.
func (m *Memory) change(op Op, name string, do func() error) error {
	m.mu.Lock()
	hook := m.hook
	m.mu.Unlock()
	var err error
	if hook != nil {
		err = hook(op, name)
	}
	if err == nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		err = do()
	}
	if err != nil {
		return &fs.PathError{Op: string(op), Path: name, Err: err}
	}
	return nil
}

// Open implements Dir.
func (m *Memory) Open(name string) (File, error) {
	m.mu.Lock()
	file := &memoryFile{dir: m, name: name, contents: m.files[name]}
	m.mu.Unlock()
	if file.contents == nil {
		err := m.change(Create, name, func() error {
			if m.files[name] == nil {
				m.files[name] = &contents{}
			}
			file.contents = m.files[name]
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return file, nil
}

// List implements Dir.
func (m *Memory) List() ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.files)), nil
}

// Rename implements Dir.
func (m *Memory) Rename(from, to string) error {
	return m.change(Rename, from, func() error {
		file, err := m.unlink(from)
		if err == nil {
			m.files[to] = file
		}
		return err
	})
}

// Remove implements Dir.
func (m *Memory) Remove(name string) error {
	return m.change(Remove, name, func() error {
		_, err := m.unlink(name)
		return err
	})
}

func (m *Memory) unlink(name string) (*contents, error) {
	file, ok := m.files[name]
	if !ok {
		return nil, fs.ErrNotExist
	}
	delete(m.files, name)
	return file, nil
}

// contents are a file's bytes as they are read, and as they last were synced.
type contents struct {
	current, durable []byte
	unsynced         []edit
}

// An edit writes data at offset, or makes offset the file's size.
type edit struct {
	offset   int
	data     []byte
	truncate bool
}

func (e edit) end() int { return e.offset + len(e.data) }

func (e edit) apply(file []byte) []byte {
	if e.end() > len(file) {
		file = append(file, make([]byte, e.end()-len(file))...)
	}
	if e.truncate {
		return file[:e.offset]
	}
	copy(file[e.offset:], e.data)
	return file
}

type memoryFile struct {
	dir  *Memory
	name string
	*contents
	closed bool
}

func (f *memoryFile) ReadAt(buf []byte, offset int64) (int, error) {
	f.dir.mu.Lock()
	defer f.dir.mu.Unlock()
	switch {
	case f.closed:
		return 0, fs.ErrClosed
	case offset < 0:
		return 0, fs.ErrInvalid
	}
	n := copy(buf, f.current[min(offset, int64(len(f.current))):])
	if n < len(buf) {
		return n, io.EOF
	}
	return n, nil
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.edit(Write, edit{offset: int(offset), data: slices.Clone(data)}); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *memoryFile) Truncate(size int64) error {
	return f.edit(Truncate, edit{offset: int(size), truncate: true})
}

func (f *memoryFile) edit(op Op, e edit) error {
	return f.change(op, func() { f.current, f.unsynced = e.apply(f.current), append(f.unsynced, e) })
}

func (f *memoryFile) Sync() error {
	return f.change(Sync, func() {
		for _, e := range f.unsynced {
			f.durable = e.apply(f.durable)
		}
		f.unsynced = nil
	})
}

func (f *memoryFile) change(op Op, do func()) error {
	return f.dir.change(op, f.name, func() error {
		if f.closed {
			return fs.ErrClosed
		}
		do()
		return nil
	})
}

func (f *memoryFile) Expect(_, _ int64) {}

func (f *memoryFile) Size() (int64, error) {
	f.dir.mu.Lock()
	defer f.dir.mu.Unlock()
	return int64(len(f.current)), nil
}

func (f *memoryFile) Close() error {
	f.dir.mu.Lock()
	defer f.dir.mu.Unlock()
	f.closed = true
	return nil
}
