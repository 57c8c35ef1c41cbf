package load

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// leastRebuilt is the size from which a batch is rebuilt even if the nodes still have it, since their JSON is slow to make and read.
const leastRebuilt = 4096

// A Walker reads the chain from nodes, and from a record's transcript where they have pruned it or would be slow.
type Walker struct {
	client     *Client
	nodes      []string
	transcript Transcript
	rebuilder  func() *rebuilder
	// final is the last block that the load saw become so.
	final chain.Height
	// A load that has transacted leaves batches that no seed gives again.
	transacted bool
	chainID    chain.Hash
}

// Walker returns one for these nodes. The record may be nil.
func (c *Client) Walker(nodes []string, record *Record) *Walker {
	w := &Walker{client: c, nodes: nodes, rebuilder: sync.OnceValue(func() *rebuilder { return newRebuilder(record) })}
	if record != nil {
		w.transacted, w.chainID = record.Plan.Transactions > 0, record.ChainID
	}
	if record != nil && record.Transcript != nil {
		w.transcript = *record.Transcript
		w.transcript.Blocks = record.Transcript.standing()
		w.final = record.FinalHeight()
	}
	return w
}

// Contents are a batch's payments.
type Contents struct {
	api.Batch
	// Attached has its transactions' bytes.
	Attached []byte
	// Parties is set if the load's seed gave the payments again, with the IDs that a node listed. They then have no signatures.
	Parties []Parties
}

// Parties are the indexes of a payment's two test wallets. The payee may be NoWallet.
type Parties struct{ Sender, Payee uint32 }

// Walk visits the blocks from height 1 through last, and then all their batches, in order, unless onBatch
// is nil. It spreads the reading over the nodes, and fails only if none has an answer. A block is kept if a node gave it.
func (w *Walker) Walk(ctx context.Context, last chain.Height, onBlock func(b *api.Block, kept bool), onBatch func(*Contents)) error {
	type found struct {
		block api.Block
		kept  bool
	}
	var batches []chain.Hash
	err := readAhead(ctx, w.nodes, int(last), func(ctx context.Context, node string, i int) (found, error) {
		block, err := w.client.Block(ctx, node, chain.Height(i+1))
		if seen, ok := w.transcript.Blocks[chain.Height(i+1)]; ok && isGone(err) {
			// A reset may have discarded it since, and another node may still have its replacement.
			for n := 0; seen.Height > w.final && n < len(w.nodes); n++ {
				if block, err := w.client.Block(ctx, w.nodes[n], seen.Height); err == nil {
					return found{block, true}, nil
				}
			}
			return found{seen, false}, nil
		}
		return found{block, true}, err
	}, func(f found) {
		batches = append(batches, f.block.Batches...)
		onBlock(&f.block, f.kept)
	})
	if err != nil || onBatch == nil {
		return err
	}
	return w.Read(ctx, batches, onBatch)
}

// Read visits some batches in order.
func (w *Walker) Read(ctx context.Context, batches []chain.Hash, visit func(*Contents)) error {
	return readAhead(ctx, w.nodes, len(batches), func(ctx context.Context, node string, i int) (*Contents, error) {
		id := batches[i]
		outline := w.transcript.Batches[id]
		if outline != nil && len(outline.Numbers) >= leastRebuilt {
			if rebuilt := w.rebuilder().rebuild(id, outline); rebuilt != nil {
				return rebuilt, nil
			}
		}
		if whole := w.transcript.Whole[id]; whole != nil {
			return contentsOf(w.chainID, id, whole), nil
		}
		if w.transacted && outline == nil {
			if large, _ := w.client.stored(ctx, node, id, leastRebuilt); large != nil {
				return contentsOf(w.chainID, id, large), nil
			}
		}
		batch, err := w.client.Contents(ctx, node, id)
		if outline != nil && err != nil {
			if rebuilt := w.rebuilder().rebuild(id, outline); rebuilt != nil {
				return rebuilt, nil
			}
		}
		return batch, err
	}, visit)
}

func isGone(err error) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.Cause.Code == api.CodeGone
}

// readAhead reads items side by side, and visits them in order.
func readAhead[T any](ctx context.Context, nodes []string, count int,
	read func(ctx context.Context, node string, i int) (T, error), visit func(T)) error {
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
				a.value, a.err = read(ctx, nodes[(i+try)%len(nodes)], i)
				if a.err == nil || !pause(ctx, retryGap) {
					break
				}
			}
			done <- a
		}()
		return done
	}
	width := min(2*runtime.GOMAXPROCS(0), 4*len(nodes), 12)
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
		visit(a.value)
	}
	return nil
}
