package chain

import (
	"encoding/hex"
	"strconv"
)

// A Status says how firm a payment's outcome is.
type Status string

// Only StatusCommitted and StatusFinal mean that money moved.
const (
	StatusPending   Status = "pending"   // a node holds it; nothing is promised
	StatusCommitted Status = "committed" // paid, in a block that is not anchored
	StatusFailed    Status = "failed"    // used its nonce without paying, in a block that is not anchored
	StatusReverted  Status = "reverted"  // a reset discarded its block; it is being re-included
	StatusFinal     Status = "final"     // paid, in an anchored block
	StatusDropped   Status = "dropped"   // did not pay and never can
)

// A Reason says why a payment failed or was dropped.
type Reason string

// The reasons. Anchored data proves each before a payment is called dropped.
const (
	ReasonInsufficientFunds Reason = "insufficient_funds"
	ReasonReplaced          Reason = "replaced"
	ReasonExpired           Reason = "expired"
	ReasonAlreadyPaid       Reason = "already_paid" // another payment paid its order
	ReasonCancelled         Reason = "cancelled"    // a void took its order
	ReasonStopped           Reason = "stopped"      // a stop ended its series
	ReasonTooOld            Reason = "too_old"      // the ledger no longer remembers the orders since its date
	ReasonConverted         Reason = "converted"    // its key converted to orders after it was signed
)

// These say why a payment is still pending at the node that it was posted to.
const (
	ReasonOverdraft       Reason = "overdraft"        // the balance does not cover it, so it waits for a ration
	ReasonNewAccount      Reason = "new_account"      // it opens an account while those are rationed
	ReasonGivenUp         Reason = "given_up"         // the node let it go, though a copy elsewhere may still pay; post it again
	ReasonNeedsConversion Reason = "needs_conversion" // it names an order, and its key has paid by nonce since it was posted
	ReasonNotYet          Reason = "not_yet"          // a transaction that the ledger would now refuse, as for lack of money; post it again to hear why
	// A conversion, or a first order, waits for its key's revoked payments, which it would end.
	ReasonRevokedFirst Reason = "revoked_first" // only time can help
	ReasonRevokedGap   Reason = "revoked_gap"   // they wait for the account's next nonce, so a void of that nonce frees them
)

// MaxGap bounds a receipt's Gap.
const MaxGap = 1000

// Paid reports whether money moved.
func (s Status) Paid() bool { return s == StatusCommitted || s == StatusFinal }

// Settled reports whether the status can never change.
func (s Status) Settled() bool { return s == StatusFinal || s == StatusDropped }

// Decided reports whether the outcome is at least as firm as a committed block.
func (s Status) Decided() bool { return s == StatusCommitted || s == StatusFailed || s.Settled() }

// CanBecome reports whether one step may lead from s to next. A client that
// polls can miss steps, such as the reverted between committed and failed.
func (s Status) CanBecome(next Status) bool {
	switch {
	case next == s || s == StatusPending:
		return true
	case s == StatusCommitted:
		return next == StatusFinal || next == StatusReverted
	case s == StatusFailed:
		return next == StatusDropped || next == StatusReverted
	default:
		return s == StatusReverted && next != StatusPending
	}
}

// A Receipt is what a node can tell of a payment.
type Receipt struct {
	ID     Hash   `json:"id"`
	Status Status `json:"status"`
	// Fork and Height name the block that holds the payment. Height is 0 if none does.
	Fork   Fork   `json:"fork"`
	Height Height `json:"height"`
	// Batch and Index are its place, which a reverted payment keeps. Batch is zero if it has none.
	Batch Hash   `json:"batch"`
	Index uint32 `json:"index"`
	// Time is that batch's.
	Time   Time   `json:"time"`
	Reason Reason `json:"reason"`
	// Gap is how many nonces are missing, up to MaxGap, if the reason is ReasonRevokedGap.
	Gap uint32 `json:"gap"`
	// Fee is all that a payment which paid was charged besides its amount. It is a node's word, so a proven receipt has none.
	Fee uint64 `json:"fee,string"`
}

// AppendJSON adds the receipt's JSON object to buf, with only the fields that apply.
func (r *Receipt) AppendJSON(buf []byte) []byte {
	buf = hex.AppendEncode(append(buf, `{"id":"`...), r.ID[:])
	buf = strconv.AppendQuote(append(buf, `","status":`...), string(r.Status))
	if r.Height != 0 {
		buf = strconv.AppendUint(append(buf, `,"fork":`...), uint64(r.Fork), 10)
		buf = strconv.AppendUint(append(buf, `,"height":`...), uint64(r.Height), 10)
	}
	if !r.Batch.IsZero() {
		buf = hex.AppendEncode(append(buf, `,"batch":"`...), r.Batch[:])
		buf = strconv.AppendUint(append(buf, `","index":`...), uint64(r.Index), 10)
	}
	if r.Time != 0 {
		buf = strconv.AppendInt(append(buf, `,"time":`...), int64(r.Time), 10)
	}
	if r.Fee != 0 {
		buf = append(strconv.AppendUint(append(buf, `,"fee":"`...), r.Fee, 10), '"')
	}
	if r.Reason != "" {
		buf = strconv.AppendQuote(append(buf, `,"reason":`...), string(r.Reason))
	}
	if r.Gap != 0 {
		buf = strconv.AppendUint(append(buf, `,"gap":`...), uint64(r.Gap), 10)
	}
	return append(buf, '}')
}

// MarshalJSON writes only the fields that apply.
func (r Receipt) MarshalJSON() ([]byte, error) { return r.AppendJSON(make([]byte, 0, 288)), nil }
