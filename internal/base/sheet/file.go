package sheet

import (
	"errors"
	"fmt"
	"io"
	"os"
)

const shownProblems = 20

// ReadFile opens the table in a file of at most maxBytes.
func ReadFile(path string, maxBytes int64, columns ...Column) (*Table, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxBytes+1))
	if err != nil {
		return nil, err
	} else if int64(len(text)) > maxBytes {
		return nil, fmt.Errorf("%s is over %d MiB", path, maxBytes>>20)
	}
	table, err := Open(text, columns...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return table, nil
}

// Problems gathers what is wrong with a file's rows, so that they can all be mended at once.
type Problems struct {
	first []error
	count int
}

// Add notes an error, and reports whether there was one.
func (p *Problems) Add(err error) bool {
	if err == nil {
		return false
	}
	p.count++
	if p.count <= shownProblems {
		p.first = append(p.first, err)
	}
	return true
}

// AddDoubts is for a caller that has nobody to ask.
func (p *Problems) AddDoubts(t *Table) {
	for _, doubt := range t.Doubts() {
		p.Add(errors.New(doubt.String()))
	}
}

// Err returns the first few problems as one error, or nil.
func (p *Problems) Err(path string) error {
	if p.count == 0 {
		return nil
	}
	return fmt.Errorf("%s has bad rows (%d in all):\n%w", path, p.count, errors.Join(p.first...))
}
