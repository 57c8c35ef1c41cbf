package test

import (
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/tx"
)

type assertion struct {
	Name string `json:"name"`
	// Refused is a part of the reason, unless validators take it.
	Refused           string          `json:"refused"`
	By                string          `json:"by"`
	Challenge         chain.Hash      `json:"challenge"`
	AuthenticatorData api.Bytes       `json:"authenticatorData"`
	ClientDataJSON    api.Bytes       `json:"clientDataJSON"`
	Signature         chain.Signature `json:"signature"`
}

// The file has assertions from section 16 of WebAuthn Level 3. Each of the others breaks one rule of its section 7.2.
func TestBothVerifiersKeepWebAuthnsRules(t *testing.T) {
	t.Parallel()
	all := *read[[]assertion](string(must.Get(os.ReadFile("testdata/webauthn.json"))))
	breaking := func(refused string, change func(*assertion)) {
		a := all[1]
		a.Name, a.Refused, a.AuthenticatorData = "changed", refused, slices.Clone(a.AuthenticatorData)
		change(&a)
		all = append(all, a)
	}
	rewriting := func(old, with string) func(*assertion) {
		return func(a *assertion) { a.ClientDataJSON = []byte(strings.Replace(string(a.ClientDataJSON), old, with, 1)) }
	}
	const flags, order = 32, "ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551"
	breaking("not that of an assertion", rewriting("webauthn.get", "webauthn.create"))
	breaking("not that of an assertion", rewriting(`","origin`, `=","origin`))
	breaking("not that of an assertion", func(a *assertion) { a.Challenge[31]++ })
	breaking("not present and verified", func(a *assertion) { a.AuthenticatorData[flags] = 0x01 })
	breaking("not present and verified", func(a *assertion) { a.AuthenticatorData[flags] = 0x04 })
	breaking("backed up", func(a *assertion) { a.AuthenticatorData[flags] = 0x15 })
	breaking("cut short", func(a *assertion) { a.AuthenticatorData = a.AuthenticatorData[:36] })
	breaking("over", rewriting("}", strings.Repeat(" ", tx.MaxPasskeyData)+"}"))
	breaking("did not sign", func(a *assertion) { a.AuthenticatorData[flags] = 0x1d })
	breaking("did not sign", func(a *assertion) { a.AuthenticatorData[0]++ })
	breaking("did not sign", rewriting("example.org", "example.com"))
	breaking("did not sign", func(a *assertion) { a.By = strings.Replace(a.By, ":02", ":03", 1) })
	breaking("did not sign", func(a *assertion) { a.Signature = chain.Signature{} })
	breaking("did not sign", func(a *assertion) { copy(a.Signature[32:], must.Get(hex.DecodeString(order))) })

	var texts []string
	for _, a := range all {
		texts = append(texts, text(a))
	}
	said := eachInNode(t, `(text) => Promise.resolve(JSON.parse(text)).then((a) => checkAssertion(a, a.challenge)).then(() => "<nil>", String)`, texts)
	for i, a := range all {
		s := tx.Signature{By: must.Get(client.ParseKeyholder(a.By)), Value: a.Signature, AuthenticatorData: a.AuthenticatorData, ClientDataJSON: a.ClientDataJSON}
		for verifier, got := range map[string]string{"Go": fmt.Sprint(s.Verify(nil, a.Challenge)), "TypeScript": said[i]} {
			if (got == "<nil>") != (a.Refused == "") || !strings.Contains(got, a.Refused) {
				t.Errorf("assertion %d, %s: %s says %s; want %q", i, a.Name, verifier, got, a.Refused)
			}
		}
	}
}
