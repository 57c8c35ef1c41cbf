package tx

import (
	"cmp"
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
)

// A Signature is one keyholder's of an envelope's hash.
type Signature struct {
	By Keyholder
	// Value is Ed25519's, or a passkey's r and s of 32 bytes each.
	Value chain.Signature
	// The rest are a passkey's, as its browser gives them.
	AuthenticatorData, ClientDataJSON []byte
}

// ErrForged means that a signature is not its keyholder's for this envelope.
var ErrForged = errors.New("a signature is not valid")

func (s *Signature) append(buf []byte, place int) []byte {
	buf = append(append(buf, byte(place)), s.Value[:]...)
	if s.By.Scheme == Ed25519 {
		return buf
	}
	buf = append(appendU16(buf, len(s.AuthenticatorData)), s.AuthenticatorData...)
	return append(appendU16(buf, len(s.ClientDataJSON)), s.ClientDataJSON...)
}

// signatures appends just as many as the keyholders need.
func (r *reader) signatures(into []Signature, of Keyholders) []Signature {
	last := -1
	for range of.Need {
		place := int(r.u8())
		if place <= last || place >= len(of.Keys) {
			r.fail(errors.New("its signatures are not by distinct keyholders in rising order"))
			return nil
		}
		s := Signature{By: of.Keys[place], Value: chain.Signature(r.take(len(chain.Signature{})))}
		if s.By.Scheme != Ed25519 {
			s.AuthenticatorData = r.upTo(r.u16())
			s.ClientDataJSON = r.upTo(r.u16())
			r.fail(s.checkSize())
		}
		into, last = append(into, s), place
	}
	return into
}

// Verify checks one signature of an envelope's hash.
func (s *Signature) Verify(v chain.Verifier, hash chain.Hash) error {
	if s.By.Scheme != Ed25519 {
		if err := cmp.Or(s.checkSize(), s.verifyPasskey(hash)); err != nil {
			return fmt.Errorf("%w: passkey %s: %w", ErrForged, s.By.Key, err)
		}
	} else if !v.Verify(chain.Claim{Key: s.By.Key, Digest: hash, Signature: s.Value}) {
		return fmt.Errorf("%w: that of %s", ErrForged, s.By.Key)
	}
	return nil
}

// Verify checks all the signatures. The ledger decides whether their keyholders may sign.
func (t *Signed) Verify(v chain.Verifier) error {
	claims := t.AppendClaims(nil)
	if forged := v.Forged(claims); len(forged) > 0 {
		return fmt.Errorf("%w: that of %s", ErrForged, claims[forged[0]].Key)
	}
	return t.VerifyPasskeys()
}

// AppendClaims adds the checks of the Ed25519 signatures, for a caller that makes many together. It must call VerifyPasskeys too.
func (t *Signed) AppendClaims(claims []chain.Claim) []chain.Claim {
	for i := range t.signatures {
		if s := &t.signatures[i]; s.By.Scheme == Ed25519 {
			claims = append(claims, chain.Claim{Key: s.By.Key, Digest: t.hash, Signature: s.Value})
		}
	}
	return claims
}

// VerifyPasskeys checks the signatures that AppendClaims leaves out.
func (t *Signed) VerifyPasskeys() error {
	for i := range t.signatures {
		if s := &t.signatures[i]; s.By.Scheme != Ed25519 {
			if err := s.Verify(nil, t.hash); err != nil {
				return err
			}
		}
	}
	return nil
}
