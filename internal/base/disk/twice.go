package disk

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
)

// CopySuffix ends the name of a file's second copy.
const CopySuffix = ".copy"

// ReplaceTwice is Replace for a small file that no peer can give back. The copy may be left unwritten on a full disk.
func ReplaceTwice(dir Dir, name string, data []byte) error {
	if err := Replace(dir, name, Bytes(data)); err != nil {
		return err
	}
	return UnlessFull(Replace(dir, name+CopySuffix, Bytes(data)))
}

// ReadEither returns a file that check passes, or else its copy, and mends the other. With neither it
// returns no data, and the damage if there is a file at all. err is any other failure.
func ReadEither(dir Dir, name string, check func([]byte) error) (data []byte, damage, err error) {
	names, err := dir.List()
	if err != nil {
		return nil, nil, err
	}
	both := []string{name, name + CopySuffix}
	held := make([][]byte, len(both))
	for i, file := range both {
		if !slices.Contains(names, file) {
			continue
		}
		if held[i], err = ReadAll(dir, file); err != nil && !IsUnreadable(err) {
			return nil, nil, err
		}
		if err = cmp.Or(err, check(held[i])); err != nil {
			held[i], damage = nil, cmp.Or(damage, fmt.Errorf("read %s: %w", file, err))
		} else if data == nil {
			data = held[i]
		}
	}
	for i, file := range both {
		if data != nil && !bytes.Equal(held[i], data) {
			if err := UnlessFull(Replace(dir, file, Bytes(data))); err != nil {
				return nil, nil, err
			}
		}
	}
	return data, damage, nil
}
