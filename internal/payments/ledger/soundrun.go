package ledger

import (
	"fmt"
	"math/bits"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx/trie"
)

// A SoundRun is one that leads to a ledger's root, with the hashes that showed it.
type SoundRun struct {
	Index uint64
	Hash  chain.Hash
	data  []byte
	// names and leaves are those of a run of accounts.
	names, leaves []chain.Hash
	chunk         *trie.Trie
}

// Verify checks that data is run i of the ledger with the given root. Addresses that
// a Still has in the same places need not be hashed again; like may be nil.
func (r Runs) Verify(root chain.Hash, i uint64, data []byte, path []chain.Hash, like *State) (*SoundRun, error) {
	if err := r.Check(); err != nil {
		return nil, err
	}
	if i >= r.Count() || len(data) != r.Bytes(i) {
		return nil, fmt.Errorf("a ledger of %d accounts has no piece %d of %d bytes", r.Total, i, len(data))
	}
	run := &SoundRun{Index: i, data: data}
	if accounts, ok := r.climb(run, path, like); !ok || r.rootAbove(accounts) != root {
		return nil, fmt.Errorf("piece %d does not lead to the ledger root", i)
	}
	return run, nil
}

// climb hashes a run, and returns the top of the accounts that its path gives.
func (r Runs) climb(run *SoundRun, path []chain.Hash, like *State) (accounts chain.Hash, ok bool) {
	if chunk, isChunk := r.chunk(run.Index); isChunk {
		decoded, err := trie.Decode(run.data)
		if err != nil || len(path) != 1 {
			return accounts, false
		}
		run.chunk, run.Hash = decoded, decoded.Sum().Hash
		return path[0], run.chunk.Sum() == r.Lasting.Chunks()[chunk]
	}
	at, holdsRecords := r.recordRun(run.Index)
	if !holdsRecords {
		run.names = like.namesOf(int(run.Index*r.Size), run.data)
		if run.names == nil {
			run.names = nameRun(run.data)
		}
		run.leaves = hashRun(run.data, run.names)
		run.Hash = chain.MerkleTop(slices.Clone(run.leaves), r.level())
		accounts, ok = chain.MerkleRoot(run.Hash, run.Index, path)
		// A longer path could step over the annex, and so pass for that of a ledger with no orders.
		return accounts, ok && len(path) == bits.Len64(r.AccountRuns()-1)
	}
	if len(path) == 0 {
		return accounts, false
	}
	records := make([]chain.PackedRecord, at.end-at.from)
	chain.DecodeRecords(records, run.data)
	run.Hash = chain.MerkleTop(chain.HashRecords(records), at.level)
	top, ok := chain.MerkleRoot(run.Hash, at.index, path[:len(path)-1])
	return path[len(path)-1], ok && top == r.Orders.Spans[at.span].Top
}

// namesOf returns what nameRun would, if a Still has the run's addresses from an index on. Otherwise it returns nil.
func (s *State) namesOf(from int, run []byte) []chain.Hash {
	if s == nil {
		return nil
	}
	end := from + len(run)/AccountBytes
	names := s.names.span(from/chain.LeafAccounts, end/chain.LeafAccounts)
	if len(names)*chain.LeafAccounts != end-from {
		return nil
	}
	var room [4 * window]chain.Key
	for at := from; at < end; at += len(room) {
		if !hasAddresses(run[(at-from)*AccountBytes:], s.addresses(room[:0], at, min(at+len(room), end))) {
			return nil
		}
	}
	return names
}

// hasAddresses reports whether a run begins with the given ones.
func hasAddresses(run []byte, addresses []chain.Key) bool {
	for i := range addresses {
		if !same(&addresses[i], (*chain.Key)(run[i*AccountBytes:])) {
			return false
		}
	}
	return true
}

const leafBytes = chain.LeafAccounts * AccountBytes

// nameRun hashes the addresses of each of a run's full leaves.
func nameRun(run []byte) []chain.Hash {
	var addresses [chain.LeafAccounts]chain.Key
	names := make([]chain.Hash, len(run)/leafBytes)
	chain.HashFullAddresses(names, func(leaf int) *[chain.LeafAccounts]chain.Key {
		decodeAddresses(addresses[:], run[leaf*leafBytes:])
		return &addresses
	})
	return names
}

// hashRun returns the hashes of a run's leaves, given its names.
func hashRun(run []byte, names []chain.Hash) []chain.Hash {
	var addresses [chain.LeafAccounts]chain.Key
	var accounts [chain.LeafAccounts]chain.Account
	leaves := make([]chain.Hash, len(names), len(names)+1)
	chain.HashFullLeaves(leaves, func(leaf int) (*chain.Hash, *[chain.LeafAccounts]chain.Account) {
		decodeAccounts(accounts[:], run[leaf*leafBytes:])
		return &names[leaf], &accounts
	})
	if rest := run[len(names)*leafBytes:]; len(rest) > 0 {
		n := len(rest) / AccountBytes
		decodeAddresses(addresses[:n], rest)
		decodeAccounts(accounts[:n], rest)
		leaves = append(leaves, chain.HashLeaf(chain.HashAddresses(addresses[:n]), accounts[:n]))
	}
	return leaves
}
