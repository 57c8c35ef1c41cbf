package migrate

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"regexp"
)

// The Go wallets' files have a heading, and then lines of a checksum and JSON. From version 3 on, the checksum also covers
// the heading and the line's place. Tabs part a long line into several values.

var logHeading = regexp.MustCompile(`^kestrel records v([134]) .*\n`)

const sumWidth = len("00000000 ")

// readLog returns no values if there is no file. It takes no lock, since a running wallet only appends or renames.
func readLog[T any](path string) (values []T, version string, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, "", nil
	} else if err != nil {
		return nil, "", err
	}
	heading := logHeading.FindSubmatch(text)
	if heading == nil {
		return nil, "", damaged(path, 1)
	}
	version = string(heading[1])
	offset, number := len(heading[0]), 1
	for line := range bytes.Lines(text[offset:]) {
		seed := crc32.ChecksumIEEE(heading[0]) + uint32(offset)
		if version == "1" {
			seed = 0
		}
		offset, number = offset+len(line), number+1
		content := line[min(sumWidth, len(line)-1) : len(line)-1]
		sound := bytes.HasPrefix(line, fmt.Appendf(nil, "%08x ", crc32.Update(seed, crc32.IEEETable, content)))
		if ended := line[len(line)-1] == '\n'; !ended && !sound {
			break // a crash cut this write short, so nothing was done on the strength of it
		} else if !ended || !sound {
			return nil, "", damaged(path, number)
		}
		for piece := range bytes.SplitSeq(bytes.TrimSuffix(content, []byte{'\t'}), []byte{'\t'}) {
			values = append(values, *new(T))
			if err := json.Unmarshal(piece, &values[len(values)-1]); err != nil {
				return nil, "", fmt.Errorf("%w: %w", damaged(path, number), err)
			}
		}
	}
	return values, version, nil
}

func damaged(path string, line int) error {
	return fmt.Errorf("%s is damaged at line %d; put a backup in its place, or move it away to do without it", path, line)
}
