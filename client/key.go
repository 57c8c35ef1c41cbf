package client

import (
	"harbor.example/kestrel/internal/keyfile"
	"harbor.example/kestrel/keys"
)

// OpenKey is ReadKey for a key file that may have a passphrase.
func OpenKey(path, passphrase string) (*keys.Private, error) {
	return keyfile.Open(path, func() (string, error) { return passphrase, nil })
}

// ReadKey loads a key file that `kestrel wallet new` wrote.
func ReadKey(path string) (*keys.Private, error) { return keyfile.Read(path) }
