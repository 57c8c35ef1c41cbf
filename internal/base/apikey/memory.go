package apikey

import (
	"errors"
	"slices"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
)

// A Memory keeps a server's marks apart from its file of keys, which an older copy may replace. Each is the name of an empty file.
type Memory struct {
	// Server tells apart the servers that share a place.
	Server chain.Key
	// Places start with one that no restore of the home takes back.
	Places []func() (disk.Dir, error)
}

// Recall adds to some marks all that any place has, and gives each place those that it lacks. A place that fails holds up no other.
func (m Memory) Recall(marks []chain.Hash) (all []chain.Hash, failures error) {
	prefix := "revoked-api-key-" + m.Server.String() + "-"
	var dirs []disk.Dir
	var listed [][]string
	for _, open := range m.Places {
		dir, err := open()
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		names, err := dir.List()
		dirs, listed, failures = append(dirs, dir), append(listed, names), errors.Join(failures, err)
	}
	for _, name := range slices.Concat(listed...) {
		var mark chain.Hash
		if text, own := strings.CutPrefix(name, prefix); own && mark.UnmarshalText([]byte(text)) == nil && !slices.Contains(marks, mark) {
			marks = append(marks, mark)
		}
	}
	for i, dir := range dirs {
		for _, mark := range marks {
			if name := prefix + mark.String(); !slices.Contains(listed[i], name) {
				failures = errors.Join(failures, disk.Replace(dir, name, disk.Bytes(nil)))
			}
		}
	}
	return marks, failures
}

func (m Memory) vouchedName() string { return "api-keys-checked-" + m.Server.String() }

// Vouch notes that the first place has every mark that the server has ever made.
func (m Memory) Vouch() error {
	dir, err := m.Places[0]()
	if err != nil {
		return err
	}
	return disk.Replace(dir, m.vouchedName(), disk.Bytes(nil))
}

// IsVouchedFor reports that the first place has outlasted a call of Vouch.
func (m Memory) IsVouchedFor() bool {
	dir, err := m.Places[0]()
	if err != nil {
		return false
	}
	names, _ := dir.List()
	return slices.Contains(names, m.vouchedName())
}

// RemoveNamed removes the keys whose marks are among the names in one of a Memory's places.
func (l *List) RemoveNamed(names []string) {
	for _, key := range slices.Clone(l.Keys) {
		if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, key.mark().Hash.String()) }) {
			l.Remove(key.Name)
		}
	}
}
