package anchor

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
)

// ErrTooOld means that the log holds a binding fact which only a later release understands.
var ErrTooOld = errors.New("this program is too old for the anchor's log; upgrade it")

// A Kind names the form of a fact's body.
type Kind string

// understood lists the kinds that this release acts on.
var understood = slices.Concat([]Kind{EscrowKind, FoundingKind, HandoverKind, SuspendedKind, RescueKind, ClosedKind}, ruleKinds)

// A Fact is hashed as bytes, so a release that does not know its kind can still check it and pass it on.
type Fact struct {
	Kind Kind   `json:"kind"`
	Body []byte `json:"body"`
	// Binding says that a reader who skipped the fact would go wrong.
	Binding bool `json:"binding,omitempty"`
}

func (f *Fact) digest(rest chain.Hash) chain.Hash {
	var binding uint64
	if f.Binding {
		binding = 1
	}
	return chain.Digest("kestrel/fact/v1", []chain.Hash{rest, sha256.Sum256([]byte(f.Kind)), sha256.Sum256(f.Body)}, binding)
}

func (f *Fact) checkUnderstood() error {
	if f.Binding && !slices.Contains(understood, f.Kind) {
		return fmt.Errorf("%w (it has a binding fact of kind %.40q)", ErrTooOld, f.Kind)
	}
	return nil
}

// facts holds the newest fact of each kind, which is all that a summary keeps of them.
type facts map[Kind]Fact

// keep lets a kind stay binding, or a summary could hide an earlier fact from a release that is too old for it.
func (all facts) keep(f Fact) {
	f.Binding = f.Binding || all[f.Kind].Binding
	all[f.Kind] = f
}

func (all facts) list() []Fact {
	return slices.SortedFunc(maps.Values(all), func(a, b Fact) int { return cmp.Compare(a.Kind, b.Kind) })
}

// Fact returns the body of the newest fact of a kind, also if a summary stands for its entry.
func (r *roster) Fact(kind Kind) (body []byte, found bool) {
	f, found := r.facts[kind]
	return f.Body, found
}
