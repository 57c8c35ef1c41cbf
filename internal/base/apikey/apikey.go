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

// Remove reports whether a key had that name.
func (l *List) Remove(name string) bool {
	before := len(l.Keys)
	l.Keys = slices.DeleteFunc(l.Keys, func(key Key) bool { return key.Name == name })
	return len(l.Keys) < before
}

// A Ring finds keys by their secrets. It looks up hashes, so its timing gives no secret away.
type Ring struct{ byHash map[chain.Hash]*Key }

// Ring returns the list's keys.
func (l *List) Ring() *Ring {
	ring := &Ring{map[chain.Hash]*Key{}}
	for _, key := range l.Keys {
		ring.byHash[key.Hash] = &key
	}
	return ring
}

// Find returns nil for a secret that is not listed.
func (r *Ring) Find(secret string) *Key { return r.byHash[Hash(secret)] }
