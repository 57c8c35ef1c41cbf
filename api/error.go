package api

import (
	"encoding/json"
	"fmt"
	"net/http"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// A Code names the cause of an error for programs.
type Code string

// The codes.
const (
	CodeBadRequest       Code = "bad_request"
	CodeMalformedPayment Code = "malformed_payment"
	CodeBadSignature     Code = "bad_signature"
	CodeUnknownSender    Code = "unknown_sender"
	CodeBadPayee         Code = "bad_payee"
	CodeExpired          Code = "expired"
	CodeExpiryTooFar     Code = "expiry_too_far"
	CodeNonceTooFar      Code = "nonce_too_far"
	CodeNonceUsed        Code = "nonce_used"
	CodeKeyConverted     Code = "key_converted"    // a nonce payment from a key that pays by orders
	CodeNeedsConversion  Code = "needs_conversion" // an order from a key that pays by nonces
	CodeDatedAhead       Code = "dated_ahead"
	CodeOrderClosed      Code = "order_closed"    // it can enter no more, and the node can't tell whether it has
	CodeRefused          Code = "refused"         // the ledger does not take a transaction now; its Refusal says why
	CodeNotSwitchedOn    Code = "not_switched_on" // the chain's protocol has no such call yet
	CodeNoProof          Code = "no_proof"        // the payment is pending or reverted
	CodeDropped          Code = "dropped"         // the transaction is, which has no proof
	CodeNotFound         Code = "not_found"
	CodeMethodNotAllowed Code = "method_not_allowed"
	CodeGone             Code = "gone"           // the node no longer has that history
	CodeVersionNeeded    Code = "version_needed" // a caller from before fees could change would misread the answer
	CodeWrongChain       Code = "wrong_chain"
	CodeChainClosed      Code = "chain_closed"
	CodeTooLarge         Code = "too_large"
	CodeOverloaded       Code = "overloaded"
	CodeInternal         Code = "internal"
	CodeNotReady         Code = "not_ready"
	CodeCutOff           Code = "cut_off" // the node hears too few validators
)

// StatusOf gives the HTTP status that each code comes with.
var StatusOf = map[Code]int{
	CodeBadRequest:       http.StatusBadRequest,
	CodeMalformedPayment: http.StatusBadRequest,
	CodeBadSignature:     http.StatusBadRequest,
	CodeUnknownSender:    http.StatusUnprocessableEntity,
	CodeBadPayee:         http.StatusUnprocessableEntity,
	CodeExpired:          http.StatusUnprocessableEntity,
	CodeExpiryTooFar:     http.StatusUnprocessableEntity,
	CodeNonceTooFar:      http.StatusUnprocessableEntity,
	CodeNonceUsed:        http.StatusConflict,
	CodeKeyConverted:     http.StatusConflict,
	CodeNeedsConversion:  http.StatusUnprocessableEntity,
	CodeDatedAhead:       http.StatusUnprocessableEntity,
	CodeOrderClosed:      http.StatusConflict,
	CodeRefused:          http.StatusUnprocessableEntity,
	CodeNotSwitchedOn:    http.StatusUnprocessableEntity,
	CodeNoProof:          http.StatusConflict,
	CodeDropped:          http.StatusConflict,
	CodeUnauthorized:     http.StatusUnauthorized,
	CodeNotFound:         http.StatusNotFound,
	CodeMethodNotAllowed: http.StatusMethodNotAllowed,
	CodeGone:             http.StatusGone,
	CodeVersionNeeded:    http.StatusUnprocessableEntity,
	CodeWrongChain:       http.StatusMisdirectedRequest,
	CodeChainClosed:      http.StatusConflict,
	CodeTooLarge:         http.StatusRequestEntityTooLarge,
	CodeOverloaded:       http.StatusTooManyRequests,
	CodeInternal:         http.StatusInternalServerError,
	CodeNotReady:         http.StatusServiceUnavailable,
	CodeCutOff:           http.StatusServiceUnavailable,
}

// An Error is a refusal with its cause.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// Refusal is the ledger's reason for not taking a transaction.
	Refusal tx.Refusal `json:"refusal,omitempty"`
	// SendFirst is the sender's lowest nonce that an overloaded node lacks. It has room for that one soonest.
	SendFirst *uint64 `json:"send_first,omitempty"`
	// RetryAfterMS is how long an overloaded node wants to be left before the payment comes again.
	RetryAfterMS int64 `json:"retry_after_ms,omitempty"`
}

// Refuse returns an Error with a formatted message.
func Refuse(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// WrongChain returns the refusal of a node that is asked about another chain than its own.
func WrongChain(own, wanted chain.Hash) *Error {
	return Refuse(CodeWrongChain, "this node is of the chain %.12s, not %.12s", own, wanted)
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// Temporary reports whether the same request may succeed soon.
func (e *Error) Temporary() bool {
	return e.Code == CodeOverloaded || e.Code == CodeNotReady || e.Code == CodeCutOff
}

// Send answers a request with the error.
func (e *Error) Send(w http.ResponseWriter, status int) {
	if e.Temporary() {
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(Failure{e}) // a client that left needs no telling
}

// Failure is the body of every answer that is not a success.
type Failure struct {
	Error *Error `json:"error"`
}

// An Outcome answers one payment in a posted array: a receipt, unless Error is set.
type Outcome struct {
	chain.Receipt
	Error *Error `json:"error"`
}

// AppendJSON adds the receipt or the error to buf.
func (o *Outcome) AppendJSON(buf []byte) []byte {
	if o.Error == nil {
		return o.Receipt.AppendJSON(buf)
	}
	failure, _ := json.Marshal(Failure{o.Error}) // strings and numbers always encode
	return append(buf, failure...)
}

// MarshalJSON writes the receipt or the error.
func (o Outcome) MarshalJSON() ([]byte, error) { return o.AppendJSON(nil), nil }
