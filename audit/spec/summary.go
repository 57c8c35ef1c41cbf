package spec

import (
	"crypto/sha256"
	"time"
)

// How far behind the checkpoint a summary must end.
const (
	SummaryBatches = 4096
	SummaryAge     = 70 * time.Minute
)

// Summary stands for the anchor's log up to Last.
type Summary struct {
	Last      Entry     `json:"last"`
	Fold      []byte    `json:"fold"`
	Signature Signature `json:"signature"`
}

func (s Summary) Digest(chain Hash) Hash {
	return H("kestrel/anchor-summary/v1", []Hash{chain, s.Last.Link(chain), sha256.Sum256(s.Fold)})
}

// Fold is the part of a summary's CBOR that the documents describe.
type Fold struct {
	Fork struct{ Base, Block Header }
	Base struct {
		Cursor     uint64
		CursorHash Hash `json:"cursor_hash"`
		Staked     []struct {
			Key       Hash
			Stake     uint64
			NextNonce uint64 `json:"next_nonce"`
		}
	}
	Unstarted, Removed, Tokens []Hash
	Records                    []struct{ Key, Record Hash }
	Posted                     []struct {
		Registration Registration
		DueEpoch     uint64 `json:"due_epoch"`
	}
}

// Bridge is the anchor's word that a summary's log begins with a shorter one.
type Bridge struct {
	Len       uint64    `json:"len"`
	Hash      Hash      `json:"hash"`
	Signature Signature `json:"signature"`
}

func (b Bridge) Digest(chain Hash, to Summary) Hash {
	return H("kestrel/anchor-bridge/v1", []Hash{chain, to.Last.Link(chain), b.Hash}, b.Len)
}
