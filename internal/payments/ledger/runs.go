package ledger

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"harbor.example/kestrel/chain"
)

// AccountBytes is the size of an account in a run: address, balance and nonce.
const AccountBytes = 48

func decodeAddresses(into []chain.Key, run []byte) {
	for i := range into {
		into[i] = chain.Key(run[i*AccountBytes:])
	}
}

func decodeAccounts(into []chain.Account, run []byte) {
	for i := range into {
		numbers := run[i*AccountBytes+len(chain.Key{}):]
		into[i] = chain.Account{Balance: binary.BigEndian.Uint64(numbers), Nonce: binary.BigEndian.Uint64(numbers[8:])}
	}
}

func appendAccounts(buf []byte, addresses []chain.Key, accounts []chain.Account) []byte {
	buf = slices.Grow(buf, len(accounts)*AccountBytes)
	for i := range accounts {
		buf = chain.AppendAccount(append(buf, addresses[i][:]...), accounts[i])
	}
	return buf
}

// Runs cut a ledger of Total accounts into whole subtrees of Size accounts, so
// that each can be checked alone. Only the last may be shorter.
type Runs struct{ Total, Size uint64 }

// Check refuses a cut that no ledger has.
func (r Runs) Check() error {
	if r.Total == 0 || r.Total > MaxAccounts {
		return fmt.Errorf("a ledger can't have %d accounts", r.Total)
	}
	if r.Size < chain.LeafAccounts || r.Size > MaxAccounts || bits.OnesCount64(r.Size) != 1 {
		return fmt.Errorf("%d accounts a piece is not a power of two from %d up", r.Size, chain.LeafAccounts)
	}
	return nil
}

// Count returns the number of runs.
func (r Runs) Count() uint64 { return (r.Total + r.Size - 1) / r.Size }

// Bytes returns the length of run i.
func (r Runs) Bytes(i uint64) int { return int(min(r.Size, r.Total-i*r.Size)) * AccountBytes }

// bounds returns the indexes of run i's accounts.
func (r Runs) bounds(i uint64) (from, end int) {
	return int(i * r.Size), int(min((i+1)*r.Size, r.Total))
}

// level is where the runs' own hashes are in the tree.
func (r Runs) level() int { return bits.Len(uint(leafCount(int(min(r.Size, r.Total))) - 1)) }

// Verify checks that data is run i of the ledger with the given root, and returns the run's
// hash. The path is that of a chain.MerkleTree over the runs' hashes.
func (r Runs) Verify(root chain.Hash, i uint64, data []byte, path []chain.Hash) (chain.Hash, error) {
	if err := r.Check(); err != nil {
		return chain.Hash{}, err
	}
	if i >= r.Count() || len(data) != r.Bytes(i) {
		return chain.Hash{}, fmt.Errorf("a ledger of %d accounts has no piece %d of %d bytes", r.Total, i, len(data))
	}
	hash := chain.MerkleTop(hashRun(data), r.level())
	if top, ok := chain.MerkleRoot(hash, i, path); !ok || chain.LedgerRoot(top, r.Total) != root {
		return chain.Hash{}, fmt.Errorf("piece %d does not lead to the ledger root", i)
	}
	return hash, nil
}

// hashRun returns the hashes of a run's leaves.
func hashRun(data []byte) []chain.Hash {
	const leafBytes = chain.LeafAccounts * AccountBytes
	var addresses [chain.LeafAccounts]chain.Key
	var accounts [chain.LeafAccounts]chain.Account
	full := len(data) / leafBytes
	names, leaves := make([]chain.Hash, full), make([]chain.Hash, full, full+1)
	chain.HashFullAddresses(names, func(leaf int) *[chain.LeafAccounts]chain.Key {
		decodeAddresses(addresses[:], data[leaf*leafBytes:])
		return &addresses
	})
	chain.HashFullLeaves(leaves, func(leaf int) (*chain.Hash, *[chain.LeafAccounts]chain.Account) {
		decodeAccounts(accounts[:], data[leaf*leafBytes:])
		return &names[leaf], &accounts
	})
	if rest := data[full*leafBytes:]; len(rest) > 0 {
		n := len(rest) / AccountBytes
		decodeAddresses(addresses[:n], rest)
		decodeAccounts(accounts[:n], rest)
		leaves = append(leaves, chain.HashLeaf(chain.HashAddresses(addresses[:n]), accounts[:n]))
	}
	return leaves
}

// Run appends run i of the state to buf, and returns its hash as of the last
// call to Root. It only reads, so it may run beside a Prove that follows that call.
func (s *State) Run(buf []byte, r Runs, i uint64) ([]byte, chain.Hash) {
	var addresses [window]chain.Key
	for at, end := r.bounds(i); at < end; {
		accounts := s.accounts.span(at, min(at+window, end))
		buf = appendAccounts(buf, s.addresses(addresses[:0], at, at+len(accounts)), accounts)
		at += len(accounts)
	}
	return buf, s.tree.node(r.level(), int(i))
}
