package keyfile

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"

	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/text/unicode/norm"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/keys"
)

// The costs of a guess are RFC 9106's second recommendation for Argon2id.
const (
	sealScheme    = "argon2id-t3-m64MiB-p4/chacha20poly1305"
	sealPasses    = 3
	sealMemoryKiB = 64 << 10
	sealLanes     = 4
)

// ErrSealed means that a key file can't be opened without its passphrase.
var ErrSealed = errors.New("the key has a passphrase")

type seal struct {
	Scheme string     `toml:"scheme"`
	Salt   chain.Hash `toml:"salt"`
	Seed   string     `toml:"seed" comment:"The secret, encrypted with the passphrase."`
}

// A salt is used for one seal only, and so is the key that it gives. The nonce can therefore be fixed.
var sealNonce = make([]byte, chacha20poly1305.NonceSize)

// cipher normalizes the passphrase, since keyboards compose accents in different ways.
func (s *seal) cipher(passphrase string) cipher.AEAD {
	key := argon2.IDKey([]byte(norm.NFC.String(passphrase)), s.Salt[:], sealPasses, sealMemoryKiB, sealLanes, chacha20poly1305.KeySize)
	return must.Get(chacha20poly1305.New(key))
}

// MarshalSealed is Marshal with the secret encrypted, unless the passphrase is empty.
func MarshalSealed(path string, key *keys.Private, passphrase string) ([]byte, error) {
	if passphrase == "" {
		return Marshal(path, key)
	}
	s, seed, public := &seal{Scheme: sealScheme}, key.Seed(), key.Public()
	_, _ = rand.Read(s.Salt[:]) // documented never to fail
	s.Seed = hex.EncodeToString(s.cipher(passphrase).Seal(nil, sealNonce, seed[:], public[:]))
	return tomlfile.Marshal(path, &keyFile{Version: tomlfile.Version, Public: public, Sealed: s})
}

// Open is Read for a file that may have a passphrase. It asks for that only if there is one.
func Open(path string, ask func() (string, error)) (*keys.Private, error) {
	f, err := load(path)
	if err != nil {
		return nil, err
	}
	if f.Sealed == nil {
		return keys.FromSeed(*f.Seed), nil
	}
	passphrase, err := ask()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	seed, err := hex.DecodeString(f.Sealed.Seed)
	if err == nil {
		seed, err = f.Sealed.cipher(passphrase).Open(nil, sealNonce, seed, f.Public[:])
	}
	if err != nil || len(seed) != len(chain.Hash{}) {
		return nil, fmt.Errorf("%s: the passphrase is wrong, or the file is damaged", path)
	}
	return keys.FromSeed(chain.Hash(seed)), nil
}

// Public returns a key file's public key, which needs no passphrase.
func Public(path string) (chain.Key, error) {
	f, err := load(path)
	return f.Public, err
}
