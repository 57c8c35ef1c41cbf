package receiptproof

import "harbor.example/kestrel/chain"

// A Tree is the top of a batch's receipt tree. It hashes the rest anew, a group of entries at a time, so it is small enough to keep.
type Tree struct {
	ChainID chain.Hash
	// Count is the batch's, and a group has 2^GroupHeight entries.
	Count       uint32
	GroupHeight int
	// Tops has a leaf for each group, unless there is only one.
	Tops chain.MerkleTree
	// Read returns a part of the batch's body.
	Read func(first, count int) ([]byte, error)
}

// Prove returns the proof of some entries, whose indexes must rise and be below Count.
func (t *Tree) Prove(indexes []uint32) (*Rows, error) {
	groups, size := map[uint32]chain.MerkleTree{}, uint32(1)<<t.GroupHeight
	results, leaves := make([]byte, len(indexes)), make([]chain.MerkleNode, len(indexes))
	var entries chain.Batch
	for i, index := range indexes {
		if group := index / size; groups[group] == nil {
			body, err := t.Read(int(group*size), int(min(size, t.Count-group*size)))
			if err != nil {
				return nil, err
			}
			entries = chain.Batch{Body: body}
			groups[group] = entries.ReceiptTree(t.ChainID)
		}
		results[i], leaves[i].Index = '0'+byte(entries.Result(int(index%size))), index
	}
	rows := &Rows{Results: string(results), Siblings: []chain.Hash{}}
	chain.MerkleJoin(leaves, chain.MerkleHeight(t.Count), func(depth int, index uint32) (sibling chain.Hash) {
		if width := size >> depth; width > 1 {
			sibling = groups[index/width].Node(depth, index%width)
		} else {
			sibling = t.Tops.Node(depth-t.GroupHeight, index)
		}
		rows.Siblings = append(rows.Siblings, sibling)
		return sibling
	})
	return rows, nil
}

// Include returns the proof of one entry.
func (t *Tree) Include(index uint32) (*Inclusion, error) {
	row, err := t.Prove([]uint32{index})
	if err != nil {
		return nil, err
	}
	return NewInclusion(chain.Result(row.Results[0]-'0'), index, row.Siblings), nil
}
