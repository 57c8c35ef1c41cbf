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
	// After is the last batch of its newest gap, or 0. That has a signature of its own, which the release before neither makes nor passes on.
	After        uint64          `json:"after,omitempty"`
	GapSignature chain.Signature `json:"gap_signature,omitzero"`
}

// TellsOfGaps reports that After is the archive's word too.
func (m ArchiveMark) TellsOfGaps() bool { return m.GapSignature != chain.Signature{} }

// Claim returns what the signature must prove.
func (m ArchiveMark) Claim(chainID chain.Hash) chain.Claim {
	return chain.Claim{Key: m.Key, Digest: m.Statement(chainID).Digest(), Signature: m.Signature}
}

// GapClaim returns what the other must.
func (m ArchiveMark) GapClaim(chainID chain.Hash) chain.Claim {
	return chain.Claim{Key: m.Key, Digest: m.GapStatement(chainID).Digest(), Signature: m.GapSignature}
}

// Statement returns what the archive signs.
func (m ArchiveMark) Statement(chainID chain.Hash) statement.Statement {
	return statement.Of("kestrel/archived/v1", []chain.Hash{chainID}, m.Taken)
}

// GapStatement returns what it signs besides.
func (m ArchiveMark) GapStatement(chainID chain.Hash) statement.Statement {
	said := m.Statement(chainID)
	said.Numbers = append(said.Numbers, m.After)
	return said
}
