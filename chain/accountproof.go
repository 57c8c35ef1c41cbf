package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/internal/base/manyhash"
)

// LeafAccounts is the number of accounts under each leaf of the ledger's tree but the last.
const LeafAccounts = 16

const (
	addressesTag = "kestrel/addresses/v1"
	accountsTag  = "kestrel/accounts/v1"
	accountSize  = 16
)

// HashAddresses is a step of its own because addresses never change, and are two-thirds of a leaf.
func HashAddresses(addresses []Key) Hash {
	buf := append(make([]byte, 0, 32+32*LeafAccounts), addressesTag...)
	for i := range addresses {
		buf = append(buf, addresses[i][:]...)
	}
	return sha256.Sum256(buf)
}

// HashLeaf hashes the accounts of one leaf, given the HashAddresses of their owners.
func HashLeaf(names Hash, accounts []Account) Hash {
	buf := append(append(make([]byte, 0, 64+16*LeafAccounts), accountsTag...), names[:]...)
	for _, account := range accounts {
		buf = AppendAccount(buf, account)
	}
	return sha256.Sum256(buf)
}

// HashFullAddresses is HashAddresses for many full leaves, and several times as fast.
func HashFullAddresses(names []Hash, leaf func(i int) *[LeafAccounts]Key) {
	manyhash.Sum(names, []byte(addressesTag), LeafAccounts*len(Key{}), func(i int, buf []byte) {
		addresses := leaf(i)
		for j := range addresses {
			*(*Key)(buf[j*len(Key{}):]) = addresses[j]
		}
	})
}

// HashFullLeaves is HashLeaf for many full leaves, and several times as fast. It asks for them in rising order.
func HashFullLeaves(hashes []Hash, leaf func(i int) (names *Hash, accounts *[LeafAccounts]Account)) {
	manyhash.Sum(hashes, []byte(accountsTag), len(Hash{})+LeafAccounts*accountSize, func(i int, buf []byte) {
		names, accounts := leaf(i)
		*(*Hash)(buf) = *names
		rest := (*[LeafAccounts * accountSize]byte)(buf[len(Hash{}):])
		for j := range accounts {
			binary.BigEndian.PutUint64(rest[j*accountSize:], accounts[j].Balance)
			binary.BigEndian.PutUint64(rest[j*accountSize+8:], accounts[j].Nonce)
		}
	})
}

// AppendAccount adds an account to buf in the form that is hashed.
func AppendAccount(buf []byte, account Account) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buf, account.Balance), account.Nonce)
}

// LedgerRoot joins the top of the tree to the number of accounts.
func LedgerRoot(top Hash, accounts uint64) Hash {
	return Digest("kestrel/ledger/v1", []Hash{top}, accounts)
}

// An AccountProof is one leaf of the tree and its way to the root.
type AccountProof struct {
	// Total is the number of accounts in the ledger.
	Total     uint64    `json:"total"`
	Leaf      uint64    `json:"leaf"`
	Addresses []Key     `json:"addresses"`
	Accounts  []Account `json:"accounts"`
	Path      []Hash    `json:"path"`
}

// Verify returns address's account in the ledger with the given root.
func (p *AccountProof) Verify(root Hash, address Key) (Account, error) {
	at := slices.Index(p.Addresses, address)
	if at < 0 || len(p.Addresses) != len(p.Accounts) {
		return Account{}, fmt.Errorf("proof holds no account for %s", address)
	}
	if top, ok := MerkleRoot(HashLeaf(HashAddresses(p.Addresses), p.Accounts), p.Leaf, p.Path); !ok || LedgerRoot(top, p.Total) != root {
		return Account{}, errors.New("account proof does not lead to the ledger root")
	}
	return p.Accounts[at], nil
}

// Index returns the place in the ledger of an address that the proof holds.
func (p *AccountProof) Index(address Key) uint32 {
	return uint32(p.Leaf*LeafAccounts) + uint32(slices.Index(p.Addresses, address))
}
