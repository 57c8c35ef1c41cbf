package home

import (
	"os"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/internal/genesis"
	"harbor.example/kestrel/internal/keyfile"
	"harbor.example/kestrel/keys"
)

// WriteKey saves a private key where only its owner can read it.
func WriteKey(path string, key *keys.Private) error {
	return save(path, 0o600, keyfile.Marshal, key)
}

// WriteGenesis checks a genesis and saves it.
func WriteGenesis(path string, g *chain.Genesis) error {
	return save(path, 0o644, genesis.Marshal, g)
}

func save[T any](path string, mode os.FileMode, marshal func(string, T) ([]byte, error), value T) error {
	text, err := marshal(path, value)
	if err != nil {
		return err
	}
	return wholefile.WriteBytes(path, mode, text)
}
