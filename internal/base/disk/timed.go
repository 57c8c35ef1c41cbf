package disk

import "time"

// Timed returns a folder that tells how long each sync of a file has taken.
func Timed(dir Dir, synced func(took time.Duration)) Dir { return timedDir{dir, synced} }

type timedDir struct {
	Dir
	synced func(time.Duration)
}

func (d timedDir) Open(name string) (File, error) {
	file, err := d.Dir.Open(name)
	if err != nil {
		return nil, err
	}
	return timedFile{file, d.synced}, nil
}

type timedFile struct {
	File
	synced func(time.Duration)
}

func (f timedFile) Sync() error {
	began := time.Now()
	err := f.File.Sync()
	f.synced(time.Since(began))
	return err
}
