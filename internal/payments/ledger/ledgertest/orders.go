package ledgertest

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/rules"
)

// WithOrders gives a new model a table of the given size, and makes its Traffic draw orders too.
func (m *Model) WithOrders(size int) *Model {
	m.Rules.OrderTable, m.Orders, m.drawsOrders = cmp.Or(size, m.Rules.OrderTable), rules.NewOrders(size), true
	return m
}

func (m *Model) annex() chain.Hash {
	index := map[chain.Key]uint64{}
	for i, address := range m.Order {
		index[address] = uint64(i)
	}
	var trail chain.Hash
	var records, last uint64
	for _, span := range m.Orders.Spans {
		count := uint64(len(span.Records))
		trail = chain.Digest("kestrel/span/v1", []chain.Hash{trail, spanTop(span, index)}, records, last, count, span.Start, span.Last)
		records, last = records+count, span.Last
	}
	orders := chain.Digest("kestrel/orders/v1", []chain.Hash{trail}, records, last, m.Orders.Floor, uint64(len(m.Orders.Spans)-m.Orders.Forgotten))
	if records == 0 {
		orders = chain.Hash{}
	}
	return chain.Digest("kestrel/annex/v1", []chain.Hash{orders, m.amendments, m.supply(index)})
}

func spanTop(span rules.Span, index map[chain.Key]uint64) chain.Hash {
	var records [][]byte
	for _, r := range span.Records {
		outcome := r.Kind + 1
		if r.Kind == rules.Pay && r.Paid {
			outcome = 0
		}
		packed := new(big.Int)
		for _, field := range [][2]uint64{{index[r.Payer], 32}, {r.Series, 21}, {r.Number, 49}, {r.Second - span.Start, 13}, {r.Second - r.Since, 11}, {outcome, 2}} {
			packed.Lsh(packed, uint(field[1])).Add(packed, new(big.Int).SetUint64(field[0]))
		}
		records = append(records, packed.FillBytes(make([]byte, 16)))
	}
	slices.SortFunc(records, bytes.Compare)
	var leaves []chain.Hash
	for leaf := range slices.Chunk(records, 16) {
		leaves = append(leaves, sha256.Sum256(append([]byte("kestrel/records/v1"), slices.Concat(leaf...)...)))
	}
	return chain.NewMerkleTree(leaves).Root()
}

// asOrder turns a payment into one that names an order. There are few enough of those that they often meet.
func (m *Model) asOrder(rng *rand.Rand, p chain.Payment, second uint64, ids int) chain.Payment {
	order := chain.Order{Payer: p.From, ID: fmt.Sprint(rng.IntN(ids)), Series: []string{"", "", "a", "b"}[rng.IntN(4)]}
	since := second - rng.Uint64N(4)
	if rng.IntN(6) == 0 {
		since = []uint64{second + 1, second - 1200, second - 1201, m.Orders.Floor, m.Orders.Floor + 1}[rng.IntN(5)]
	}
	switch sender := m.Accounts[p.From]; {
	case rng.IntN(20) == 0 || (!sender.TakesOrders() && rng.IntN(2) == 0):
		return chain.Conversion(p.From, sender.Nonce+rng.Uint64N(8)/7, since)
	case rng.IntN(10) == 0:
		return order.Void(since)
	case rng.IntN(15) == 0:
		return order.Stop(since)
	}
	p = order.Pay(p.To, p.Amount, p.Reference, since)
	if rng.IntN(20) == 0 {
		p.Nonce += rng.Uint64N(4) << 49
	}
	return p
}
