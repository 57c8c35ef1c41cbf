// Package tomlfile owns the reading of files that people write: their encodings,
// their values, and errors that name the line and the key.
package tomlfile

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/pelletier/go-toml/v2"
)

// Version is that of every TOML file in a home.
const Version = 1

// maxDocument is eight times the size of a genesis file with the largest set.
const maxDocument = 4 << 20

// A Document is the content of a TOML file, which can list its own bad values.
type Document interface{ Check(*Checker) }

type laterVersion int

func (v laterVersion) Check(c *Checker) { c.Version(int(v)) }

// Marshal checks a document, and returns the text to save at path.
func Marshal(path string, doc Document) ([]byte, error) {
	text, err := toml.Marshal(doc)
	if err != nil {
		return nil, fmt.Errorf("write %s: %w", path, err)
	}
	return text, checkDocument(path, text, doc)
}

// Read loads and checks the document at path.
func Read(path string, doc Document) error {
	text, err := ReadFile(path)
	if err != nil {
		return err
	}
	return Parse(path, text, doc)
}

// Parse is Read for text that has been loaded.
func Parse(path string, text []byte, doc Document) error {
	if err := Decode(path, text, doc); err != nil {
		// A later version's new keys are best explained by its version.
		var head struct{ Version int }
		if toml.Unmarshal(Plain(text), &head) == nil && head.Version > Version {
			return checkDocument(path, Plain(text), laterVersion(head.Version))
		}
		return err
	}
	return checkDocument(path, Plain(text), doc)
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

func checkDocument(path string, text []byte, doc Document) error {
	var c Checker
	if doc.Check(&c); len(c.problems) == 0 {
		return nil
	}
	lines := keyLines(text)
	var all []error
	for _, p := range c.problems {
		all = append(all, locate(path, lines[p.key], p.key, p.message))
	}
	return errors.Join(all...)
}
