package test

import (
	"fmt"
	"math"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

// A story is a made-up chain with every key at hand, so that it can sign what no honest cluster would.
// Its numbers are past 2⁵³ where they can be, since JavaScript's own would round them.
type story struct {
	*anchortest.Chain
	set               *chain.Set
	payments          []chain.Payment
	receipts          chain.MerkleTree
	account           chain.AccountProof
	batches           []chain.BatchHeader
	parent, block     chain.Header
	checker           receiptproof.Checker
	challenge, logged chain.Hash
}

const (
	batchSecond = 1_800_000_000
	nextNonce   = 1<<60 + 1
	// Of the story's five payments, this one failed.
	overdraft = 3
)

func newStory(validators int) *story {
	s := &story{Chain: anchortest.New(validators, validators, time.Minute), challenge: chain.Hash{1}, logged: chain.Hash{2}}
	for i := range s.Genesis.Validators {
		s.Genesis.Validators[i].Address = fmt.Sprintf("node%d.example:7201", i)
	}
	s.account = chain.AccountProof{Total: 34, Leaf: 2, Path: []chain.Hash{{}, {3}}}
	for i := range 2 {
		s.account.Addresses = append(s.account.Addresses, devnettest.Wallet(i).Public())
		s.account.Accounts = append(s.account.Accounts, chain.Account{Balance: math.MaxUint64 - 2 - uint64(i), Nonce: nextNonce})
	}
	top, _ := chain.MerkleRoot(chain.HashLeaf(chain.HashAddresses(s.account.Addresses), s.account.Accounts), s.account.Leaf, s.account.Path)
	g := s.Genesis
	g.LedgerRoot, g.FeeAccount, g.MaxBatch = chain.LedgerRoot(top, s.account.Total), devnettest.Wallet(8).Public(), 1000
	s.ID, s.set, s.checker = g.ChainID(), g.Set(), receiptproof.NewChecker(g, keys.Verifier{})

	var leaves []chain.Hash
	for i := range uint64(5) {
		s.payments = append(s.payments, s.payment(nextNonce-5+i, math.MaxUint64-i))
		leaves = append(leaves, chain.ReceiptLeaf(s.payments[i].ID(s.ID), chain.ResultOf(i != overdraft)))
	}
	s.receipts = chain.NewMerkleTree(leaves)
	first := chain.BatchHeader{Parent: chain.Hash{4}, Seq: 7, Time: batchSecond*1000 + 999, Count: 5, ReceiptsRoot: s.receipts.Root(), LedgerRoot: g.LedgerRoot}
	s.batches = []chain.BatchHeader{first, {Parent: first.ID(), Seq: 8, Time: first.Time + 1, LedgerRoot: g.LedgerRoot}}
	s.parent = chain.Header{Fork: 2, Height: 10, Tip: first.ParentRef()}
	s.block = chain.Header{Fork: 2, Height: 11, Parent: s.parent.Hash(), Cursor: 5, SetCursor: 4, SetHash: s.set.Hash(), Tip: s.batches[1].Ref(), Carrying: true}
	return s
}

func (s *story) payment(nonce, expires uint64) chain.Payment {
	p := chain.Payment{To: devnettest.Wallet(1).Public(), Amount: 1<<53 + 1, Nonce: nonce, Expires: chain.Salted(expires, math.MaxUint64-nonce), Reference: math.MaxUint64 - 1}
	p.Sign(s.ID, devnettest.Wallet(0))
	return p
}

func (s *story) entry() *anchor.Entry {
	e := &anchor.Entry{Index: 9, Prev: s.logged, Time: batchSecond * 1000, Proof: &s.block}
	e.Signature = s.Anchor.Sign(e.Digest(s.ID))
	return e
}

// terms are those under which the story's block counts, but for the change.
func (s *story) terms(change func(*anchor.Terms)) *anchor.Terms {
	t := &anchor.Terms{
		Challenge: s.challenge, Log: anchor.Prefix{Len: 10, Hash: s.logged}, Fork: 2, Checkpoint: s.parent,
		Required: 3, Registrations: 6, Cursor: 4, Set: s.set,
	}
	change(t)
	t.SetHash = t.Set.Hash()
	t.ListValidators()
	t.Signature = s.Anchor.Sign(t.Digest(s.ID))
	return t
}

func (s *story) anchored(index int) receiptproof.Proof {
	inclusion := &receiptproof.Inclusion{Paid: index != overdraft, Index: uint32(index), Path: s.receipts.Path(index)}
	return receiptproof.Proof{Payment: s.payments[index], Inclusion: inclusion, Batches: s.batches, Anchored: s.entry()}
}

// certified puts the votes of so many validators in the place of a proof's anchor entry.
func (s *story) certified(p receiptproof.Proof, signers int, change func(*chain.Certificate)) receiptproof.Proof {
	p.Anchored, p.Parent, p.Certificate = nil, &s.parent, &chain.Certificate{Header: s.block, Round: 1, Step: chain.Precommit}
	change(p.Certificate)
	s.Sign(p.Certificate, s.set, signers)
	return p
}

// displaced claims that the story's second payment took p's place.
func (s *story) displaced(p chain.Payment) receiptproof.Proof {
	proof := s.anchored(1)
	proof.Payment, proof.Inclusion.Rival = p, &s.payments[1]
	return proof
}

func (s *story) expired(p chain.Payment) receiptproof.Proof {
	return receiptproof.Proof{Payment: p, Account: &s.account, Batches: s.batches, Anchored: s.entry()}
}

func asIs[T any](*T) {}
