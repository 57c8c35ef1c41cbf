// Package signedcall lets a caller and the anchor show each other that they hold a token, without sending it.
// Any URL that a caller lists may lead to a thief, who can pass each call on and read its answer.
package signedcall

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/must"
)

// Scheme begins a Signature in a header.
const Scheme = "Kestrel"

// A Secret is what both sides derive from a token.
type Secret struct {
	signing []byte
	sealing cipher.AEAD
	holder  string
}

var validatorsToken = regexp.MustCompile(`^([0-9a-f]{64}-[0-9]+)-[0-9a-f]{64}$`)

// SecretOf ignores the space round a token.
func SecretOf(token string) Secret {
	token = strings.TrimSpace(token)
	// The token is no HMAC key itself, since a long one would count as its SHA-256, which members have shown one another.
	keys := must.Get(hkdf.Key(sha256.New, []byte(token), nil, "kestrel/signed-call/v1", 64))
	s := Secret{keys[:32], must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(keys[32:])))), "operator"}
	if parts := validatorsToken.FindStringSubmatch(token); parts != nil {
		s.holder = parts[1]
	}
	return s
}

// A Signature is good for one method, path and body, for as long as the leader takes its challenge.
type Signature struct {
	// Holder is "operator", or the key and stake with which a validator's token begins.
	Holder    string
	Challenge []byte
	// nonce keeps the answer to one call from passing for that of its repeat.
	nonce     string
	body, mac []byte
}

// Sign returns the signature of a call.
func (s Secret) Sign(challenge []byte, method, path string, body []byte) Signature {
	hash := sha256.Sum256(body)
	signature := Signature{Holder: s.holder, Challenge: challenge, nonce: rand.Text(), body: hash[:]}
	signature.mac = s.macOf(signature, method, path)
	return signature
}

func (s Secret) macOf(signature Signature, method, path string) []byte {
	return mac(s.signing, fmt.Appendf(nil, "%s %s %x %s %x", method, path, signature.Challenge, signature.nonce, signature.body))
}

func mac(key, text []byte) []byte {
	h := hmac.New(sha256.New, key)
	h.Write(text)
	return h.Sum(nil)
}

// Made reports that a signature is by this secret. It needs no body, so a stranger's is never read.
func (s Secret) Made(signature Signature, method, path string) bool {
	return hmac.Equal(signature.mac, s.macOf(signature, method, path))
}

// Covers reports that a body is the one that was signed.
func (s Signature) Covers(body []byte) bool {
	hash := sha256.Sum256(body)
	return hmac.Equal(s.body, hash[:])
}

const signatureForm = Scheme + " %s %x %s %x %x"

func (s Signature) String() string {
	return fmt.Sprintf(signatureForm, s.Holder, s.Challenge, s.nonce, s.body, s.mac)
}

// Parse reads what String wrote.
func Parse(header string) (s Signature, ok bool) {
	_, err := fmt.Sscanf(header, signatureForm, &s.Holder, &s.Challenge, &s.nonce, &s.body, &s.mac)
	return s, err == nil
}

// Sealed answers a signed call. Only the token's holders can make or read it.
type Sealed struct {
	Box []byte `json:"sealed"`
}

type outcome struct {
	Answer  any        `json:"answer,omitempty"`
	Refusal *api.Error `json:"error,omitempty"`
}

// Seal takes an answer or a refusal.
func (s Secret) Seal(call Signature, answer any, refusal *api.Error) Sealed {
	return Sealed{s.sealing.Seal(nil, nil, must.Get(json.Marshal(outcome{answer, refusal})), call.mac)}
}

// Open reads the answer to a call, or returns its refusal.
func (s Secret) Open(call Signature, sealed Sealed, into any) (refusal *api.Error, err error) {
	text, err := s.sealing.Open(nil, nil, sealed.Box, call.mac)
	if err != nil {
		return nil, errors.New("its answer was not sealed for this call by a holder of the token")
	}
	opened := outcome{Answer: into}
	err = json.Unmarshal(text, &opened)
	return opened.Refusal, err
}
