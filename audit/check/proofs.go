package check

import (
	"crypto/sha256"
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

func (a *audit) checkProofs() {
	for _, proof := range a.Proofs {
		a.count("proofs")
		if flaw := a.flaw(proof); flaw != "" {
			a.violate(Proofs, "%s gave a proof of %v in which %s", a.who(proof.Call), proof.ID, flaw)
		}
	}
}

// flaw says why a wallet should not accept the proof. Certificates were checked with the other signatures.
func (a *audit) flaw(p record.Proof) string {
	var header spec.Header
	switch {
	case p.Payment.Digest(a.chain) != p.ID:
		return "the payment is another"
	case p.Transaction != nil && sha256.Sum256(p.Transaction) != p.Payment.Subject():
		return "the bytes are another transaction's"
	case len(p.Batches) == 0 || (p.Inclusion == nil) == (p.Account == nil) || (p.Certificate == nil) == (p.Anchored == nil):
		return "a part is missing or doubled"
	case p.Certificate != nil && (p.Inclusion == nil || p.Inclusion.Rival != nil):
		return "a mere certificate says that the payment is dropped"
	case p.Certificate != nil:
		if header = p.Certificate.Header; p.Certificate.Step != spec.Precommit {
			return "the certificate is no commit"
		}
	case p.Anchored.Proof == nil || p.Anchored.Index >= uint64(len(a.Log)) || p.Anchored.Link(a.chain) != a.Log[p.Anchored.Index].Link(a.chain):
		return "the entry is not in the anchor's log"
	default:
		header = *p.Anchored.Proof
	}
	tip := header.Tip.ID
	for _, batch := range slices.Backward(p.Batches) {
		if batch.ID() != tip {
			return "the batches don't lead to the block's tip"
		}
		tip = batch.Parent
	}
	if p.Inclusion != nil {
		return a.inclusionFlaw(p)
	}
	return a.expiryFlaw(p)
}

func (a *audit) inclusionFlaw(p record.Proof) string {
	in, id := p.Inclusion, p.ID
	if in.Rival != nil {
		if id = in.Rival.Digest(a.chain); id == p.ID || in.Rival.From != p.Payment.From || in.Rival.Nonce != p.Payment.Nonce {
			return "the rival is none"
		}
		a.count("proofs of a rival")
	}
	if in.Index >= p.Batches[0].Count || spec.MerkleClimb(spec.ReceiptLeaf(id, in.Paid, in.Opened), in.Index, in.Path) != p.Batches[0].ReceiptsRoot {
		return "the path does not reach the receipts root"
	}
	return ""
}

func (a *audit) expiryFlaw(p record.Proof) string {
	a.count("proofs of expiry")
	leaf, batch := p.Account, p.Batches[0]
	sender := slices.Index(leaf.Addresses, p.Payment.From)
	if sender < 0 || len(leaf.Accounts) != len(leaf.Addresses) || leaf.Accounts[sender].Nonce > p.Payment.Nonce || !p.Payment.ExpiredAt(batch.Time) {
		return "the payment has not expired with its nonce unused"
	}
	top := spec.MerkleClimb(spec.AccountsLeaf(leaf.Addresses, leaf.Accounts), leaf.Leaf, leaf.Path)
	if spec.LedgerRoot(top, leaf.Total) != batch.LedgerRoot {
		return "the path does not reach the ledger root"
	}
	return ""
}
