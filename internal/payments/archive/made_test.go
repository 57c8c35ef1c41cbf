package archive

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

// A madeChain is a Source of anchored blocks of any size. No ledger stands behind it, and its payments are not signed.
type madeChain struct {
	genesis *chain.Genesis
	chainID chain.Hash
	anchor  *keys.Private
	random  *rand.Rand
	nonces  []uint64

	// blocks starts at the oldest that it still has.
	blocks   []chain.Header
	batches  map[chain.Hash]*chain.Batch
	anchored []anchor.Entry
}

const madeAt = chain.Time(1_800_000_000_000)

func newMadeChain(accounts int) *madeChain {
	m := &madeChain{anchor: keys.TestWallet("anchor", 0), random: rand.New(rand.NewPCG(1, 2)), nonces: make([]uint64, accounts)}
	m.genesis = &chain.Genesis{Name: "made", Time: madeAt, Anchor: m.anchor.Public()}
	m.chainID, m.blocks = m.genesis.ChainID(), []chain.Header{m.genesis.Header()}
	m.batches = map[chain.Hash]*chain.Batch{m.blocks[0].Tip.ID: {Header: m.genesis.Batch()}}
	return m
}

func account(i int) (key chain.Key) {
	binary.BigEndian.PutUint64(key[:], uint64(i))
	return key
}

// block adds a block with batches of these sizes, a second apart. Account 0 is an exchange, which gets a hundredth of all payments.
func (m *madeChain) block(sizes ...int) {
	parent := m.blocks[len(m.blocks)-1]
	tip := parent.Tip
	for _, size := range sizes {
		body := make([]byte, 0, size*chain.EntrySize)
		for range size {
			from, to := m.random.IntN(len(m.nonces)), m.random.IntN(len(m.nonces))
			if m.random.IntN(100) == 0 {
				to = 0
			}
			body = chain.AppendEntry(body, &chain.Payment{From: account(from), To: account(to), Amount: 1, Nonce: m.nonces[from]}, chain.ResultOf(m.random.IntN(10) > 0))
			m.nonces[from]++
		}
		batch := chain.NewBatch(m.chainID, tip, madeAt+chain.Time(1000*(tip.Seq+1)), body, chain.Hash{})
		tip = batch.Header.Ref()
		m.batches[tip.ID] = batch
	}
	m.blocks = append(m.blocks, chain.Header{Height: parent.Height + 1, Parent: parent.Hash(), Tip: tip})
}

// prove anchors the newest block.
func (m *madeChain) prove() {
	entry := anchor.Entry{Index: uint64(len(m.anchored)), Proof: new(m.blocks[len(m.blocks)-1])}
	entry.Signature = m.anchor.Sign(entry.Digest(m.chainID))
	m.anchored = append(m.anchored, entry)
}

// forget drops all that is before the newest block.
func (m *madeChain) forget() {
	newest := m.blocks[len(m.blocks)-1]
	m.blocks, m.anchored, m.batches = []chain.Header{newest}, nil, map[chain.Hash]*chain.Batch{newest.Tip.ID: m.batches[newest.Tip.ID]}
}

// between returns a source with only the blocks after one height, through another.
func (m *madeChain) between(after, through chain.Height) *madeChain {
	part := *m
	part.blocks = m.blocks[after : through+1]
	return &part
}

func (m *madeChain) Outline(_ context.Context, after chain.Height) (*Outline, error) {
	after = max(after, m.blocks[0].Height)
	var anchored []anchor.Entry
	for _, entry := range m.anchored {
		if after < entry.Proof.Height && entry.Proof.Height <= m.blocks[len(m.blocks)-1].Height {
			anchored = append(anchored, entry)
		}
	}
	blocks := m.blocks[min(int(after-m.blocks[0].Height), len(m.blocks)):]
	return NewOutline(blocks, anchored, func(ref chain.BatchRef) (chain.BatchHeader, error) { return m.batches[ref.ID].Header, nil })
}

func (m *madeChain) Blocks(_ context.Context, top chain.Header) ([]chain.Header, error) {
	end := slices.Index(m.blocks, top) + 1
	return m.blocks[max(end-PageBlocks, 0):end], nil
}

func (m *madeChain) nextProof(_ context.Context, after chain.Height) *anchor.Entry {
	if i := slices.IndexFunc(m.anchored, func(e anchor.Entry) bool { return e.Proof.Height > after }); i >= 0 {
		return &m.anchored[i]
	}
	return nil
}

func (m *madeChain) Ancestors(_ context.Context, of chain.BatchRef) (page []chain.BatchHeader, err error) {
	for batch := m.batches[of.ID]; batch != nil && len(page) < 2; batch = m.batches[batch.Header.Parent] {
		page = append(page, batch.Header)
	}
	return page, nil
}

func (m *madeChain) Body(_ context.Context, header *chain.BatchHeader) ([]byte, error) {
	return m.batches[header.ID()].Content(), nil
}

func (m *madeChain) open(dir disk.Dir) *Archive {
	a := must.Get(Open(context.Background(), Config{Log: quiet, Genesis: m.genesis, Verifier: keys.Verifier{}, Dir: dir}))
	a.AllowPacking()
	return a
}

func (m *madeChain) checker() receiptproof.Checker {
	return receiptproof.Checker{ChainID: m.chainID, Anchor: m.genesis.Anchor, Verifier: keys.Verifier{}}
}
