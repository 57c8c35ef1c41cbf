package store

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/trie"
)

// JudgeHead says why a transaction could not follow the head state, whatever the time and the rations.
func (b *Store) JudgeHead(t *tx.Signed) tx.Refusal {
	refusal, _ := b.head.Load().Judge(t)
	return refusal
}

// JudgeFinal is JudgeHead for the final state, where a closed refusal is for good.
func (b *Store) JudgeFinal(t *tx.Signed) tx.Refusal {
	refusal, _ := b.readableFinal().Judge(t)
	return refusal
}

// FinalRecords shows some of an account's lasting records as of an anchored block.
type FinalRecords struct {
	Block   chain.Header      `json:"block"`
	Batch   chain.BatchHeader `json:"batch"`
	Records *tx.Proof         `json:"records"`
}

// ProveRecords proves an account's lasting records in the final state. Its errors are those of ProveAccount, and trie.ErrTooLarge.
func (b *Store) ProveRecords(address chain.Key, queries ...tx.Query) (*FinalRecords, error) {
	return b.ProveRecordsWithin(address, trie.MaxProofBytes, nil, queries...)
}

// ProveRecordsWithin is ProveRecords for up to room bytes of records, and for a page of grants and holds if there is a cursor.
func (b *Store) ProveRecordsWithin(address chain.Key, room int, page *tx.Cursor, queries ...tx.Query) (*FinalRecords, error) {
	b.lockHashedFinal()
	final, batch, err := b.restingFinal()
	if err != nil {
		b.finalMu.Unlock()
		return nil, err
	}
	records := &FinalRecords{Block: b.finalBlock, Batch: batch}
	prove, exists := final.ProveRecordsWithin(address, room, page)
	b.finalMu.Unlock()
	if !exists {
		return nil, fmt.Errorf("account %s: %w", address, ErrNotFound)
	}
	records.Records, err = prove(queries...)
	if err != nil {
		return nil, err
	}
	return records, nil
}
