package spec

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"math/big"
	"slices"
)

const ed25519Scheme = 1

// A Keyholder is an Ed25519 key, or with the scheme 2 or 3 a passkey's compressed point.
type Keyholder struct {
	Scheme byte
	Key    Hash
}

// Keyholders are some keys in rising order, of which Need sign.
type Keyholders struct {
	Need uint64
	Keys []Keyholder
}

// A Signer is a Secret or a Passkey.
type Signer interface {
	Keyholder() Keyholder
	Approve(envelope Hash) Consent
}

// A Consent is one keyholder's signature. The last two fields are a passkey's.
type Consent struct {
	By                    Keyholder
	Signature             Signature
	Authenticator, Client Hex `json:",omitempty"`
}

// AnyOf returns the keyholders of whom so many must sign.
func AnyOf(need uint64, signers ...Signer) Keyholders {
	k := Keyholders{Need: need}
	for _, s := range signers {
		k.Keys = append(k.Keys, s.Keyholder())
	}
	slices.SortFunc(k.Keys, func(a, b Keyholder) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	return k
}

func (k Keyholders) bytes() []byte {
	data := []byte{byte(k.Need), byte(len(k.Keys))}
	for _, holder := range k.Keys {
		data = append(append(data, holder.Scheme), holder.Key[:]...)
	}
	return data
}

// weight counts the dearest keys that could sign.
func (k Keyholders) weight() uint64 {
	var passkeys uint64
	for _, holder := range k.Keys {
		passkeys += flag(holder.Scheme != ed25519Scheme)
	}
	return k.Need + 7*min(passkeys, k.Need)
}

func (s Secret) Keyholder() Keyholder { return Keyholder{ed25519Scheme, s.Key()} }

func (s Secret) Approve(envelope Hash) Consent {
	return Consent{By: s.Keyholder(), Signature: s.Sign(envelope)}
}

// A Passkey signs as a browser's does.
type Passkey struct{ *ecdsa.PrivateKey }

func NewPasskey() Passkey {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // the system's randomness never fails
	return Passkey{key}
}

func (p Passkey) Keyholder() Keyholder {
	point, _ := p.PublicKey.Bytes() // it is on the curve
	return Keyholder{2 + point[64]%2, Hash(point[1:])}
}

func clientData(envelope Hash) []byte {
	return []byte(`{"type":"webauthn.get","challenge":"` + base64.RawURLEncoding.EncodeToString(envelope[:]) + `","origin":"`)
}

func (a Consent) asserted() []byte {
	client := sha256.Sum256(a.Client)
	return new(sha256.Sum256(slices.Concat(a.Authenticator, client[:])))[:]
}

func (p Passkey) Approve(envelope Hash) Consent {
	const presentAndVerified = 5
	a := Consent{By: p.Keyholder(), Authenticator: append(make([]byte, 32), presentAndVerified, 0, 0, 0, 1), Client: append(clientData(envelope), `https://audit.example"}`...)}
	r, s, _ := ecdsa.Sign(rand.Reader, p.PrivateKey, a.asserted()) // as above
	r.FillBytes(a.Signature[:32])
	s.FillBytes(a.Signature[32:])
	return a
}

func (a Consent) holds(envelope Hash) bool {
	if a.By.Scheme == ed25519Scheme {
		return Verify(a.By.Key, envelope, a.Signature)
	}
	x, y := elliptic.UnmarshalCompressed(elliptic.P256(), append([]byte{a.By.Scheme}, a.By.Key[:]...))
	if x == nil || !bytes.HasPrefix(a.Client, clientData(envelope)) {
		return false
	}
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), slices.Concat([]byte{4}, a.By.Key[:], y.FillBytes(make([]byte, 32))))
	return err == nil && ecdsa.Verify(key, a.asserted(), new(big.Int).SetBytes(a.Signature[:32]), new(big.Int).SetBytes(a.Signature[32:]))
}

// signed returns the signatures that some keyholders need, as a transaction has them, and whether there are enough.
func (k Keyholders) signed(consents []Consent) (data []byte, enough bool) {
	left := k.Need
	for place, holder := range k.Keys {
		if at := slices.IndexFunc(consents, func(a Consent) bool { return a.By == holder }); at >= 0 && left > 0 {
			a := consents[at]
			if data, left = append(append(data, byte(place)), a.Signature[:]...), left-1; holder.Scheme != ed25519Scheme {
				data = append(appendNumber(data, uint64(len(a.Authenticator)), 2), a.Authenticator...)
				data = append(appendNumber(data, uint64(len(a.Client)), 2), a.Client...)
			}
		}
	}
	return data, left == 0
}

// Warrant shows that some keyholders have signed a hash.
func (k Keyholders) Warrant(hash Hash, signers ...Signer) Hex {
	var consents []Consent
	for _, s := range signers {
		consents = append(consents, s.Approve(hash))
	}
	signatures, _ := k.signed(consents)
	return append(k.bytes(), signatures...)
}
