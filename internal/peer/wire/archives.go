package wire

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/statement"
)

// An ArchiveMark is an archive's word for the newest batch that it has taken. It is signed so that nobody else can let that archive's history go.
type ArchiveMark struct {
	Key       chain.Key       `json:"key"`
	Taken     uint64          `json:"taken"`
	Signature chain.Signature `json:"signature"`
}

// Claim returns what the signature must prove.
func (m ArchiveMark) Claim(chainID chain.Hash) chain.Claim {
	return chain.Claim{Key: m.Key, Digest: m.Statement(chainID).Digest(), Signature: m.Signature}
}

// Statement returns what the archive signs.
func (m ArchiveMark) Statement(chainID chain.Hash) statement.Statement {
	return statement.Of("kestrel/archived/v1", []chain.Hash{chainID}, m.Taken)
}
