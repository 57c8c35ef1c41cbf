// Package signerlink carries a node's calls to its signer, over mutual TLS. Package signer decides them all.
package signerlink

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"net/http"

	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/replica/signer"
)

// Each call is a POST, with CBOR both ways. A refusal is plain text.
const (
	leasePath      = "/v1/lease"
	writesPath     = "/v1/writes"
	statementsPath = "/v1/statements"
	handshakesPath = "/v1/handshakes"

	maxBodyBytes = 4 << 20
)

// refusals are those that a node tells apart.
var refusals = map[int]error{
	http.StatusConflict: signer.ErrStale, http.StatusLocked: signer.ErrHeld, http.StatusUnprocessableEntity: signer.ErrRefused,
	http.StatusTooEarly: signer.ErrStandBy, http.StatusPreconditionRequired: signer.ErrDue, http.StatusPreconditionFailed: signer.ErrUnseen,
}

type statementsCall struct {
	Known      signer.Digests
	Statements []statement.Statement
}

type handshakeCall struct {
	Known signer.Digests
	Proof []byte
}

// isTLSProof admits only what TLS 1.3 signs to prove a key (RFC 8446, 4.4.3). No digest or certificate has that form.
func isTLSProof(message []byte) bool {
	rest, padded := bytes.CutPrefix(message, bytes.Repeat([]byte{' '}, 64))
	context, transcript, _ := bytes.Cut(rest, []byte{0})
	return padded && (len(transcript) == sha256.Size || len(transcript) == sha512.Size384) &&
		(string(context) == "TLS 1.3, server CertificateVerify" || string(context) == "TLS 1.3, client CertificateVerify")
}
