// Package keeper fills a wallet's book with what nodes and the anchor prove. It signs nothing, and sends nothing.
package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/client/internal/trust"
)

// A Keeper fills a book with what nodes and the anchor prove. It signs nothing, and sends nothing.
type Keeper struct {
	nodes *nodes.Set
	trust *trust.Checker
	prove Prover
	find  Finder
	payer chain.Key
	shelf *book.Shelf
	// overstayed has the nodes whose reading of the table has once been cut short.
	overstayed sync.Map
}

// A Prover holds a node to its word that some payments are anchored. It has proofs even with an error.
type Prover func(ctx context.Context, node string, rows []api.AccountPayment) ([]book.Proof, error)

// A Finder proves the payment behind one of the payer's records, if a node has it.
type Finder func(ctx context.Context, node string, r chain.OrderRecord) ([]book.Proof, error)

// New returns the keeper of a payer's book.
func New(set *nodes.Set, checker *trust.Checker, prove Prover, find Finder, payer chain.Key, shelf *book.Shelf) *Keeper {
	return &Keeper{nodes: set, trust: checker, prove: prove, find: find, payer: payer, shelf: shelf}
}

// ErrNeedsArchive means that the nodes have pruned what a book lacks.
var ErrNeedsArchive = errors.New("the nodes have pruned the blocks that would show what was paid; only an archive can tell, so name one among the nodes")

var errBehindBook = errors.New("it is behind what the wallet's book has seen")

// Save is for a step, which can't go on without its book.
func (k *Keeper) Save(ctx context.Context, f func(*book.Book)) error {
	return nodes.Halt(k.shelf.LastUse(ctx, f))
}

// Learn saves what some proofs show.
func (k *Keeper) Learn(ctx context.Context, proofs ...book.Proof) error {
	return k.Save(ctx, func(b *book.Book) {
		for _, o := range proofs {
			b.Learn(o)
		}
	})
}

// Consult is Save for a function that has an answer. A failure to save goes before the function's own error.
func Consult[T any](ctx context.Context, k *Keeper, f func(*book.Book) (T, error)) (answer T, refusal error) {
	err := k.Save(ctx, func(b *book.Book) { answer, refusal = f(b) })
	return answer, cmp.Or(err, refusal)
}

// Try is Consult for a function that has only an error.
func (k *Keeper) Try(ctx context.Context, f func(*book.Book) error) error {
	_, err := Consult(ctx, k, func(b *book.Book) (any, error) { return nil, f(b) })
	return err
}

// Holds reports whether something is true of the book.
func (k *Keeper) Holds(ctx context.Context, test func(*book.Book) bool) (bool, error) {
	return Consult(ctx, k, func(b *book.Book) (bool, error) { return test(b), nil })
}

// NeedsArchive is a step's error for something that its node has pruned.
func NeedsArchive(format string, values ...any) error {
	return nodes.Pruned{Cause: fmt.Errorf("%s: %w", fmt.Sprintf(format, values...), ErrNeedsArchive)}
}
