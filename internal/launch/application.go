// Package launch owns the ceremony that starts a real chain. Each operator makes its own key and signs an
// application. A coordinator assembles those with the opening balances, and everyone verifies the result.
// No private key ever leaves its home, and nobody has to trust the coordinator.
package launch

import (
	"crypto/sha256"
	"strings"

	"golang.org/x/text/unicode/norm"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/keys"
)

// ApplicationFile is where a home keeps its own application.
const ApplicationFile = "application.toml"

// The roles that one can apply for.
const (
	Validator = "validator"
	Anchor    = "anchor"
)

// An Application asks for a part in a new chain. It holds no secret.
type Application struct {
	Version   int             `toml:"version" comment:"An application to launch a Kestrel chain. It holds no secret: send it to the coordinator."`
	Chain     string          `toml:"chain"`
	Role      string          `toml:"role"`
	Key       chain.Key       `toml:"key"`
	Stake     chain.Stake     `toml:"stake,omitempty"`
	Address   string          `toml:"address" comment:"Where the others reach it."`
	Signature chain.Signature `toml:"signature" comment:"It covers everything above."`
}

// Name gives a chain's name one form, however a keyboard or an editor encoded its accents.
func Name(typed string) string { return norm.NFC.String(strings.TrimSpace(typed)) }

// Sign completes an application with its owner's key.
func (a *Application) Sign(owner chain.Signer) {
	a.Version, a.Chain, a.Key = tomlfile.Version, Name(a.Chain), owner.Public()
	a.Signature = owner.Sign(a.digest())
}

func (a *Application) digest() chain.Hash {
	texts := []chain.Hash{sha256.Sum256([]byte(a.Chain)), sha256.Sum256([]byte(a.Role)), sha256.Sum256([]byte(a.Address))}
	return chain.Digest("kestrel/application/v1", append(texts, chain.Hash(a.Key)), uint64(a.Stake))
}

// Check implements tomlfile.Document.
func (a *Application) Check(c *tomlfile.Checker) {
	c.Version(a.Version)
	a.Chain, a.Role, a.Address = Name(a.Chain), tomlfile.Word(a.Role), strings.TrimSpace(a.Address)
	c.That(a.Chain != "", "chain", "is missing; want the new chain's name")
	c.Key("key", a.Key)
	switch a.Role {
	case Anchor:
		c.URLs("address", &a.Address)
	case Validator:
		tomlfile.Between(c, "stake", a.Stake, 1, chain.MaxStake)
		if a.Address != "" {
			c.Dial("address", &a.Address)
		}
	default:
		c.That(false, "role", "is %q; want %s or %s", a.Role, Validator, Anchor)
	}
	c.That(keys.Verifier{}.Verify(chain.Claim{Key: a.Key, Digest: a.digest(), Signature: a.Signature}),
		"signature", "does not fit, so the application was changed after it was signed; its owner must apply again")
}

// ReadApplication loads an application and checks its signature.
func ReadApplication(path string) (*Application, error) {
	a := new(Application)
	return a, tomlfile.Read(path, a)
}

// Write checks the application and saves it.
func (a *Application) Write(path string) error {
	text, err := tomlfile.Marshal(path, a)
	if err != nil {
		return err
	}
	return wholefile.WriteBytes(path, 0o644, text)
}
