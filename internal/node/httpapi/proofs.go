package httpapi

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"unsafe"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/internal/payments/store"
)

// A prover gives receipts, and the proofs of payments, orders and accounts.
type prover struct {
	*backend
	// evidence holds what the proofs of one batch or block share. It is apart from the reader's cache, since one large batch in JSON would push it all out.
	evidence *cache
	logView  atomic.Pointer[logView]
}

func (pr *prover) getProof(c *call) error {
	return pr.sendProof(c, func(_ chain.Hash, p *receiptproof.Proof) (any, error) { return p, nil })
}

func (pr *prover) sendProof(c *call, answer func(chain.Hash, *receiptproof.Proof) (any, error)) error {
	var id chain.Hash
	if err := c.pathValue("id", &id); err != nil {
		return err
	}
	headers, err := c.count("headers", math.MaxInt, maxPage)
	if err != nil {
		return err
	}
	rows, err := c.rows()
	if err != nil {
		return err
	}
	return pr.whenSteady(c, func() error {
		p, err := pr.proveAnywhere(c, id, headers)
		if err == nil && rows != nil {
			p.Rows, err = pr.proveRows(c, &p.Batches[0], rows)
		}
		if err != nil {
			return about("payment", id, err)
		}
		return c.answer(func() (any, error) { return answer(id, p) })
	})
}

func (c *call) rows() (indexes []uint32, err error) {
	if c.query("rows") == "" {
		return nil, nil
	}
	for text := range strings.SplitSeq(c.query("rows"), ",") {
		index, err := strconv.ParseUint(text, 10, 32)
		if err != nil || len(indexes) == api.MaxProofRows || (indexes != nil && uint32(index) <= indexes[len(indexes)-1]) {
			return nil, api.Refuse(api.CodeBadRequest, "rows must be at most %d rising indexes with commas between them, so %.20q can't come next", api.MaxProofRows, text)
		}
		indexes = append(indexes, uint32(index))
	}
	return indexes, nil
}

func (pr *prover) proveRows(c *call, batch *chain.BatchHeader, indexes []uint32) (rows *receiptproof.Rows, err error) {
	if last := indexes[len(indexes)-1]; last >= batch.Count {
		return nil, api.Refuse(api.CodeBadRequest, "the proof's batch has %d payments, so it has no row %d", batch.Count, last)
	}
	var tree *receiptproof.Tree
	if id := batch.ID(); pr.past.Past == nil || pr.Store.HasBody(id) {
		tree, err = pr.recentTree(c, id, batch.Count)
	} else {
		err = c.work(func() error { tree, err = pr.past.Past.Tree(id); return err })
	}
	if err == nil {
		err = c.work(func() error { rows, err = tree.Prove(indexes); return err })
	}
	if errors.Is(err, store.ErrNotFound) {
		return nil, history.ErrBusy // it has just been pruned
	}
	return rows, err
}

func (pr *prover) recentTree(c *call, id chain.Hash, count uint32) (tree *receiptproof.Tree, err error) {
	tree = &receiptproof.Tree{
		ChainID: pr.chainID, Count: count, GroupHeight: chain.ReceiptGroupHeight,
		Read: func(first, count int) ([]byte, error) { return pr.Store.Entries(id, first, count) },
	}
	key := cacheKey{id, asTops}
	if groups := pr.Store.ReceiptGroups(id); groups != nil && pr.evidence.get(key) == nil {
		pr.evidence.put(key, chain.NewMerkleTree(groups), treeBytes(len(groups)))
	}
	if count > 1<<chain.ReceiptGroupHeight {
		tree.Tops, err = cached(pr.backend, pr.evidence, c, id, asTops, func(b *chain.Batch) (chain.MerkleTree, int) {
			tops := slices.Clone(b.ReceiptTree(pr.chainID)[chain.ReceiptGroupHeight:]) // or the lower levels would stay too
			return tops, treeBytes(len(tops[0]))
		})
	}
	return tree, err
}

func treeBytes(leaves int) int { return 2 * len(chain.Hash{}) * leaves }

// proveAnywhere proves an outcome from recent history or the archive, with up to so many headers.
func (pr *prover) proveAnywhere(c *call, id chain.Hash, headers int) (*receiptproof.Proof, error) {
	p, err := pr.prove(c, id)
	p, err = archive.OrArchived(pr.past.Past, p, err, func() (old *receiptproof.Proof, err error) {
		err = c.work(func() error { old, err = pr.past.ProveArchived(id, headers); return err })
		return old, err
	})
	if err != nil {
		return nil, err
	}
	p.Batches = p.Batches[:min(len(p.Batches), headers)]
	return p, nil
}

var errNoProofOfDrop = api.Refuse(api.CodeDropped, "the transaction is dropped, which has no proof; another signing may have paid its order, so look that up")

// prove returns history.ErrBusy if a reset or pruning comes between its steps.
func (pr *prover) prove(c *call, id chain.Hash) (*receiptproof.Proof, error) {
	var record history.Record
	err := c.work(func() (err error) {
		record, err = pr.History.Record(id)
		return err
	})
	if err != nil {
		return nil, err
	}
	receipt := record.Receipt
	p := &receiptproof.Proof{Payment: record.Payment}
	var first chain.BatchHeader
	switch {
	case !receipt.Status.Decided():
		return nil, api.Refuse(api.CodeNoProof, "payment %s is %s, so there is no outcome to prove yet", id, receipt.Status)
	case receipt.Height != 0:
		first, err = pr.proveInclusion(c, p, &receipt)
	case !record.Payment.Signed() || record.Payment.Attached != nil:
		return nil, errNoProofOfDrop
	case record.Rival != nil:
		first, err = pr.proveInclusion(c, p, record.Rival)
	default:
		err = c.work(func() (err error) {
			first, err = pr.proveUnused(p)
			return err
		})
	}
	if errors.Is(err, store.ErrNotFound) {
		return nil, history.ErrBusy // its batch has just been pruned
	} else if err != nil {
		return nil, err
	}
	var block *chain.Header
	if receipt.Status.Settled() {
		block, err = pr.attachAnchored(c, p, first.Seq)
	} else {
		p.Parent = record.Parent
		block, err = pr.attachCertificate(c, p, &receipt)
	}
	if err != nil {
		return nil, err
	}
	err = c.work(func() (err error) {
		p.Batches, err = pr.batchesFrom(first, block.Tip)
		return err
	})
	if errors.Is(err, history.ErrBusy) && receipt.Height != 0 && receipt.Height < pr.History.Chain().FirstHeight {
		return nil, fmt.Errorf("%w: it holds the payment, but skipped the block that was anchored with it, so ask another node or an archive for the proof", history.ErrGone)
	}
	return p, err
}

func (pr *prover) proveInclusion(c *call, p *receiptproof.Proof, at *chain.Receipt) (chain.BatchHeader, error) {
	header, kept := pr.Store.BatchHeader(at.Batch)
	if !kept {
		return header, store.ErrNotFound
	}
	tree, err := pr.recentTree(c, at.Batch, header.Count)
	if err == nil {
		err = c.work(func() error { p.Inclusion, err = tree.Include(at.Index); return err })
	}
	if err == nil && at.ID != p.Payment.ID(pr.chainID) {
		p.Inclusion.Rival = new(chain.Payment)
		*p.Inclusion.Rival, _, err = pr.Store.Entry(at.Batch, int(at.Index))
	}
	return header, err
}

// proveUnused shows from the final state that a payment never entered.
func (pr *prover) proveUnused(p *receiptproof.Proof) (chain.BatchHeader, error) {
	prove := pr.proveUnusedNonce
	if p.Payment.Kind().NamesOrder() {
		prove = pr.proveUnusedOrder
	}
	header, err := prove(p)
	if errors.Is(err, store.ErrNotFound) {
		err = api.Refuse(api.CodeNoProof, "the payment expired, but a reset undid the opening of its sender's account, and an account's absence can't be proved")
	}
	return header, err
}

func (pr *prover) proveUnusedOrder(p *receiptproof.Proof) (chain.BatchHeader, error) {
	final, view, err := readTable(pr.Store.ProveOrders, p.Payment.From, p.Payment.Since(), p.Payment.OrderKey().Ranges()...)
	if err != nil {
		return chain.BatchHeader{}, err
	}
	if _, err := view.Drops(&p.Payment); err != nil {
		return chain.BatchHeader{}, api.Refuse(api.CodeNoProof, "the payment is in none of this node's batches, but the ledger's table can't show that: %v", err)
	}
	p.Orders = &final.Orders
	return final.Batch, nil
}

func (pr *prover) proveUnusedNonce(p *receiptproof.Proof) (chain.BatchHeader, error) {
	account, err := pr.Store.ProveAccount(p.Payment.From)
	if err != nil {
		return chain.BatchHeader{}, err
	}
	if sender, err := account.Verify(p.Payment.From); err != nil || (sender.UsedNonces() && sender.Nonce > p.Payment.Nonce) {
		return chain.BatchHeader{}, history.ErrBusy // a rival is being anchored, and will be the proof
	}
	p.Account = &account.Account
	return account.Batch, nil
}

// attachCertificate visits the replica's loop once for each block.
func (pr *prover) attachCertificate(c *call, p *receiptproof.Proof, at *chain.Receipt) (*chain.Header, error) {
	key := cacheKey{chain.Digest("block", nil, uint64(at.Fork), uint64(at.Height)), asCertificate}
	if p.Certificate, _ = pr.evidence.get(key).(*chain.Certificate); p.Certificate != nil {
		return &p.Certificate.Header, nil
	}
	var read func() (*chain.Certificate, error)
	var ok bool
	if err := pr.OnLoop(c.r.Context(), func(r Replica) { read, ok = r.Certificate(at.Height) }); err != nil {
		return nil, errStopping
	}
	if !ok {
		return nil, history.ErrBusy
	}
	var err error
	if p.Certificate, err = read(); err != nil {
		return nil, err
	}
	if p.Certificate.Header.Fork == at.Fork { // a reset may have come between
		pr.evidence.put(key, p.Certificate, 2*len(chain.Signature{})*len(p.Certificate.Signatures))
	}
	return &p.Certificate.Header, nil
}

// attachAnchored finds the first accepted proof that reaches a batch.
func (pr *prover) attachAnchored(c *call, p *receiptproof.Proof, seq uint64) (_ *chain.Header, err error) {
	if p.Anchored, err = pr.firstAnchored(c, func(block *chain.Header) bool { return block.Tip.Seq >= seq }); err != nil {
		return nil, err
	}
	return p.Anchored.Proof, nil
}

// batchesFrom returns the headers from first up to tip, which the caller must not change. All the proofs in a carry lead to one tip,
// so they share a long walk. Its length is rounded up to a power of two, which keeps those walks few.
func (pr *prover) batchesFrom(first chain.BatchHeader, tip chain.BatchRef) ([]chain.BatchHeader, error) {
	const shortWalk = 64
	if tip.Seq < first.Seq {
		return nil, history.ErrBusy
	}
	needed := tip.Seq - first.Seq + 1
	doublings := bits.Len64(needed - 1)
	key := cacheKey{tip.ID, asAncestors + form(doublings)}
	var headers []chain.BatchHeader
	if needed <= shortWalk {
		headers = pr.ancestors(tip, needed)
	} else if headers, _ = pr.evidence.get(key).([]chain.BatchHeader); uint64(len(headers)) < needed {
		headers = pr.ancestors(tip, 1<<doublings)
		pr.evidence.put(key, headers, cap(headers)*int(unsafe.Sizeof(first)))
	}
	if from := len(headers) - int(needed); from >= 0 && headers[from] == first {
		return slices.Clip(headers[from:]), nil
	}
	return nil, history.ErrBusy
}

// ancestors returns up to so many stored headers that end at tip.
func (pr *prover) ancestors(tip chain.BatchRef, most uint64) (headers []chain.BatchHeader) {
	for range most {
		header, ok := pr.Store.BatchHeader(tip.ID)
		if !ok {
			break
		}
		headers, tip = append(headers, header), header.ParentRef()
	}
	slices.Reverse(headers)
	return headers
}
