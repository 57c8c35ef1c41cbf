// Package tx owns transactions: their bytes, how they are built and signed, the entries that a batch
// holds for one, and the records and proofs that the ledger keeps. See docs/transactions.md.
//
// A wallet makes a Draft, has it signed, and sends each Step. A node calls Decode, and then Verify.
package tx
