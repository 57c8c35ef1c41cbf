package wire

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/statement"
)

// An ArchiveMark is an archive's word that it has the batches after one, through the newest that it has taken.
// It is signed so that nobody else can let that archive's history go.
type ArchiveMark struct {
	Key       chain.Key       `json:"key"`
	After     uint64          `json:"after,omitempty"`
	Taken     uint64          `json:"taken"`
	Signature chain.Signature `json:"signature"`
}

// Claim returns what the signature must prove.
func (m ArchiveMark) Claim(chainID chain.Hash) chain.Claim {
	return chain.Claim{Key: m.Key, Digest: m.Statement(chainID).Digest(), Signature: m.Signature}
}

// Statement returns what the archive signs. A build that knows nothing of gaps finds a mark with one unsound, and goes by the last without.
func (m ArchiveMark) Statement(chainID chain.Hash) statement.Statement {
	numbers := []uint64{m.Taken}
	if m.After > 0 {
		numbers = append(numbers, m.After)
	}
	return statement.Of("kestrel/archived/v1", []chain.Hash{chainID}, numbers...)
}
