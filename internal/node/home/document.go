package home

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/pelletier/go-toml/v2"

	"harbor.example/kestrel/internal/base/disk"
)

// formatVersion is that of every TOML file in a home.
const formatVersion = 1

// maxDocument is eight times the size of a genesis file with the largest set.
const maxDocument = 4 << 20

// A document is the content of a TOML file, which can list its own bad values.
type document interface{ check(*checker) }

type laterVersion int

func (v laterVersion) check(c *checker) { c.version(int(v)) }

func writeDocument(path string, doc document, mode os.FileMode) error {
	text, err := toml.Marshal(doc)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err := checkDocument(path, text, doc); err != nil {
		return err
	}
	return disk.WriteFile(path, mode, disk.Bytes(text))
}

func readDocument(path string, doc document) error {
	text, err := ReadFile(path)
	if err != nil {
		return err
	}
	return parseDocument(path, text, doc)
}

func parseDocument(path string, text []byte, doc document) error {
	if err := DecodeTOML(path, text, doc); err != nil {
		// A later version's new keys are best explained by its version.
		var head struct{ Version int }
		if toml.Unmarshal(plain(text), &head) == nil && head.Version > formatVersion {
			return checkDocument(path, plain(text), laterVersion(head.Version))
		}
		return err
	}
	return checkDocument(path, plain(text), doc)
}

// ReadFile reads a file that people write, unless it is far too large to be one.
func ReadFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, maxDocument+1))
	if err == nil && len(text) > maxDocument {
		err = fmt.Errorf("%s is larger than %d MiB", path, maxDocument>>20)
	}
	return text, err
}

func checkDocument(path string, text []byte, doc document) error {
	var c checker
	if doc.check(&c); len(c.problems) == 0 {
		return nil
	}
	lines := keyLines(text)
	var all []error
	for _, p := range c.problems {
		all = append(all, locate(path, lines[p.key], p.key, p.message))
	}
	return errors.Join(all...)
}
