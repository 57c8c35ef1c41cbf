package prove

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica/prover"
)

// Published takes each block once all its batches are on disk, with the number that it adds.
func (p *Prover) Published(block chain.Header, added int) {
	if block.Fork == p.Fork() {
		p.custody.Published(block, added)
	}
}

// Custody waits for a fresh log, since nothing may be signed for a fork that this key has left.
func (p *Prover) Custody() *anchor.Custody {
	if !p.Freshness.Fresh() || p.Unstarted() {
		return nil
	}
	return p.custody.Word(p.ChainID, p.Key, p.Anchor.Checkpoint().Height)
}

func (p *Prover) custodyHeard() prover.Words {
	words := prover.Words{ChainID: p.ChainID, Verifier: p.Verifier, SetAt: p.Anchor.Frozen().SetAt}
	if own := p.Custody(); own != nil {
		words.Heard = append(words.Heard, anchor.Custodian{Key: p.Self, Custody: *own})
	}
	for _, peer := range p.Net.Connected() {
		if s := &peer.Status; s.Custody != nil && s.Fork == p.Fork() && !peer.Guest() {
			words.Heard = append(words.Heard, anchor.Custodian{Key: peer.Key, Custody: *s.Custody})
		}
	}
	return words
}
