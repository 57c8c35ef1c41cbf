package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/shard"
)

// A Proposal puts a block forward for one round.
type Proposal struct {
	Header chain.Header `json:"header"`
	Round  chain.Round  `json:"round"`
	// Batch and Shards describe the fresh batch of a first proposal.
	Batch  *chain.BatchHeader `json:"batch,omitempty"`
	Shards shard.Layout       `json:"shards"`
	// Parts, in place of Shards, are the steps that make the batch.
	Parts []shard.Layout `json:"parts,omitempty"`
	// Instalment, in place of both, has each voter make the batch from its own orphans.
	Instalment *chain.Instalment `json:"instalment,omitempty"`
	// Evidence is the prevote quorum of a re-proposal, the target of a carry, or the certificate of an instalment's tip.
	Evidence  *chain.Certificate `json:"evidence,omitempty"`
	Signature chain.Signature    `json:"signature"`
}

// An Intent names the instalment that a round's proposer has begun to make, so that voters can make it meanwhile. It binds nobody.
type Intent struct {
	At         chain.Position   `json:"at"`
	Time       chain.Time       `json:"time"`
	Instalment chain.Instalment `json:"instalment"`
}

// Vote returns the proposal as its proposer signed it.
func (p *Proposal) Vote() chain.Vote {
	var batch, evidence chain.Hash
	if p.Batch != nil {
		batch = p.Batch.ID()
	}
	if p.Evidence != nil {
		evidence = evidenceHash(p.Evidence)
	}
	shards := layoutHash(chain.Hash{}, p.Shards)
	for _, part := range p.Parts {
		shards = layoutHash(shards, part)
	}
	if p.Instalment != nil {
		shards = chain.Digest("kestrel/layout/instalment/v1", []chain.Hash{shards, p.Instalment.Hash()})
	}
	return chain.Vote{Signature: p.Signature, Ballot: chain.Ballot{
		Position: chain.Position{Fork: p.Header.Fork, Height: p.Header.Height, Round: p.Round, Step: chain.Propose},
		Value:    chain.Digest("kestrel/proposal/v1", []chain.Hash{p.Header.Hash(), batch, evidence, shards}),
	}}
}

// Tracks returns those that take it to a site that its proposer can't reach, if no shard does.
func (p *Proposal) Tracks() Tracks { return Pair(p.Signature[0] % Pairs).Tracks() }

// evidenceHash covers the signatures too. A node keeps the first copy of a proposal, so no relay may be able to spoil one.
func evidenceHash(c *chain.Certificate) chain.Hash {
	var signed []byte
	for _, signer := range c.Signers {
		signed = binary.BigEndian.AppendUint16(signed, signer)
	}
	for i := range c.Signatures {
		signed = append(signed, c.Signatures[i][:]...)
	}
	return chain.Digest("kestrel/evidence/v1", []chain.Hash{c.Ballot().Digest(chain.Hash{}), sha256.Sum256(signed)}, uint64(len(c.Signers)))
}

func layoutHash(before chain.Hash, l shard.Layout) chain.Hash {
	return chain.Digest("kestrel/layout/v1", []chain.Hash{before, l.Root}, uint64(l.Count), uint64(l.Size))
}
