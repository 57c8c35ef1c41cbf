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

func decodeAccount(buf []byte) (chain.Key, chain.Account) {
	return chain.Key(buf), chain.Account{Balance: binary.BigEndian.Uint64(buf[32:]), Nonce: binary.BigEndian.Uint64(buf[40:])}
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

// level is where the runs' own hashes are in the tree.
func (r Runs) level() int { return bits.Len(uint(leafCount(int(min(r.Size, r.Total))) - 1)) }

// Verify checks that data is run i of the ledger with the given root. The path
// is that of a chain.MerkleTree over the runs' hashes.
func (r Runs) Verify(root chain.Hash, i uint64, data []byte, path []chain.Hash) error {
	if err := r.Check(); err != nil {
		return err
	}
	if i >= r.Count() || len(data) != r.Bytes(i) {
		return fmt.Errorf("a ledger of %d accounts has no piece %d of %d bytes", r.Total, i, len(data))
	}
	var leaves []chain.Hash
	for leaf := range slices.Chunk(data, chain.LeafAccounts*AccountBytes) {
		var addresses [chain.LeafAccounts]chain.Key
		var accounts [chain.LeafAccounts]chain.Account
		n := len(leaf) / AccountBytes
		for j := range n {
			addresses[j], accounts[j] = decodeAccount(leaf[j*AccountBytes:])
		}
		leaves = append(leaves, chain.HashLeaf(chain.HashAddresses(addresses[:n]), accounts[:n]))
	}
	subtree := chain.NewMerkleTree(leaves)
	hash := subtree.Root()
	for range r.level() - (len(subtree) - 1) {
		hash = chain.MerkleParent(hash, chain.Hash{}) // a short last run has nothing to its right
	}
	if top, ok := chain.MerkleRoot(hash, i, path); !ok || chain.LedgerRoot(top, r.Total) != root {
		return fmt.Errorf("piece %d does not lead to the ledger root", i)
	}
	return nil
}

// Run appends run i of the state to buf, and returns its hash as of the last
// call to Root. It only reads, so it may run beside a Prove that follows that call.
func (s *State) Run(buf []byte, r Runs, i uint64) ([]byte, chain.Hash) {
	first := int(i * r.Size)
	for j, address := range s.addresses(nil, first, first+int(r.Size)) {
		buf = chain.AppendAccount(append(buf, address[:]...), *s.accounts.at(first + j))
	}
	return buf, s.tree.node(r.level(), int(i))
}
