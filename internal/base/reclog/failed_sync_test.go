package reclog

import (
	"bytes"
	"syscall"
	"testing"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

// A forgetful folder treats a failed sync as Linux does: the bytes stay readable, and no later sync writes them.
type forgetful struct {
	disk.Dir
	disk.File
	saved   *disk.Memory
	name    string
	dirty   []func(disk.File)
	failing bool
}

func (f *forgetful) Open(name string) (_ disk.File, err error) {
	f.name = name
	f.File, err = f.Dir.Open(name)
	return f, err
}

func (f *forgetful) WriteAt(data []byte, offset int64) (int, error) {
	data = bytes.Clone(data)
	f.dirty = append(f.dirty, func(file disk.File) { must.Get(file.WriteAt(data, offset)) })
	return f.File.WriteAt(data, offset)
}

func (f *forgetful) Sync() error {
	dirty := f.dirty
	if f.dirty = nil; f.failing {
		return syscall.EIO
	}
	file := must.Get(f.saved.Open(f.name))
	for _, write := range dirty {
		write(file)
	}
	return file.Sync()
}

func TestRecordsThatAFailedSyncLostAreWrittenAgain(t *testing.T) {
	records := func(dir disk.Dir) (log *Log, all string) {
		log, err := Open(dir, Name{Log: "log"}, 1<<20, func(_ Ref, record []byte) error { all += string(record); return nil })
		must.Pass(t, err)
		return log, all
	}
	dir := &forgetful{Dir: disk.NewMemory(), saved: disk.NewMemory()}
	log, _ := records(dir)
	must.Get(log.Append([]byte("a vote")))
	if dir.failing = true; log.Sync() == nil {
		t.Fatal("the sync did not fail")
	}
	dir.failing = false
	_, restarted := records(dir)
	if _, afterPowerCut := records(dir.saved); restarted != "a vote" || afterPowerCut != restarted {
		t.Errorf("a restart found %q, and the disk holds %q", restarted, afterPowerCut)
	}
}
