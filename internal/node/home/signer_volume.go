package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/internal/replica/signer"
)

// declarationFile lies beside the record and holds its own birthmark. So the operator's word on a volume
// goes missing with that volume, and does not pass to a copy of its files.
var declarationFile = filepath.Join(SignerDir, "never-restored")

// ErrDeclaredElsewhere means that a home has been copied since its volume was declared.
var ErrDeclaredElsewhere = errors.New("the declaration that this volume is never restored is a copy, and does not count")

// OpenRecord returns the places of the signer's record and of its witness.
func (s *Signer) OpenRecord() (dir, memory disk.Dir, err error) {
	if dir, err = disk.OS(s.Path(SignerDir)); err == nil {
		memory, err = OpenMemory()
	}
	return dir, memory, err
}

// OpenMemory returns the place for a signing record's witness.
func OpenMemory() (disk.Dir, error) {
	memory, err := disk.SharedMemory()
	if err != nil {
		return nil, fmt.Errorf("find a place for the witness: %w", err)
	}
	return memory, nil
}

// Declare notes the operator's word that the record's volume is never restored. The signer may be running.
func (s *Signer) Declare() error {
	dir, memory, err := s.OpenRecord()
	if err != nil {
		return err
	}
	if old, err := signer.MayBeOld(dir, memory, s.Genesis.ChainID(), s.Public); err != nil {
		return err
	} else if old {
		return errors.New("nothing shows that the record is no old copy already; start the signer and its node, and then run this as the signer's user")
	}
	path := s.Path(declarationFile)
	if err := wholefile.WriteBytes(path, 0o600, nil); err != nil {
		return err
	}
	mark, err := disk.Birthmark(path)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(path, []byte(mark), 0o600), disk.SyncPath(path))
}

// Undeclare takes that word back.
func (s *Signer) Undeclare() error {
	return errors.Join(os.RemoveAll(s.Path(declarationFile)), wholefile.SyncFolder(s.Path(SignerDir)))
}

// Declared reports whether the record's volume is never restored. With an error it is false.
func (s *Signer) Declared() (bool, error) {
	path := s.Path(declarationFile)
	written, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	mark, err := disk.Birthmark(path)
	if err == nil && mark != string(written) {
		err = ErrDeclaredElsewhere
	}
	return err == nil, err
}
