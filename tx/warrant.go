package tx

import (
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx/trie"
)

// A Warrant shows the anchor that keyholders have signed a hash. It is those keyholders and then their signatures, as a transaction has them.
type Warrant = trie.Hex

// NewWarrant takes the signatures in any order, and does not verify them.
func NewWarrant(k Keyholders, signatures ...Signature) (Warrant, error) {
	w, signed := k.append(nil), 0
	for place, holder := range k.Keys {
		if i := slices.IndexFunc(signatures, func(s Signature) bool { return s.By == holder }); i >= 0 && signed < k.Need {
			w, signed = signatures[i].append(w, place), signed+1
		}
	}
	if signed < k.Need {
		return nil, fmt.Errorf("%d of the controller's keyholders must sign, and %d have", k.Need, signed)
	}
	return w, nil
}

// Controller returns the keyholders that may do anything with the account, if that is one key or they are on record.
func (v *View) Controller() (Keyholders, error) {
	settings, err := v.Settings()
	if settings.Controller.Keys == nil {
		return OneKey(v.Address), err
	}
	return settings.Controller, err
}

// CheckWarrant returns the account's controller, if that has signed a hash.
func (v *View) CheckWarrant(verifier chain.Verifier, w Warrant, hash chain.Hash) (Keyholders, error) {
	r := reader{rest: w}
	k := r.keyholders()
	if err := errors.Join(r.err, k.check()); err != nil {
		return k, fmt.Errorf("the warrant is malformed: %w", err)
	}
	signed := Signed{hash: hash, signatures: r.signatures(nil, k)}
	if r.err != nil || len(r.rest) > 0 {
		return k, errors.New("the warrant does not have just the signatures that its keyholders need")
	}
	settings, err := v.Settings()
	if err != nil {
		return k, err
	} else if !settings.Controls(v.Address, k) {
		return k, errors.New("the warrant's keyholders don't control the account")
	}
	return k, signed.Verify(verifier)
}
