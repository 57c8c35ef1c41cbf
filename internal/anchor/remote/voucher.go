package remote

import (
	"crypto/sha256"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/statement"
)

// ProverHeader holds a Voucher: a key, the SHA-256 of the body and a signature, in hex.
const ProverHeader = "Kestrel-Prover"

// A Voucher says who sends a proof. It can be checked before the body is read.
type Voucher struct {
	Prover    chain.Key
	Body      chain.Hash
	Signature chain.Signature
}

// Claim returns the check that the prover sent the body.
func (v *Voucher) Claim(chainID chain.Hash) chain.Claim {
	return chain.Claim{Key: v.Prover, Signature: v.Signature, Digest: v.statement(chainID).Digest()}
}

func (v *Voucher) statement(chainID chain.Hash) statement.Statement {
	return statement.Of("kestrel/prover/v1", []chain.Hash{chainID, v.Body})
}

// Vouch returns the text of ProverHeader for a body. That is empty if it can't be signed, since a proof is good without it.
func Vouch(chainID chain.Hash, prover statement.Signer, body []byte) string {
	v := Voucher{Prover: prover.Public(), Body: sha256.Sum256(body)}
	signature, err := prover.Sign(v.statement(chainID))
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%s %s %x", v.Prover, v.Body, signature)
}
