package main

import (
	"errors"
	"os"
	"slices"

	"github.com/google/renameio/v2"

	"harbor.example/kestrel/chain"
)

// rememberOwn keeps every address that the book has ever watched. What one sent is no deposit, even if it is read after the address is given up.
func (b *book) rememberOwn() error {
	var all []byte
	b.own = map[chain.Key]bool{}
	add := func(address chain.Key) {
		if !b.own[address] {
			b.own[address], all = true, append(all, address[:]...)
		}
	}
	for _, suffix := range []string{".own", ".addresses"} { // the release before kept only the second
		saved, err := readAddresses(b.path + suffix)
		if err != nil {
			return err
		}
		for _, address := range saved {
			add(address)
		}
	}
	for _, address := range b.addresses() {
		add(address)
	}
	return renameio.WriteFile(b.path+".own", all, 0o600)
}

func readAddresses(path string) (addresses []chain.Key, err error) {
	file, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for saved := range slices.Chunk(file, len(chain.Key{})) {
		var address chain.Key
		copy(address[:], saved)
		addresses = append(addresses, address)
	}
	return addresses, err
}
