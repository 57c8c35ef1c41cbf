package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx/trie"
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
		into[i] = accountIn(run, i)
	}
}

func accountIn(run []byte, place int) chain.Account {
	numbers := run[place*AccountBytes+len(chain.Key{}):][:16]
	return chain.Account{Balance: binary.BigEndian.Uint64(numbers), Nonce: binary.BigEndian.Uint64(numbers[8:])}
}

func appendAccounts(buf []byte, addresses []chain.Key, accounts []chain.Account) []byte {
	buf = slices.Grow(buf, len(accounts)*AccountBytes)
	for i := range accounts {
		buf = chain.AppendAccount(append(buf, addresses[i][:]...), accounts[i])
	}
	return buf
}

// Runs cut a ledger into whole subtrees, so that each can be checked alone. First come its Total accounts, Size
// in each run but the last, then the records of its table of orders, and then the chunks of its lasting records.
type Runs struct {
	Total, Size uint64
	Orders      *Outline
	Amendments  chain.Amendments
	Supply      chain.Supply
	Lasting     *trie.Outline
}

// Runs returns the state's cut.
func (s *State) Runs(size uint64) Runs {
	r := Runs{Total: uint64(s.Len()), Size: size, Orders: s.orders.outline(), Amendments: s.Book().Amendments, Supply: s.Book().Supply}
	r.Lasting, _ = s.lasting.Cut(r.chunkBytes())
	return r
}

// Check refuses a cut that no ledger has.
func (r Runs) Check() error {
	if r.Total == 0 || r.Total > MaxAccounts {
		return fmt.Errorf("a ledger can't have %d accounts", r.Total)
	}
	if r.Size < chain.LeafAccounts || r.Size > MaxAccounts || bits.OnesCount64(r.Size) != 1 {
		return fmt.Errorf("%d accounts a piece is not a power of two from %d up", r.Size, chain.LeafAccounts)
	}
	if r.Supply.IsFolded() {
		return errors.New("its supply hides its lasting records")
	}
	return errors.Join(r.Orders.check(), r.Amendments.Check(), r.Lasting.Check(r.chunkBytes()))
}

// Count returns the number of runs.
func (r Runs) Count() uint64 { return r.firstChunk() + uint64(len(r.Lasting.Chunks())) }

func (r Runs) firstChunk() uint64 {
	count := r.AccountRuns()
	for _, s := range r.Orders.spans() {
		count += r.runsOf(s.Span)
	}
	return count
}

// AccountRuns returns the number of runs that hold accounts.
func (r Runs) AccountRuns() uint64 { return (r.Total + r.Size - 1) / r.Size }

// Offset returns the length of the runs before run i, which may be Count.
func (r Runs) Offset(i uint64) int64 {
	if chunk, ok := r.chunk(i); ok {
		return int64(r.Total*AccountBytes + r.Orders.Records()*chain.RecordSize + r.Lasting.Start(chunk))
	}
	if at, ok := r.recordRun(i); ok {
		return int64(r.Total*AccountBytes + (at.earlier+at.from)*chain.RecordSize)
	}
	return int64(i * r.Size * AccountBytes)
}

// Bytes returns the length of run i.
func (r Runs) Bytes(i uint64) int { return int(r.Offset(i+1) - r.Offset(i)) }

// bounds returns the indexes of run i's accounts.
func (r Runs) bounds(i uint64) (from, end int) {
	return int(i * r.Size), int(min((i+1)*r.Size, r.Total))
}

// level is where the hashes of the runs of accounts are in the tree.
func (r Runs) level() int { return bits.Len(uint(leafCount(int(min(r.Size, r.Total))) - 1)) }

// Paths returns a function that gives each run's path, from the hashes of all. A path leads to the top of the
// accounts' tree. For a run of records it leads to the top of its span, and ends with the top of the accounts.
// A chunk's is only that top, since the outline has its hash.
func (r Runs) Paths(hashes []chain.Hash) func(i uint64) []chain.Hash {
	accounts, rest := chain.NewMerkleTree(hashes[:r.AccountRuns()]), hashes[r.AccountRuns():]
	var spans []chain.MerkleTree
	for _, s := range r.Orders.spans() {
		spans, rest = append(spans, chain.NewMerkleTree(rest[:r.runsOf(s.Span)])), rest[r.runsOf(s.Span):]
	}
	return func(i uint64) []chain.Hash {
		if _, ok := r.chunk(i); ok {
			return []chain.Hash{accounts.Root()}
		}
		if at, ok := r.recordRun(i); ok {
			return append(spans[at.span].Path(int(at.index)), accounts.Root())
		}
		return accounts.Path(int(i))
	}
}

// Root returns the ledger root that the hashes of all runs lead to.
func (r Runs) Root(hashes []chain.Hash) chain.Hash {
	return r.rootAbove(chain.NewMerkleTree(hashes[:r.AccountRuns()]).Root())
}

func (r Runs) rootAbove(accounts chain.Hash) chain.Hash {
	annex := chain.Annex{Orders: r.Orders.root(), Rules: r.Amendments.Hash(), Deposits: r.Supply.Folded(r.Lasting.Sum().Root()).Root()}
	return chain.LedgerRoot(annex.Above(accounts), r.Total)
}

// Run appends run i of the state to buf, and returns its hash. It needs no tree, and so serves for a Still.
func (s *State) Run(buf []byte, r Runs, i uint64) ([]byte, chain.Hash) {
	start := len(buf)
	if buf = s.AppendRun(buf, r, i); i < r.AccountRuns() {
		return buf, chain.MerkleTop(hashRun(buf[start:], nameRun(buf[start:])), r.level())
	}
	return buf, s.runHash(r, i)
}

// RunHashes returns the hash of each run. Like Run it serves for a Still, and it spares hashing most addresses again.
func (s *State) RunHashes(r Runs) []chain.Hash {
	hashes := make([]chain.Hash, r.Count())
	named := uint64(s.names.fixed) * pageLen * chain.LeafAccounts / r.Size
	leaves := make([]chain.Hash, r.Size/chain.LeafAccounts)
	for i := range named {
		s.hashInOrder(int(i)*len(leaves), leaves)
		hashes[i] = chain.MerkleTop(leaves, r.level())
	}
	var run []byte
	for i := named; i < r.AccountRuns(); i++ {
		run, hashes[i] = s.Run(run[:0], r, i)
	}
	for i := r.AccountRuns(); i < uint64(len(hashes)); i++ {
		hashes[i] = s.runHash(r, i)
	}
	return hashes
}

// AppendRun is Run without the hash.
func (s *State) AppendRun(buf []byte, r Runs, i uint64) []byte {
	if chunk, ok := r.chunk(i); ok {
		return s.lasting.At(r.Lasting.Start(chunk), r.chunkBytes()).Append(buf)
	}
	if at, ok := r.recordRun(i); ok {
		return chain.AppendRecords(buf, s.orders.kept()[at.span].records[at.from:at.end]...)
	}
	var addresses [4 * window]chain.Key
	var room [len(addresses)]chain.Account
	for at, end := r.bounds(i); at < end; {
		accounts := s.accounts.run(room[:min(len(room), end-at)], at)
		buf = appendAccounts(buf, s.addresses(addresses[:0], at, at+len(accounts)), accounts)
		at += len(accounts)
	}
	return buf
}

func (s *State) runHash(r Runs, i uint64) chain.Hash {
	if chunk, ok := r.chunk(i); ok {
		return r.Lasting.Chunks()[chunk].Hash
	}
	if at, ok := r.recordRun(i); ok {
		return s.orders.kept()[at.span].node(at.level, at.index)
	}
	return s.tree.node(r.level(), int(i))
}
