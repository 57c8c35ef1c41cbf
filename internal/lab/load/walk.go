package load

import (
	"context"
	"fmt"
	"runtime"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// Walk visits the blocks from height 1 through last, and then all their batches,
// in order, unless onBatch is nil. It spreads the reading over the nodes,
// and fails only if none has an answer.
func (c *Client) Walk(ctx context.Context, nodes []string, last chain.Height,
	onBlock func(*api.Block), onBatch func(*api.Batch)) error {
	var batches []chain.Hash
	err := readAhead(ctx, nodes, int(last), func(ctx context.Context, node string, i int) (api.Block, error) {
		return c.Block(ctx, node, chain.Height(i+1))
	}, func(block *api.Block) {
		batches = append(batches, block.Batches...)
		onBlock(block)
	})
	if err != nil || onBatch == nil {
		return err
	}
	return readAhead(ctx, nodes, len(batches), func(ctx context.Context, node string, i int) (api.Batch, error) {
		return c.Batch(ctx, node, batches[i])
	}, onBatch)
}

// readAhead reads items side by side, and visits them in order.
func readAhead[T any](ctx context.Context, nodes []string, count int,
	read func(ctx context.Context, node string, i int) (T, error), visit func(*T)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		value T
		err   error
	}
	start := func(i int) chan answer {
		done := make(chan answer, 1)
		go func() {
			var a answer
			for try := range 3 * len(nodes) {
				if a.value, a.err = read(ctx, nodes[(i+try)%len(nodes)], i); a.err == nil || !pause(ctx, retryGap) {
					break
				}
			}
			done <- a
		}()
		return done
	}
	width := min(2*runtime.GOMAXPROCS(0), 4*len(nodes), 16)
	var reads []chan answer
	for i := range count {
		for len(reads) < width && i+len(reads) < count {
			reads = append(reads, start(i+len(reads)))
		}
		a := <-reads[0]
		if a.err != nil {
			return fmt.Errorf("read the chain from its start: %w", a.err)
		}
		reads = reads[1:]
		visit(&a.value)
	}
	return nil
}
