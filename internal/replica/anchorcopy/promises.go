package anchorcopy

import (
	"encoding/binary"
	"errors"
	"io"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

const promisesName = "notice"

// Promises are what a node has told the anchor that it will remember. They fit one sector, so overwriting them is
// atomic, and the anchor's signatures show any damage.
type Promises struct {
	// Notice is the highest of the anchor's.
	Notice anchor.Notice
	// Roll is the last roll call that the node answered. Every holding names it, and no earlier group counts that holding.
	Roll chain.Hash
}

// fields lists them in the order of the file, to whose end each release has added.
func (p *Promises) fields() []any {
	return []any{&p.Notice.Block, &p.Notice.Time, &p.Notice.Signature, &p.Roll, &p.Notice.After}
}

type promisesFile struct{ disk.File }

func openPromises(dir disk.Dir) (f promisesFile, found Promises, err error) {
	f.File, err = dir.Open(promisesName)
	if err != nil {
		return f, found, err
	}
	data := make([]byte, binary.Size(found))
	_, err = f.ReadAt(data, 0)
	if disk.IsUnreadable(err) { // it is as good as deleted
		if err = errors.Join(f.Close(), dir.Remove(promisesName)); err != nil {
			return f, found, err
		}
		f.File, err = dir.Open(promisesName)
		if err != nil {
			return f, found, err
		}
		clear(data)
	}
	if err == nil || errors.Is(err, io.EOF) {
		for _, field := range found.fields() {
			data = data[must.Get(binary.Decode(data, binary.BigEndian, field)):]
		}
		err = f.save(found) // the last process may not have synced it, and a full disk must find the room taken
	}
	if err != nil {
		return f, found, errors.Join(err, f.Close())
	}
	return f, found, nil
}

func (f promisesFile) save(p Promises) error {
	var data []byte
	for _, field := range p.fields() {
		data = must.Get(binary.Append(data, binary.BigEndian, field))
	}
	_, err := f.WriteAt(data, 0)
	return errors.Join(err, f.Sync())
}
