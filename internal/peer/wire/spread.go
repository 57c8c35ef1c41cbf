package wire

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/peer/shard"
)

// A RunName is the start of the hash of a run: payments, in the compact form, that a validator spreads to all.
type RunName = [16]byte

// A Bundle announces a list of runs that go through relays, as shards.
type Bundle struct {
	Origin chain.Key `json:"origin"`
	// Fork, Height and Round are where the origin was, so that others can't send an old bundle again at its cost.
	Fork   chain.Fork   `json:"fork"`
	Height chain.Height `json:"height"`
	Round  chain.Round  `json:"round,omitempty"`
	// After names the origin's run before, while that one is on its way.
	After RunName `json:"after"`
	// Resent says that the runs are others', which a proposer has picked from. It does not answer for the rest of them.
	Resent    bool            `json:"resent,omitempty"`
	Shards    shard.Layout    `json:"shards"`
	Signature chain.Signature `json:"signature"`
}

// Claim returns the check that the origin announced the bundle.
func (b *Bundle) Claim(chainID chain.Hash) chain.Claim {
	return chain.Claim{Key: b.Origin, Digest: b.Statement(chainID).Digest(), Signature: b.Signature}
}

// Statement returns what the origin signs.
func (b *Bundle) Statement(chainID chain.Hash) statement.Statement {
	var resent uint64
	if b.Resent {
		resent = 1
	}
	var after chain.Hash
	copy(after[:], b.After[:])
	return statement.Of("kestrel/bundle/v2", []chain.Hash{chainID, layoutHash(after, b.Shards)}, uint64(b.Fork), uint64(b.Height), uint64(b.Round), resent)
}

// A Part announces one step of a batch, which its proposer sends ahead of the proposal.
// It binds the streamer to nothing: the signature only stops others from using up its allowance.
type Part struct {
	Streamer  chain.Key       `json:"streamer"`
	Fork      chain.Fork      `json:"fork"`
	Height    chain.Height    `json:"height"`
	Round     chain.Round     `json:"round"`
	Index     uint32          `json:"index"`
	Shards    shard.Layout    `json:"shards"`
	Signature chain.Signature `json:"signature"`
}

// Position returns that of the proposal that the part belongs to.
func (p *Part) Position() chain.Position {
	return chain.Position{Fork: p.Fork, Height: p.Height, Round: p.Round, Step: chain.Propose}
}

// Claim returns the check that the streamer announced the part.
func (p *Part) Claim(chainID chain.Hash) chain.Claim {
	return chain.Claim{Key: p.Streamer, Digest: p.Statement(chainID).Digest(), Signature: p.Signature}
}

// Statement returns what the streamer signs.
func (p *Part) Statement(chainID chain.Hash) statement.Statement {
	return statement.Of("kestrel/part/v2", []chain.Hash{chainID, layoutHash(chain.Hash{}, p.Shards)},
		uint64(p.Fork), uint64(p.Height), uint64(p.Round), uint64(p.Index))
}

// StandIns are the newer rivals of payments in one of the sender's runs, in binary. They replace any that it sent before.
type StandIns struct {
	Run      RunName `json:"run"`
	Payments []byte  `json:"payments"`
	// Withheld wait for a ration. They only keep the older ones out.
	Withheld []byte `json:"withheld,omitempty"`
}
