package drill

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"harbor.example/audit/record"
)

// backUp copies the process's disk, with the process frozen meanwhile.
func (p *process) backUp() error {
	err := os.RemoveAll(p.home + ".backup")
	p.signal(syscall.SIGSTOP)
	defer p.signal(syscall.SIGCONT)
	time.Sleep(10 * time.Millisecond) // for writes that are under way
	for _, folder := range []string{"data", "signer"} {
		err = errors.Join(err, copyFolder(filepath.Join(p.home+".backup", folder), filepath.Join(p.home, folder)))
	}
	return err
}

// replace wipes folders of the home, or restores them from the backup.
func (p *process) replace(kind string, folders ...string) (err error) {
	for _, folder := range folders {
		err = errors.Join(err, os.RemoveAll(filepath.Join(p.home, folder)))
		if kind == record.Restored {
			err = errors.Join(err, copyFolder(filepath.Join(p.home, folder), filepath.Join(p.home+".backup", folder)))
		}
	}
	return err
}

// copyFolder copies nothing if a node has not made the folder yet.
func copyFolder(to, from string) error {
	if _, err := os.Stat(from); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return os.CopyFS(to, os.DirFS(from))
}

func copySecret(folder, file string) error {
	text, err := os.ReadFile(file)
	return errors.Join(err, os.MkdirAll(folder, 0o700), os.WriteFile(filepath.Join(folder, filepath.Base(file)), text, 0o600))
}

func flipBit(file string, random *rand.Rand) error {
	data, err := os.ReadFile(file)
	if len(data) == 0 {
		return err
	}
	data[random.IntN(len(data))] ^= 1 << random.IntN(8)
	return os.WriteFile(file, data, 0o600)
}
