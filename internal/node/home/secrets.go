package home

import (
	"bytes"
	"fmt"
	"os"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

type keyFile struct {
	Version int        `toml:"version"`
	Public  chain.Key  `toml:"public" comment:"The identity that others see."`
	Seed    chain.Hash `toml:"seed" comment:"The secret. Never run two processes with it."`
}

func (f *keyFile) check(c *checker) {
	c.version(f.Version)
	c.that(keys.FromSeed(f.Seed).Public() == f.Public, "seed", "does not give the public key above it; the file is damaged")
}

// WriteKey saves a private key where only its owner can read it.
func WriteKey(path string, key *keys.Private) error {
	return writeDocument(path, &keyFile{Version: formatVersion, Public: key.Public(), Seed: key.Seed()}, 0o600)
}

// ReadKey loads a private key, unless other users could have read it.
func ReadKey(path string) (*keys.Private, error) {
	if err := checkPrivate(path); err != nil {
		return nil, err
	}
	var f keyFile
	if err := readDocument(path, &f); err != nil {
		return nil, err
	}
	return keys.FromSeed(f.Seed), nil
}

func readToken(path string) (string, error) {
	if err := checkPrivate(path); err != nil {
		return "", err
	}
	text, err := ReadFile(path)
	if err != nil {
		return "", err
	}
	if text = bytes.TrimSpace(plain(text)); len(text) == 0 {
		return "", fmt.Errorf("%s is empty", path)
	}
	return string(text), nil
}

func checkPrivate(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if mode := info.Mode().Perm(); mode&0o007 != 0 {
		return fmt.Errorf("%s is a secret that any user can reach (mode %04o); run: chmod 600 %s", path, mode, path)
	}
	return nil
}
