package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/trie"
)

// ProveWorths proves some accounts at a final block, from the data of a node that is not running. With none named, it proves all that have money.
func ProveWorths(h *home.Node, block chain.Header, accounts []chain.Key, each func(*tx.Worth) error) (err error) {
	lock, err := h.Lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	folder, err := disk.OS(filepath.Join(h.Path(home.DataDir), storeDir))
	if err != nil {
		return err
	}
	books, err := store.Open(folder, h.Genesis, func() (io.ReadCloser, error) {
		opening, err := h.OpenAccounts()
		if errors.Is(err, fs.ErrNotExist) {
			return nil, store.ErrNoOpening
		}
		return opening, err
	}, store.Options{DeferOpening: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, books.Close()) }()
	if err := books.Finalize(block); err != nil {
		return fmt.Errorf("this disk does not reach the block at which the chain closed, so try another node's: %w", err)
	}
	addresses := books.FinalAddresses()
	if len(accounts) > 0 {
		addresses = slices.Values(accounts)
	}
	for address := range addresses {
		worth, err := books.ProveWorth(address, trie.MaxClaimBytes, nil)
		if errors.Is(err, trie.ErrTooLarge) {
			worth, err = tx.GatherWorth(func(at tx.Cursor) (*tx.Worth, error) { return books.ProveWorth(address, trie.MaxProofBytes, &at) })
		}
		if err != nil {
			return fmt.Errorf("prove %s: %w", address, err)
		} else if worth.Batch.Ref() != block.Tip {
			return fmt.Errorf("this disk's ledger is at batch %d, and the chain closed at batch %d", worth.Batch.Seq, block.Tip.Seq)
		}
		_, sum, err := worth.Verify()
		if err == nil && (sum > 0 || len(accounts) > 0) {
			err = each(worth)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
