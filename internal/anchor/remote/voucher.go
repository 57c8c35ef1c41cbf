package remote

import (
	"crypto/sha256"
	"fmt"

	"harbor.example/kestrel/chain"
)

// ProverHeader holds a Voucher: a key, the SHA-256 of the body and a signature, in hex.
const ProverHeader = "Kestrel-Prover"

// A Voucher says who sends a proof. It can be checked before the body is read.
type Voucher struct {
	Prover    chain.Key
	Body      chain.Hash
	Signature chain.Signature
}

// Claim returns what the prover signed.
func (v *Voucher) Claim(chainID chain.Hash) chain.Claim {
	return chain.Claim{Key: v.Prover, Signature: v.Signature, Digest: chain.Digest("kestrel/prover/v1", []chain.Hash{chainID, v.Body})}
}

// Vouch returns the text of ProverHeader for a body.
func Vouch(chainID chain.Hash, prover chain.Signer, body []byte) string {
	v := Voucher{Prover: prover.Public(), Body: sha256.Sum256(body)}
	return fmt.Sprintf("%s %s %x", v.Prover, v.Body, prover.Sign(v.Claim(chainID).Digest))
}
