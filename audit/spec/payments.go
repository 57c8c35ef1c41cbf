package spec

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Payment is a signed transfer.
type Payment struct {
	From      Hash      `json:"from"`
	To        Hash      `json:"to"`
	Amount    uint64    `json:"amount,string"`
	Nonce     uint64    `json:"nonce"`
	Expires   uint64    `json:"expires"`
	Reference uint64    `json:"reference,string"`
	Signature Signature `json:"signature"`
}

func (p Payment) Digest(chain Hash) Hash {
	return H("kestrel/payment/v1", []Hash{chain, p.From, p.To}, p.Amount, p.Nonce, p.Expires, p.Reference)
}

// AppendBytes adds the payment's 160 bytes, as a binary post and a batch's body have them.
func (p Payment) AppendBytes(data []byte) []byte {
	data = append(append(data, p.From[:]...), p.To[:]...)
	for _, n := range []uint64{p.Amount, p.Nonce, p.Expires, p.Reference} {
		data = binary.BigEndian.AppendUint64(data, n)
	}
	return append(data, p.Signature[:]...)
}

// ExpiredAt says whether a batch of this time, in milliseconds, is past the second that Expires names.
func (p Payment) ExpiredAt(millis uint64) bool { return millis/1000 > p.Expiry() }

// Salts is how many values the salt in Expires can take. It is bits 32 to 52.
const Salts = 1 << 21

// Expiry is Expires without its salt.
func (p Payment) Expiry() uint64 { return p.Expires - p.Expires>>32%Salts<<32 }

// Result is a payment in a batch.
type Result struct {
	Payment
	ID   Hash `json:"id"`
	Paid bool `json:"paid"`
	// Opened says that it also paid an opening fee.
	Opened bool `json:"opened,omitempty"`
}

// ReceiptLeaf is a result as the receipts tree holds it.
func ReceiptLeaf(id Hash, paid, opened bool) Hash {
	return H("kestrel/receipt", []Hash{id}, flag(paid)+flag(paid && opened))
}

// Batch is a batch as the HTTP API shows it.
type Batch struct {
	ID       Hash     `json:"id"`
	Parent   Hash     `json:"parent"`
	Payments []Result `json:"payments"`
}

// Hashes works out the two hashes by which a BatchHeader binds the payments.
func (b Batch) Hashes() (body, receipts Hash) {
	var data []byte
	var leaves []Hash
	for _, r := range b.Payments {
		data = append(r.AppendBytes(data), byte(flag(r.Paid)+flag(r.Opened)))
		leaves = append(leaves, ReceiptLeaf(r.ID, r.Paid, r.Opened))
	}
	return sha256.Sum256(data), MerkleRoot(leaves)
}

// BatchHeader is what a batch's ID is the hash of.
type BatchHeader struct {
	Parent       Hash   `json:"parent"`
	Seq          uint64 `json:"seq"`
	Time         uint64 `json:"time"`
	Count        uint64 `json:"count"`
	BodyHash     Hash   `json:"body_hash"`
	ReceiptsRoot Hash   `json:"receipts_root"`
	LedgerRoot   Hash   `json:"ledger_root"`
}

func (b BatchHeader) ID() Hash {
	return H("kestrel/batch/v1", []Hash{b.Parent, b.BodyHash, b.ReceiptsRoot, b.LedgerRoot}, b.Seq, b.Time, b.Count)
}

// The statuses of a receipt, and the reasons for Dropped.
const (
	Pending   = "pending"
	Committed = "committed"
	Failed    = "failed"
	Reverted  = "reverted"
	Final     = "final"
	Dropped   = "dropped"

	InsufficientFunds = "insufficient_funds"
	Replaced          = "replaced"
	Expired           = "expired"
)

// Settled says whether a receipt with this status never changes.
func Settled(status string) bool { return status == Final || status == Dropped }

// The reasons of a pending receipt.
const (
	GivenUp     = "given_up"
	Overdraft   = "overdraft"
	NewAccount  = "new_account"
	Unconverted = "needs_conversion"
	// Only a payment that would convert its key has these.
	RevokedFirst = "revoked_first"
	RevokedGap   = "revoked_gap"
)

// Receipt is what a node says of a payment.
type Receipt struct {
	ID     Hash   `json:"id"`
	Status string `json:"status"`
	Fork   uint64 `json:"fork"`
	Height uint64 `json:"height"`
	Batch  Hash   `json:"batch,omitzero"`
	Index  int    `json:"index"`
	Reason string `json:"reason,omitempty"`
	Fee    uint64 `json:"fee,string,omitempty"`
}

// Proof is a node's evidence for a payment's outcome.
type Proof struct {
	Payment   Payment `json:"payment"`
	Inclusion *struct {
		Rival  *Payment `json:"rival"`
		Paid   bool     `json:"paid"`
		Opened bool     `json:"opened,omitempty"`
		Index  uint64   `json:"index"`
		Path   []Hash   `json:"path"`
	} `json:"inclusion"`
	Account     *AccountProof `json:"account"`
	Batches     []BatchHeader `json:"batches"`
	Certificate *Certificate  `json:"certificate"`
	Anchored    *Entry        `json:"anchored"`
	// Transaction comes with a proof that was asked for as a transaction's.
	Transaction Hex `json:"transaction,omitempty"`
}

// AccountProof is a leaf of the ledger's tree, and its path.
type AccountProof struct {
	Total     uint64    `json:"total"`
	Leaf      uint64    `json:"leaf"`
	Addresses []Hash    `json:"addresses"`
	Accounts  []Account `json:"accounts"`
	Path      []Hash    `json:"path"`
}

// Of is an address's account, or the zero one if the leaf lacks it.
func (p AccountProof) Of(address Hash) Account {
	if at := slices.Index(p.Addresses, address); at >= 0 && at < len(p.Accounts) {
		return p.Accounts[at]
	}
	return Account{}
}
