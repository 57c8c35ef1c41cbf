package disk

import (
	"io"
	"os"

	"harbor.example/kestrel/internal/base/wholefile"
)

// CopyFile copies a file that holds no secret, whole or not at all.
func CopyFile(from, to string) error {
	file, err := os.Open(from)
	if err != nil {
		return err
	}
	defer file.Close()
	return wholefile.Write(to, 0o644, func(w io.Writer) error {
		_, err := io.Copy(w, file)
		return err
	})
}
