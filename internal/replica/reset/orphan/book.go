// Package orphan owns the certificates that a node knows of abandoned blocks. It ranks them, bounds their number, and lets them expire.
package orphan

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// KeptPerFork is more than a fork's best prevote quorum and best commit, which are usually all
// that matter, in case a hostile old set has certified data that it hides.
const KeptPerFork = 8

// A Book holds verified certificates. All but the offers outlive a reset.
type Book struct {
	view *view.View
	// firstLive is the oldest fork that has not expired. holders is nil when it must be worked out again.
	firstLive chain.Fork
	holders   []uint64
	// certs are in falling order of position.
	certs []*Cert
	// offers have no room among those, and are each the lowest commit that some peer reports.
	offers []*Cert
}

// NewBook returns an empty one.
func NewBook(v *view.View) *Book { return &Book{view: v} }

// Certs returns those that have a place, highest first.
func (b *Book) Certs() []*Cert { return b.certs }

// Offers returns those that KeepOffer has kept.
func (b *Book) Offers() []*Cert { return b.offers }

// KeepOffer takes a certificate that has no place, and drops those that nobody offers now.
func (b *Book) KeepOffer(cert *chain.Certificate, offered func(*chain.Certificate) bool) {
	b.offers = slices.DeleteFunc(append(b.offers, &Cert{Certificate: cert}), func(known *Cert) bool { return !offered(known.Certificate) })
}

// IsUnknown reports that a certificate is an orphan's, and that none with a place does as much for its tip.
func (b *Book) IsUnknown(cert *chain.Certificate) bool {
	_, unknown := b.placeOf(cert)
	return unknown
}

// IsUnknownToCarry is IsUnknown for one that the present carry could take.
func (b *Book) IsUnknownToCarry(cert *chain.Certificate) bool {
	return b.IsUnknown(cert) && b.view.Carrying() && cert.Header.Fork >= b.view.Origin().Fork
}

// IsNew reports whether a certificate, if its signatures are sound, would add to the orphans known.
func (b *Book) IsNew(cert *chain.Certificate) bool {
	higher, unknown := b.placeOf(cert)
	return unknown && (higher < KeptPerFork || (cert.Step == chain.Precommit && higher == KeptPerFork && b.outranksOwn(cert)))
}

// Admits reports that a certificate is of an abandoned block, on a fork that has not expired.
func (b *Book) Admits(cert *chain.Certificate) bool {
	return b.isOrphans(cert) && !b.Expired(cert.Header.Fork)
}

// isOrphans is false for keys that the checkpoint had already removed. They have nothing to lose, so their word is worth nothing.
func (b *Book) isOrphans(cert *chain.Certificate) bool {
	header := &cert.Header
	return cert.Step != 0 && b.view.Abandoned(*header) && header.Cursor <= b.view.Anchor.Registrations() &&
		header.SetCursor <= header.Cursor && header.SetCursor >= b.view.FirstCursor(header.Fork)
}

// placeOf counts the orphans that outrank a certificate. It reports false if that is no orphan, or its tip is known.
func (b *Book) placeOf(cert *chain.Certificate) (higher int, unknown bool) {
	header := &cert.Header
	if !b.isOrphans(cert) {
		return 0, false
	}
	for _, known := range b.certs {
		if known.Header.Fork == header.Fork && Rank(known.Certificate, cert) >= 0 {
			higher++
			if known.Header.Tip == header.Tip {
				return 0, false
			}
		}
	}
	return higher, true
}

// outranksOwn reports whether cert would become its fork's best commit whose batches are here.
func (b *Book) outranksOwn(cert *chain.Certificate) bool {
	own := b.BestOwn(cert.Header.Fork)
	return b.has(cert.Header.Tip) && (own == nil || Rank(own.Certificate, cert) < 0)
}

// BestOwn returns a fork's best commit whose batches are here. This node's receipts depend on it.
func (b *Book) BestOwn(fork chain.Fork) *Cert {
	return b.Best(fork, func(o *Cert) bool { return o.Step == chain.Precommit && b.has(o.Header.Tip) })
}

// has is Holds for a batch that may be off the chain. The anchored state stands in only for the chain's own.
func (b *Book) has(ref chain.BatchRef) bool {
	batch, found := b.view.Batches.Find(ref.ID)
	return found && b.view.Batches.Holds(ref) && batch.Header.Seq == ref.Seq && (batch.Stored || !batch.Passed)
}

// Best returns a fork's highest orphan that matches, or nil. With no test, any matches.
func (b *Book) Best(fork chain.Fork, match func(*Cert) bool) *Cert {
	for _, o := range b.certs {
		if o.Header.Fork == fork && (match == nil || match(o)) {
			return o
		}
	}
	return nil
}

// Keep files a verified certificate, and reports whether it was new.
func (b *Book) Keep(cert *chain.Certificate) bool {
	if !b.IsNew(cert) {
		return false
	}
	fork, kept := cert.Header.Fork, &Cert{Certificate: cert}
	// One certificate a tip is enough, but a commit also says that receipts were given.
	b.certs = slices.DeleteFunc(b.certs, func(known *Cert) bool {
		if known.Header.Fork != fork || known.Header.Tip != cert.Header.Tip {
			return false
		}
		kept.Parted, kept.Stage = known.Parted, known.Stage.afterChange()
		return known.Step <= cert.Step
	})
	at, _ := slices.BinarySearchFunc(b.certs, cert,
		func(known *Cert, cert *chain.Certificate) int { return Rank(cert, known.Certificate) })
	b.certs = slices.Insert(b.certs, at, kept)

	// The best commit that is here has a place beside the others. If it took one of theirs, that one would be news for ever.
	own, places := b.BestOwn(fork), 0
	b.certs = slices.DeleteFunc(b.certs, func(o *Cert) bool {
		if o.Header.Fork != fork {
			return false
		}
		places++
		return places > KeptPerFork && o != own
	})
	return true
}

// Raises reports whether a certificate would change its fork's best tip.
func (b *Book) Raises(cert *chain.Certificate) bool {
	best := b.Best(cert.Header.Fork, nil)
	return best == nil || (best.Header.Tip != cert.Header.Tip && Rank(best.Certificate, cert) < 0)
}

// OldCursors gives the sets that could have committed a block beyond the best known of each abandoned fork.
func (b *Book) OldCursors() (cursors []uint64) {
	for fork := b.view.Origin().Fork; fork < b.view.Fork; fork++ {
		best := b.Best(fork, nil)
		if best == nil {
			cursors = append(cursors, b.view.FirstCursor(fork))
			continue
		}
		if cursors = append(cursors, best.Header.Cursor); best.Step == chain.Prevote {
			cursors = append(cursors, best.Header.SetCursor)
		}
	}
	return cursors
}

// Tips returns those of the abandoned blocks with a certificate of at least the given step, highest first.
func (b *Book) Tips(least chain.Step) (tips []chain.BatchRef) {
	for _, o := range b.certs {
		if o.Step >= least {
			tips = append(tips, o.Header.Tip)
		}
	}
	return tips
}
