// Package txmodel tells random stories about one payer: its devices, a wallet of an earlier release, a thief and a merchant.
// The ledger, its proofs and the transactions' bytes are the real ones. The wallets are models, and no signature is checked.
//
// Whatever was signed may enter at any time, in any order. Devices crash at any step, and read stale proofs. A reset replays
// all, some or none of what it revokes. The table keeps two to six records, a node may hide a stamp, and the old book gets lost.
// Each step has one row. The package has only tests.
package txmodel
