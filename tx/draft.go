package tx

import (
	"bytes"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
)

// A Draft is an order with all its steps, and the signatures that it has so far. One signature serves every step.
type Draft struct {
	envelope   Envelope
	encoded    []byte
	steps      [][]byte
	weights    []int
	tree       chain.MerkleTree
	signatures map[Keyholder]Signature
}

// NewDraft fills in an envelope's terms from its steps, and refuses an order that no ledger takes.
func NewDraft(e Envelope, steps ...Step) (*Draft, error) {
	d := &Draft{envelope: e, signatures: map[Keyholder]Signature{}}
	if err := d.fillIn(steps); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return d, nil
}

func (d *Draft) fillIn(steps []Step) (err error) {
	e := &d.envelope
	if e.Sponsor != nil {
		e.Sponsor = new(*e.Sponsor)
	}
	for _, a := range e.authorities() {
		a.fillIn()
	}
	e.Steps, e.Total = len(steps), 0
	if err := e.check(); err != nil {
		return err
	}
	for _, s := range steps {
		if e.Total, err = addUp(e.Total, s.Transfers); err != nil {
			return err
		}
	}
	leaves := make([]chain.Hash, len(steps))
	for i, s := range steps {
		if err := s.check(e); err != nil {
			return err
		}
		d.steps, d.weights = append(d.steps, s.append(nil, i)), append(d.weights, e.weight(&s))
		leaves[i] = tagged(stepTag, d.steps[i])
	}
	d.tree = chain.NewMerkleTree(leaves)
	e.Root = d.tree.Root()
	d.encoded = e.append(nil)
	return nil
}

// Bytes returns the envelope and the steps, without signatures. The caller must not change them.
func (d *Draft) Bytes() (envelope []byte, steps [][]byte) { return d.encoded, d.steps }

// ParseDraft reads those, and refuses steps that are not just the envelope's.
func ParseDraft(envelope []byte, encoded [][]byte) (*Draft, []Step, error) {
	var e Envelope
	r := &reader{rest: envelope}
	r.envelope(&e)
	steps := make([]Step, min(len(encoded), MaxSteps+1))
	for i := 0; r.end() == nil && i < len(steps); i++ {
		r = &reader{rest: encoded[i]}
		r.step(&steps[i])
	}
	if r.err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrMalformed, r.err)
	}
	d, err := NewDraft(e, steps...)
	if err == nil && (!bytes.Equal(d.encoded, envelope) || !slices.EqualFunc(d.steps, encoded, bytes.Equal)) {
		return nil, nil, fmt.Errorf("%w: its steps are not the envelope's", ErrMalformed)
	}
	return d, steps, err
}

// Envelope returns the one that NewDraft has filled in. The caller must not change it.
func (d *Draft) Envelope() *Envelope { return &d.envelope }

// Hash is what each keyholder signs, and a passkey's challenge.
func (d *Draft) Hash() chain.Hash { return tagged(envelopeTag, d.encoded) }

// ID returns that of a step's transaction, which needs no signature.
func (d *Draft) ID(step int) chain.Hash {
	return new(leadOf(&d.envelope, d.Hash(), d.envelope.Key(), step)).ID(d.envelope.Chain)
}

// Weight returns that of a step's transaction.
func (d *Draft) Weight(step int) int { return d.weights[step] }

// Sign adds the signature of an Ed25519 key.
func (d *Draft) Sign(signer chain.Signer) error {
	return d.Add(Signature{By: Keyholder{Ed25519, signer.Public()}, Value: signer.Sign(d.Hash())})
}

// Add takes a signature that was made elsewhere. It does not verify it.
func (d *Draft) Add(s Signature) error {
	if !slices.ContainsFunc(d.envelope.authorities(), func(a *Authority) bool { return slices.Contains(a.Keyholders.Keys, s.By) }) {
		return fmt.Errorf("%s is not one of the order's keyholders", s.By.Key)
	}
	if err := s.checkSize(); err != nil {
		return err
	}
	d.signatures[s.By] = s
	return nil
}

// Step returns the transaction of the step with a number, once enough keyholders have signed.
func (d *Draft) Step(number int) (*Signed, error) {
	if number < 0 || number >= len(d.steps) {
		return nil, fmt.Errorf("there is no step %d in an order of %d", number, len(d.steps))
	}
	buf := slices.Concat(d.encoded, d.steps[number])
	for _, sibling := range d.tree.Path(number) {
		buf = append(buf, sibling[:]...)
	}
	for _, a := range d.envelope.authorities() {
		signed := 0
		for place, holder := range a.Keyholders.Keys {
			if s, has := d.signatures[holder]; has && signed < a.Keyholders.Need {
				buf, signed = s.append(buf, place), signed+1
			}
		}
		if signed < a.Keyholders.Need {
			return nil, fmt.Errorf("%d keyholders must sign for %s, and %d have", a.Keyholders.Need, a.Account, signed)
		}
	}
	return Parse(buf)
}
