// Package permit says whether the node may sign now. It joins what the start-up guard, the signing record and the
// anchor's log each know, so that every duty gets the same answer.
package permit

import (
	"maps"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/anchorcopy"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/height"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/internal/replica/startup"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Copy      *anchorcopy.Copy
	Signing   *signer.Queue
	Start     *startup.Machine
	Freshness *startup.Freshness
	Peers     *peers.Table

	Height *height.Current
}

// A Permit keeps what a standby needs for its takeover, and a count of who has saved the reset.
type Permit struct {
	Config
	// Best has the position of the best certificate seen, on this fork and the one before.
	Best map[chain.Fork]chain.Position

	savers peers.Census[chain.Hash]
}

// FreeToSign reports whether the node would vote at this height, were it in the set.
func (p *Permit) FreeToSign() bool {
	return p.Start.MaySign(p.Fork(), p.Height.Number, p.Signing.Record().Last.Position)
}

// Voting reports that the node is in the set and free to sign.
func (p *Permit) Voting() bool { return p.FreeToSign() && p.Height.Set.Has(p.Self) }

// SitsOut reports that the node may have signed at this height, and has lost the record of it.
func (p *Permit) SitsOut() bool { return p.Start.SitsOut(p.Fork(), p.Height.Number) }

// AwaitsFork waits for a fresh log, since only a fork that opens after that frees the node.
func (p *Permit) AwaitsFork() bool {
	return p.Freshness.Fresh() && p.Start.AwaitsFork(p.Fork(), p.Height.Number, p.Signing.Record().Last.Position)
}

// Precommitted bounds the blocks that this key has helped to commit, while the node is free to sign.
func (p *Permit) Precommitted() chain.Height {
	if lock := p.Signing.Record().Lock; lock.Fork == p.Fork() {
		return max(lock.Height, p.Chain.Head().Height)
	}
	return p.Chain.Head().Height
}

// NoteOwnSignature must be shown every verified certificate, which may hold a signature that some record has lost.
func (p *Permit) NoteOwnSignature(cert *chain.Certificate) {
	if at := cert.Position(); at.Compare(p.Best[at.Fork]) > 0 {
		p.Best[at.Fork] = at
		maps.DeleteFunc(p.Best, func(fork chain.Fork, _ chain.Position) bool { return fork+1 < p.Fork() })
	}
	if cert.Header.SetCursor >= p.Anchor.FirstCursor() {
		p.Start.Certified(cert, p.Signing.Record().Last.Position)
	}
}
