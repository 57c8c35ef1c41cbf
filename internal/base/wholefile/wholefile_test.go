package wholefile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

func TestAFailedWriteLeavesOnlyTheOldFile(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "file")
	must.Pass(t, WriteBytes(path, 0o600, []byte("first")), WriteBytes(path, 0o644, []byte("old")))
	err := Write(path, 0o600, func(w io.Writer) error {
		must.Get(io.WriteString(w, "half of the new"))
		return io.ErrShortWrite
	})
	text, mode, files := must.Get(os.ReadFile(path)), must.Get(os.Stat(path)).Mode(), must.Get(os.ReadDir(dir))
	if !errors.Is(err, io.ErrShortWrite) || string(text) != "old" || mode != 0o644 || len(files) != 1 {
		t.Errorf("after the error %v, the file holds %q with mode %s, among %v", err, text, mode, files)
	}
}
