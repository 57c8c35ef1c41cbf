package check

import (
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

// Proved sums up the sampled wallets that asked for the proofs of their final receipts.
type Proved struct {
	Verified int `json:"verified"`
	// Unanswered counts the receipts for which no node gave a proof.
	Unanswered int `json:"unanswered"`
	// Behind is how much later a wallet's own node said final than the first of the event streams, which stops the clocks.
	Behind Spread `json:"behind"`
}

// checkProofs verifies the sampled final receipts. It can't without the anchor's log.
func (j *judge) checkProofs() (verified, unanswered int) {
	for _, part := range j.Parts {
		for _, final := range part.Record.FinalReceipts {
			if final.Proof == nil {
				unanswered++
			} else if len(j.log.entries) == 0 {
				continue
			} else if err := j.verify(part.Record, &final); err != nil {
				j.add(Finality, "%s called payment %s final, but %v", final.Node, final.ID, err)
			} else {
				verified++
			}
		}
	}
	return verified, unanswered
}

func (j *judge) verify(r *load.Record, final *load.FinalReceipt) error {
	receipt := final.Receipt
	if err := j.verifyAnchored(r, final.Proof, final.ID, receipt); err != nil {
		return err
	}
	// A proof does not show the fork and height.
	if slices.ContainsFunc(r.Blocks, func(b load.Block) bool {
		return b.Fork == receipt.Fork && b.Height == receipt.Height && (!j.survived(&b) || !holds(r, &b, final.Number, receipt))
	}) {
		return errors.New("the block that the receipt names was discarded, or does not hold it")
	}
	return nil
}

// verifyAnchored follows a proof from the ID that the client signed to an entry that the anchor itself served.
func (j *judge) verifyAnchored(r *load.Record, p *receiptproof.Proof, id chain.Hash, receipt chain.Receipt) error {
	if p.Inclusion == nil || len(p.Batches) == 0 || p.Anchored == nil || p.Anchored.Proof == nil {
		return errors.New("its proof lacks a path, a batch or an anchored block")
	}
	if p.Payment.ID(r.ChainID) != id || receipt.ID != id {
		return errors.New("the receipt or its proof is of another payment")
	}
	batch := &p.Batches[0]
	root, ok := chain.MerkleRoot(chain.ReceiptLeaf(id, p.Inclusion.Result()), uint64(p.Inclusion.Index), p.Inclusion.Path)
	if !ok || !p.Inclusion.Paid || root != batch.ReceiptsRoot {
		return errors.New("its proof's path does not show that it paid")
	}
	if receipt.Batch != batch.ID() || receipt.Index != p.Inclusion.Index {
		return errors.New("its proof puts it in another place")
	}
	tip := batch.Ref()
	for _, next := range p.Batches[1:] {
		if next.ParentRef() != tip {
			return errors.New("its proof's batches do not follow one another")
		}
		tip = next.Ref()
	}
	if tip != p.Anchored.Proof.Tip {
		return errors.New("its proof's batches do not end at the anchored block")
	}
	log, entry := j.log.entries, p.Anchored
	if entry.Index >= uint64(len(log)) || log[entry.Index].Hash(r.ChainID) != entry.Hash(r.ChainID) || log[entry.Index].Signature != entry.Signature {
		return errors.New("its proof's entry is not in the anchor's log")
	}
	return nil
}
