// Package apikey owns the file that lists a server's API keys.
package apikey

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/tomlfile"
)

// Prefix begins every secret, so that none is taken for a proxy's password.
const Prefix = "kestrel_"

const largestShare = 1000

var nameForm = regexp.MustCompile(`^[\w.-]{1,64}$`)

// A Key is one caller's. The server keeps only a hash of its secret.
type Key struct {
	Name     string     `toml:"name"`
	Hash     chain.Hash `toml:"sha256"`
	Share    int        `toml:"share"`
	Operator bool       `toml:"operator"`
}

// Hash returns what a server keeps of a secret.
func Hash(secret string) chain.Hash { return sha256.Sum256([]byte(secret)) }

// A List is the file's content.
type List struct {
	Version int   `toml:"version" comment:"API keys, which 'kestrel apikey' manages. The server rereads this file when it changes."`
	Keys    []Key `toml:"keys,omitempty"`
}

// Parse reads the file at path from its text. An empty one lists no keys.
func Parse(path string, text []byte) (*List, error) {
	list := &List{Version: tomlfile.Version}
	return list, tomlfile.Parse(path, text, list)
}

func (l *List) Check(c *tomlfile.Checker) {
	c.Version(l.Version)
	seen := map[string]bool{}
	for i, key := range l.Keys {
		row := fmt.Sprintf("keys[%d].", i)
		c.That(nameForm.MatchString(key.Name), row+"name", "is %.80q; want up to 64 letters, digits, dots, dashes and underscores", key.Name)
		c.That(!seen[key.Name], row+"name", "%.80q is taken by another key", key.Name)
		c.That(!key.Hash.IsZero(), row+"sha256", "is missing")
		tomlfile.Between(c, row+"share", key.Share, 1, largestShare)
		seen[key.Name] = true
	}
}

// Add lists a key with a new secret, and returns that.
func (l *List) Add(key Key) (secret string) {
	secret = Prefix + rand.Text()
	key.Hash = Hash(secret)
	l.Keys = append(l.Keys, key)
	return secret
}

// Remove reports whether a key had that name. It leaves the key's mark in its place.
func (l *List) Remove(name string) bool {
	i := slices.IndexFunc(l.Keys, func(key Key) bool { return key.Name == name && !key.isMark() })
	if i < 0 {
		return false
	}
	mark := l.Keys[i].mark()
	l.Keys = append(slices.DeleteFunc(l.Keys, func(key Key) bool { return key == mark || key.mark() == mark }), mark)
	return true
}

// mark returns the row that says that a key is revoked. It has the form of a key whose
// secret nobody has, so that a server of an earlier release still takes the file.
func (k Key) mark() Key {
	return markOf(chain.Digest("kestrel/revoked-api-key/v1", []chain.Hash{k.Hash}))
}

// Mark returns what stands for the key once it is revoked. It gives nothing away.
func (k Key) Mark() chain.Hash { return k.mark().Hash }

func markOf(hash chain.Hash) Key {
	return Key{Name: "revoked." + hash.String()[:16], Hash: hash, Share: 1}
}

func (k Key) isMark() bool { return k == markOf(k.Hash) }

// Marks returns those of the keys that were removed.
func (l *List) Marks() (marks []chain.Hash) {
	for _, key := range l.Keys {
		if key.isMark() {
			marks = append(marks, key.Hash)
		}
	}
	return marks
}

// Sort parts the keys by whether they have one of the marks.
func (l *List) Sort(marks []chain.Hash) (good, revoked []Key) {
	for _, key := range l.Keys {
		if slices.Contains(marks, key.mark().Hash) {
			revoked = append(revoked, key)
		} else if !key.isMark() {
			good = append(good, key)
		}
	}
	return good, revoked
}

// A Ring finds keys by their secrets. It looks up hashes, so its timing gives no secret away.
type Ring struct{ byHash map[chain.Hash]*Key }

// NewRing returns one that knows some keys.
func NewRing(keys []Key) *Ring {
	ring := &Ring{map[chain.Hash]*Key{}}
	for _, key := range keys {
		ring.byHash[key.Hash] = &key
	}
	return ring
}

// Find returns nil for a secret that is not listed.
func (r *Ring) Find(secret string) *Key { return r.byHash[Hash(secret)] }
