package spec

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
)

// The kinds of lasting record that the audit's transactions make.
const (
	KindSettings = 0
	KindGrant    = 1
	KindHold     = 2
	KindOrder    = 3
)

// RecordKey is an account's index, a kind and an order's key.
type RecordKey [15]byte

// RecordKeyOf leaves out the order's payer.
func RecordKeyOf(account uint64, kind byte, order OrderKey) RecordKey {
	return RecordKey(appendNumber(appendNumber(append(appendNumber(nil, account, 4), kind), order.Series, 3), order.Number, 7))
}

func (k RecordKey) bit(i int) byte { return k[i/8] >> (7 - i%8) & 1 }

// Records are a ledger's lasting ones. No value is changed in place.
type Records map[RecordKey][]byte

func (r *Records) set(key RecordKey, value []byte) {
	if *r == nil {
		*r = Records{}
	}
	if (*r)[key] = value; len(value) == 0 {
		delete(*r, key)
	}
}

// Held adds up the holds of open orders and of grants.
func (r Records) Held() (sum uint64) {
	for key, value := range r {
		switch {
		case binary.BigEndian.Uint32(key[:]) == 1<<32-1:
		case key[4] == KindHold:
			sum += binary.BigEndian.Uint64(value)
		case key[4] == KindGrant:
			sum += readGranted(value).held()
		}
	}
	return sum
}

// Sum is the hash of some records, and their length.
type Sum struct {
	Hash  Hash   `json:"hash"`
	Bytes uint64 `json:"bytes"`
}

func fork(left, right Sum, bit int) Sum {
	return Sum{H("kestrel/trie-fork/v1", []Hash{left.Hash, right.Hash}, uint64(bit), left.Bytes, right.Bytes), left.Bytes + right.Bytes}
}

func (r Records) sum() Sum {
	return r.sumOf(slices.SortedFunc(maps.Keys(r), func(a, b RecordKey) int { return bytes.Compare(a[:], b[:]) }))
}

func (r Records) sumOf(keys []RecordKey) Sum {
	if len(keys) == 0 {
		return Sum{}
	}
	var data []byte
	for i := 0; i < len(keys) && len(data) <= 1024; i++ {
		data = append(binary.AppendUvarint(append(data, keys[i][:]...), uint64(len(r[keys[i]]))), r[keys[i]]...)
	}
	if len(keys) == 1 || len(data) <= 1024 {
		return Sum{H("kestrel/trie-leaf/v1"+string(data), nil), uint64(len(data))}
	}
	bit := 0
	for keys[0].bit(bit) == keys[len(keys)-1].bit(bit) {
		bit++
	}
	right := slices.IndexFunc(keys, func(k RecordKey) bool { return k.bit(bit) == 1 })
	return fork(r.sumOf(keys[:right]), r.sumOf(keys[right:]), bit)
}

// folded is the supply's part of the annex, in a ledger whose records have a sum.
func (s Supply) folded(trie Sum) Hash {
	if trie.Bytes == 0 {
		return s.root()
	}
	hash := H("kestrel/fold/v1", []Hash{s.Hash, H("kestrel/trie/v1", []Hash{trie.Hash}, trie.Bytes)})
	copy(hash[:], "/records")
	return H("kestrel/supply/v1", []Hash{hash}, s.Movements, s.Total)
}

// Hex is bytes as JSON has them.
type Hex []byte

func (h Hex) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// RecordsProof shows some of an account's lasting records, and that it has no others with the same prefixes.
type RecordsProof struct {
	Account       AccountProof
	Orders, Rules Hash
	Supply        Supply
	Trie          Sum
	Parts         []struct {
		Prefix, Records Hex
		Path            []struct {
			Bit   int
			Other Sum
		}
	}
}

// Find returns the value of a payer's record, or nil if the proof shows that there is none.
func (p *RecordsProof) Find(ledgerRoot Hash, kind byte, order OrderKey) ([]byte, error) {
	leaf := p.Account
	place := slices.Index(leaf.Addresses, order.Payer)
	if place < 0 || len(leaf.Path) == 0 || len(leaf.Accounts) != len(leaf.Addresses) || bytes.HasPrefix(p.Supply.Hash[:], []byte("/records")) ||
		leaf.Path[len(leaf.Path)-1] != H("kestrel/annex/v1", []Hash{p.Orders, p.Rules, p.Supply.folded(p.Trie)}) ||
		LedgerRoot(MerkleClimb(AccountsLeaf(leaf.Addresses, leaf.Accounts), leaf.Leaf, leaf.Path), leaf.Total) != ledgerRoot {
		return nil, errors.New("its account and annex do not reach the ledger root")
	}
	key := RecordKeyOf(leaf.Leaf*accountsInLeaf+uint64(place), kind, order)
	for _, part := range p.Parts {
		if !bytes.HasPrefix(key[:], part.Prefix) {
			continue
		}
		records := readRecords(part.Records)
		var prefix RecordKey
		copy(prefix[:], part.Prefix)
		sum := records.sum()
		for _, step := range slices.Backward(part.Path) {
			if step.Bit < 0 || step.Bit >= 8*len(key) || step.Bit >= 8*len(part.Prefix) && len(part.Prefix) < len(key) && records.any(part.Prefix) {
				return nil, errors.New("its path parts the records that it claims to show")
			} else if prefix.bit(step.Bit) == 0 {
				sum = fork(sum, step.Other, step.Bit)
			} else {
				sum = fork(step.Other, sum, step.Bit)
			}
		}
		if sum != p.Trie {
			return nil, errors.New("its records do not reach the trie's sum")
		}
		return records[key], nil
	}
	return nil, errors.New("none of its parts covers the record")
}

func (r Records) any(prefix []byte) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(r)), func(k RecordKey) bool { return bytes.HasPrefix(k[:], prefix) })
}

// readRecords stops at the first that is not whole, which no sum then bears out.
func readRecords(data []byte) Records {
	records := Records{}
	for size := len(RecordKey{}); len(data) > size; {
		length, read := binary.Uvarint(data[size:])
		if read <= 0 || length > uint64(len(data)-size-read) {
			break
		}
		records[RecordKey(data)], data = data[size+read:][:length], data[size+read+int(length):]
	}
	return records
}
