// Package keyfile owns the files that hold secrets: a private key, or a token.
package keyfile

import (
	"bytes"
	"fmt"
	"os"
	"runtime"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/keys"
)

type keyFile struct {
	Version int         `toml:"version"`
	Public  chain.Key   `toml:"public" comment:"The identity that others see."`
	Seed    *chain.Hash `toml:"seed,omitempty" comment:"The secret. A wallet's may be in many processes at once, but a node's only in one."`
	Sealed  *seal       `toml:"sealed,omitempty"`
}

func (f *keyFile) Check(c *tomlfile.Checker) {
	c.Version(f.Version)
	if f.Sealed != nil {
		c.That(f.Sealed.Scheme == sealScheme, "sealed.scheme", "is unknown; this program reads %s", sealScheme)
		return
	}
	c.That(f.Seed != nil && keys.FromSeed(*f.Seed).Public() == f.Public, "seed", "does not give the public key above it; the file is damaged")
}

// Marshal returns the text to save at path.
func Marshal(path string, key *keys.Private) ([]byte, error) {
	return tomlfile.Marshal(path, &keyFile{Version: tomlfile.Version, Public: key.Public(), Seed: new(chain.Hash(key.Seed()))})
}

// Read loads a private key, unless other users could have read it.
func Read(path string) (*keys.Private, error) {
	return Open(path, func() (string, error) { return "", ErrSealed })
}

func load(path string) (f keyFile, err error) {
	if err = checkPrivate(path); err == nil {
		err = tomlfile.Read(path, &f)
	}
	return f, err
}

// ReadToken loads a token, unless other users could have read it.
func ReadToken(path string) (string, error) {
	if err := checkPrivate(path); err != nil {
		return "", err
	}
	text, err := tomlfile.ReadFile(path)
	if err != nil {
		return "", err
	}
	if text = bytes.TrimSpace(tomlfile.Plain(text)); len(text) == 0 {
		return "", fmt.Errorf("%s is empty", path)
	}
	return string(text), nil
}

func checkPrivate(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	// Windows has no such bits, and reports every file as open to all.
	if mode := info.Mode().Perm(); mode&0o007 != 0 && runtime.GOOS != "windows" {
		return fmt.Errorf("%s is a secret that any user can reach (mode %04o); run: chmod 600 %s", path, mode, path)
	}
	return nil
}
