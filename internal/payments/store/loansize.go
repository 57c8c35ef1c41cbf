package store

import (
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
)

// loanAllowance is how many accounts a lent state may have beyond twice those that are anchored. They are 400 MB to send.
// A hostile third can lend a state of any size, and a joiner that refuses an honest one only has to replay the orphans.
const loanAllowance = 1 << 23

// Lend returns a piece of a view. The first of a large one comes with proof of how many accounts are anchored.
func (b *Store) Lend(v *View, index uint64) (*SnapshotPiece, error) {
	piece, err := v.Piece(index)
	if err == nil && index == 0 && piece.Total > b.loanAllowance {
		piece.Anchored, _ = b.ProveAccount(b.rules.first.FeeAccount) // while that is busy, the joiner asks another
	}
	if err == nil && piece.Lasting.Sum().Bytes > b.loanAllowance*accountBytes {
		piece.AnchoredLasting, _ = b.ProveRecords(b.rules.first.FeeAccount)
	}
	return piece, err
}

// anchoredLasting returns the bytes of lasting records that a proof shows to be anchored, or 0.
func (d *Download) anchoredLasting(p *FinalRecords) uint64 {
	if p == nil || p.Records == nil || len(p.Records.Account.Addresses) == 0 {
		return 0
	}
	_, err := p.Records.Verify(&p.Batch, p.Records.Account.Addresses[0])
	if err != nil || !slices.ContainsFunc(d.anchored, func(block chain.Header) bool { return block.Tip == p.Batch.Ref() }) {
		return 0
	}
	return p.Records.Trie.Bytes
}

// checkLoan refuses a loan's first piece if the state is larger than anchored facts allow, or has rules or movements that the anchor's log lacks.
func (d *Download) checkLoan(piece *SnapshotPiece) error {
	most := d.loanAllowance
	if p := piece.Anchored; p != nil && len(p.Account.Addresses) > 0 {
		_, err := p.Verify(p.Account.Addresses[0])
		if err == nil && slices.ContainsFunc(d.anchored, func(block chain.Header) bool { return block.Tip == p.Block.Tip }) {
			most += 2 * p.Account.Total
		}
	}
	for i, a := range piece.Amendments {
		if !piece.Amendments.Restates(i) && !slices.Contains(d.enacted, a.Change) {
			return fmt.Errorf("a lent state is %w: %w", ErrInvalid, ErrNotEnacted)
		}
	}
	if err := d.admitSupply(piece.Supply); err != nil {
		return fmt.Errorf("a lent state is %w", err)
	}
	if piece.Total > most {
		return fmt.Errorf("a lent state of %d accounts is %w: anchored data allows %d", piece.Total, ErrInvalid, most)
	}
	if bytes, most := piece.Lasting.Sum().Bytes, d.loanAllowance*accountBytes+2*d.anchoredLasting(piece.AnchoredLasting); bytes > most {
		return fmt.Errorf("a lent state with %d bytes of lasting records is %w: anchored data allows %d", bytes, ErrInvalid, most)
	}
	if records := piece.Orders.Records(); records > d.mostRecords {
		return fmt.Errorf("a lent state with %d orders is %w: the rules allow %d", records, ErrInvalid, d.mostRecords)
	}
	return nil
}
