package replica

import "harbor.example/kestrel/chain"

// FinalHeaders returns up to limit final blocks in a row. They start at a height, or at the block that kept history starts after.
func (r *Replica) FinalHeaders(from chain.Height, limit int) (headers []chain.Header) {
	for height := max(from, r.chain.Oldest().Height); height <= r.chain.Final().Height && len(headers) < limit; height++ {
		b, _ := r.chain.Block(height)
		headers = append(headers, b.Header)
	}
	return headers
}
