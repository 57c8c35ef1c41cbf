package tx

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"harbor.example/kestrel/chain"
)

// MaxPasskeyData is the most bytes of authenticator data and client data that one signature may have together.
const MaxPasskeyData = 1024

// These are from WebAuthn's authenticator data: a hash of the site's name, the flags, and a counter.
const (
	flagsAt                = 32
	leastAuthenticatorData = flagsAt + 1 + 4
	presentAndVerified     = 0x01 | 0x04
	mayBeBackedUp          = 0x08
	backedUp               = 0x10
)

// Passkey returns the keyholder with a P-256 public key.
func Passkey(public *ecdsa.PublicKey) (Keyholder, error) {
	point, err := public.Bytes()
	if err != nil || public.Curve != elliptic.P256() {
		return Keyholder{}, errors.New("a passkey must be a point of P-256")
	}
	return Keyholder{PasskeyEven + Scheme(point[len(point)-1]%2), chain.Key(point[1:])}, nil
}

// Passkey undoes the function of that name.
func (k Keyholder) Passkey() (*ecdsa.PublicKey, error) {
	x, y := elliptic.UnmarshalCompressed(elliptic.P256(), append([]byte{byte(k.Scheme)}, k.Key[:]...))
	if x == nil {
		return nil, errors.New("it is no point of P-256")
	}
	return ecdsa.ParseUncompressedPublicKey(elliptic.P256(), slices.Concat([]byte{4}, k.Key[:], y.FillBytes(make([]byte, 32))))
}

func (s *Signature) checkSize() error {
	if size := len(s.AuthenticatorData) + len(s.ClientDataJSON); size > MaxPasskeyData {
		return fmt.Errorf("a passkey's data has %d bytes, over the limit of %d", size, MaxPasskeyData)
	}
	return nil
}

// verifyPasskey reads the client data by its fixed beginning, as WebAuthn allows, since validators must agree
// on every input and JSON parsers don't. A passkey signs for one site only, so its key already stands for that.
func (s *Signature) verifyPasskey(challenge chain.Hash) error {
	if len(s.AuthenticatorData) < leastAuthenticatorData {
		return errors.New("its authenticator data is cut short")
	}
	switch flags := s.AuthenticatorData[flagsAt]; {
	case flags&presentAndVerified != presentAndVerified:
		return errors.New("its user was not present and verified")
	case flags&(mayBeBackedUp|backedUp) == backedUp:
		return errors.New("it is backed up, and says that it can't be")
	}
	beginning := `{"type":"webauthn.get","challenge":"` + base64.RawURLEncoding.EncodeToString(challenge[:]) + `","origin":"`
	if !bytes.HasPrefix(s.ClientDataJSON, []byte(beginning)) {
		return errors.New("its client data is not that of an assertion of the envelope's hash")
	}
	public, err := s.By.Passkey()
	if err != nil {
		return err
	}
	client := sha256.Sum256(s.ClientDataJSON)
	signed := sha256.Sum256(slices.Concat(s.AuthenticatorData, client[:]))
	if !ecdsa.Verify(public, signed[:], new(big.Int).SetBytes(s.Value[:32]), new(big.Int).SetBytes(s.Value[32:])) {
		return errors.New("it did not sign that data")
	}
	return nil
}
