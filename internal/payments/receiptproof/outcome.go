package receiptproof

import (
	"errors"

	"harbor.example/kestrel/chain"
)

// outcome returns the receipt that holds if the first batch is anchored.
func (c Checker) outcome(p *Proof, id chain.Hash) (receipt chain.Receipt, err error) {
	batch, in := &p.Batches[0], p.Inclusion
	receipt = chain.Receipt{ID: id, Status: chain.StatusDropped}
	switch {
	case (in == nil || in.Rival != nil) && !p.Payment.Kind().BySender():
		// Such entries share their sender and nonce with others, and no account counts them.
		err = errors.New("only its own place in a batch says anything of an entry that no sender signs")
	case in == nil && p.Account != nil && p.Orders == nil:
		receipt.Reason, err = unusedNonce(&p.Payment, batch, p.Account)
	case in == nil && p.Account == nil && p.Orders != nil:
		receipt.Reason, err = unusedOrder(&p.Payment, batch, p.Orders)
	case in == nil || p.Account != nil || p.Orders != nil:
		err = errors.New("the proof must have just one of an inclusion, an account and orders")
	case in.Rival != nil:
		receipt.Reason, err = c.keptOut(&p.Payment, id, batch, in)
	default:
		receipt.Batch, receipt.Index, receipt.Time, receipt.Reason = batch.ID(), in.Index, batch.Time, chain.ReasonInsufficientFunds
		if in.Paid {
			receipt.Status, receipt.Reason = chain.StatusFinal, ""
		}
		err = in.check(id, batch)
	}
	return receipt, err
}

func (in *Inclusion) check(id chain.Hash, batch *chain.BatchHeader) error {
	root, ok := chain.MerkleRoot(chain.ReceiptLeaf(id, in.Result()), uint64(in.Index), in.Path)
	if !ok || in.Index >= batch.Count || root != batch.ReceiptsRoot {
		return errors.New("the Merkle path does not lead to the batch's receipts root")
	}
	return nil
}

func (c Checker) keptOut(p *chain.Payment, id chain.Hash, batch *chain.BatchHeader, in *Inclusion) (chain.Reason, error) {
	rivalID := in.Rival.ID(c.ChainID)
	reason, excludes := in.Rival.Excludes(p, batch.Time, in.Paid)
	if rivalID == id || !excludes {
		return "", errors.New("the rival is not a different payment with the same sender and nonce or order")
	}
	return reason, in.check(rivalID, batch)
}

func unusedNonce(p *chain.Payment, batch *chain.BatchHeader, proof *chain.AccountProof) (chain.Reason, error) {
	account, err := proof.Verify(batch.LedgerRoot, p.From)
	switch {
	case err != nil:
		return "", err
	case p.Kind() == chain.KindNonce && account.Converted() && !account.UsedNonces():
		return chain.ReasonConverted, nil
	case !p.ExpiredAt(batch.Time):
		return "", errors.New("the batch is not dated past the payment's expiry")
	case account.Nonce > p.Nonce:
		return "", errors.New("the payment's nonce is used, perhaps by the payment itself")
	}
	return chain.ReasonExpired, nil
}

func unusedOrder(p *chain.Payment, batch *chain.BatchHeader, proof *chain.OrderProof) (chain.Reason, error) {
	view, err := proof.Verify(batch, p.From)
	if err != nil {
		return "", err
	}
	return view.Drops(p)
}
