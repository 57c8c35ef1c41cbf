package api

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"harbor.example/kestrel/chain"
)

// GET /v1/postings/proof answers with a GenesisRun while its cursor lies among the opening balances, and then with whole batches.

const (
	// GenesisRunSize is how many accounts each run but the last has.
	GenesisRunSize = 4096
	// FeedProofEntries is how many entries an answer holds before it begins no other batch.
	FeedProofEntries = 1 << 16
	// MaxFeedProof is the most bytes in an answer.
	MaxFeedProof = (FeedProofEntries+chain.MaxBatchLimit+chain.ReplayEntries)*chain.EntrySize + 1<<20
)

// GenesisPlace returns the index of the opening balance that follows a cursor of the feed, unless the cursor is past them all.
func GenesisPlace(cursor string) (index uint64, among bool) {
	if cursor == "" || cursor == StartCursor {
		return 0, true
	}
	c, ok := ParseCursor(cursor)
	return uint64(c.Index) + 1, ok && c.Seq == 0 && c.Index != math.MaxUint32
}

// A GenesisRun is some opening balances in a row, and their way to the genesis file's ledger root.
type GenesisRun struct {
	// Total counts the accounts of all runs, and Number is this one's, from 0.
	Total, Number uint64
	Addresses     []chain.Key
	Accounts      []chain.Account
	Path          []chain.Hash
}

// Hash returns the run's node in the ledger's tree. A short run's lies as high as the others', unless it is the only one.
func (r *GenesisRun) Hash() chain.Hash {
	var leaves []chain.Hash
	for from := 0; from < len(r.Addresses); from += chain.LeafAccounts {
		to := min(from+chain.LeafAccounts, len(r.Addresses))
		leaves = append(leaves, chain.HashLeaf(chain.HashAddresses(r.Addresses[from:to]), r.Accounts[from:to]))
	}
	if r.Number > 0 {
		return chain.MerkleTop(leaves, chain.MerkleHeight(GenesisRunSize/chain.LeafAccounts))
	}
	return chain.MerkleTop(leaves, chain.MerkleHeight(uint32(len(leaves))))
}

// Verify checks that the run is part of the ledger with a root.
func (r *GenesisRun) Verify(root chain.Hash) error {
	if len(r.Addresses) > 0 {
		if top, ok := chain.MerkleRoot(r.Hash(), r.Number, r.Path); ok && chain.LedgerRoot(top, r.Total) == root {
			return nil
		}
	}
	return errors.New("the opening balances do not lead to the genesis file's ledger root")
}

// AppendPostings adds the run's from an index of the ledger on, until the list has so many, and returns the cursor after them.
func (r *GenesisRun) AppendPostings(list []Posting, g *chain.Genesis, from uint64, most int) (_ []Posting, next Cursor) {
	batch := g.Batch()
	ref, first := batch.Ref(), r.Number*GenesisRunSize
	for ; from < first+uint64(len(r.Addresses)) && len(list) < most; from++ {
		list = append(list, Posting{
			Cursor: CursorAt(ref, uint32(from)), Time: g.Time, Kind: PostedGenesis, To: &r.Addresses[from-first], Amount: r.Accounts[from-first].Balance,
		})
	}
	if from >= r.Total {
		return list, EndOf(ref)
	}
	return list, CursorAt(ref, uint32(from-1))
}

const genesisAccountSize = len(chain.Key{}) + 8

// Append adds the binary form: Total, Number, each address and balance, and then the path.
func (r *GenesisRun) Append(buf []byte) []byte {
	buf = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buf, r.Total), r.Number)
	for i := range r.Addresses {
		buf = binary.BigEndian.AppendUint64(append(buf, r.Addresses[i][:]...), r.Accounts[i].Balance)
	}
	for i := range r.Path {
		buf = append(buf, r.Path[i][:]...)
	}
	return buf
}

// ReadGenesisRun reads the binary form, and checks it against a ledger root.
func ReadGenesisRun(data []byte, root chain.Hash) (*GenesisRun, error) {
	malformed := fmt.Errorf("%d bytes are no run of opening balances", len(data))
	if len(data) < 16 {
		return nil, malformed
	}
	r := &GenesisRun{Total: binary.BigEndian.Uint64(data), Number: binary.BigEndian.Uint64(data[8:])}
	if r.Number > r.Total/GenesisRunSize {
		return nil, malformed
	}
	count := int(min(r.Total-r.Number*GenesisRunSize, GenesisRunSize))
	if data = data[16:]; len(data) < count*genesisAccountSize || (len(data)-count*genesisAccountSize)%len(chain.Hash{}) != 0 {
		return nil, malformed
	}
	for ; len(r.Addresses) < count; data = data[genesisAccountSize:] {
		r.Addresses = append(r.Addresses, chain.Key(data))
		r.Accounts = append(r.Accounts, chain.Account{Balance: binary.BigEndian.Uint64(data[len(chain.Key{}):])})
	}
	for ; len(data) > 0; data = data[len(chain.Hash{}):] {
		r.Path = append(r.Path, chain.Hash(data))
	}
	return r, r.Verify(root)
}

// AppendFeedBatch adds a batch's header, with its fields big-endian and in their order, and then its body.
func AppendFeedBatch(buf []byte, header *chain.BatchHeader, body []byte) []byte {
	buf, _ = binary.Append(buf, binary.BigEndian, header) // its size is fixed
	return append(buf, body...)
}

// ReadFeedBatches reads batches that follow a cursor with no gap, and holds each body to its header.
// They are final only if the last one is.
func ReadFeedBatches(data []byte, after Cursor) (batches []chain.Batch, err error) {
	for len(data) > 0 {
		var b chain.Batch
		n, err := binary.Decode(data, binary.BigEndian, &b.Header)
		end := n + int(b.Header.Count)*chain.EntrySize
		if err != nil || len(data) < end {
			return nil, errors.New("its last batch is cut short")
		}
		b.Body, data = data[n:end:end], data[end:]
		follows := EndOf(b.Header.ParentRef()) == after || (after.Index != math.MaxUint32 && CursorAt(b.Header.Ref(), after.Index) == after)
		if len(batches) > 0 {
			follows = b.Header.ParentRef() == batches[len(batches)-1].Header.Ref()
		}
		if !follows {
			return nil, fmt.Errorf("its batch %d does not follow what came before", b.Header.Seq)
		} else if sha256.Sum256(b.Body) != b.Header.BodyHash {
			return nil, fmt.Errorf("batch %d: %w", b.Header.Seq, chain.ErrWrongBody)
		}
		batches = append(batches, b)
	}
	return batches, nil
}
