package api

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// TransactionsType is the Content-Type of a POST /v1/transactions whose body AppendTransaction has made. Its answer is a BulkAnswer.
const TransactionsType = "application/vnd.kestrel.transactions"

// AppendTransaction adds a transaction's bytes to a binary body, after their length in four bytes.
func AppendTransaction(body, transaction []byte) []byte {
	return append(binary.BigEndian.AppendUint32(body, uint32(len(transaction))), transaction...)
}

// Bytes are written in hex.
type Bytes []byte

// MarshalText writes hex.
func (b Bytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText reads hex.
func (b *Bytes) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("byte %d is not two hex digits; want only those, with no 0x or spaces", len(decoded))
	}
	*b = decoded
	return nil
}

// A Transaction is the JSON body of POST /v1/transactions, alone or in an array.
type Transaction struct {
	Bytes Bytes `json:"transaction"`
}

// kindName tells a transaction's entries from those whose kinds they borrow.
func kindName(entry *chain.Payment) string {
	switch spare, _ := entry.Spare(); {
	case entry.IsTransfer():
		return "transfer"
	case spare == chain.SpareLead:
		return "transaction"
	case spare == chain.SparePosting:
		return "posting"
	case spare == chain.SpareOwed:
		return "replay"
	}
	return entry.Kind().String()
}

// appendOrigin adds to a JSON object what a transfer or a posting has in the place of its signature.
func appendOrigin(buf []byte, entry *chain.Payment) []byte {
	if paid, isTransfer := tx.ReadTransfer(entry); isTransfer {
		buf = hex.AppendEncode(append(buf, `,"transaction":"`...), paid.Transaction[:])
		buf = append(hex.AppendEncode(append(buf, `","whole_reference":"`...), paid.Reference[:]), '"')
	} else if posting, isPosting := tx.ReadPosting(entry); isPosting {
		text, _ := json.Marshal(posting) // hashes and numbers always encode
		buf = append(append(buf, `,"posting":`...), text...)
	}
	return buf
}

// PostingsVersion is the version that a caller names for an AccountHistory if it knows that postings move balances too.
const PostingsVersion = 3

// Postings answers GET /v1/accounts/{address}/postings. Its fields are as in an AccountHistory.
type Postings struct {
	Postings     []AccountPosting `json:"postings"`
	Next         string           `json:"next"`
	More         bool             `json:"more"`
	FromHeight   chain.Height     `json:"from_height"`
	Reverted     []AccountPosting `json:"reverted,omitempty"`
	RevertedMore bool             `json:"reverted_more,omitempty"`
}

// An AccountPosting is a posting, its entry, and the receipt of that.
type AccountPosting struct {
	Entry   chain.Payment `json:"entry"`
	Posting tx.Posting    `json:"posting"`
	Receipt chain.Receipt `json:"receipt"`
}
