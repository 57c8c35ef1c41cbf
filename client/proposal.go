package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// A Proposal is an order that awaits signatures. It travels as JSON, and its approvers need no network.
// It is not safe for concurrent use.
type Proposal struct {
	id         string
	hints      hints
	draft      *tx.Draft
	steps      []tx.Step
	signatures []tx.Signature
}

// A Key signs for a Wallet. It may lie in a device or a service, which can take its time, read what it signs, and refuse.
type Key interface {
	Keyholder() tx.Keyholder
	// Sign signs the proposal's Hash, and leaves the proposal as it is.
	Sign(context.Context, *Proposal) (tx.Signature, error)
}

// hints are what an order's bytes have only as hashes. Each is shown only if it leads to its hash.
type hints struct {
	// Grants has the names of those that the order is signed under, or ends.
	Grants      []string  `json:"grants,omitempty"`
	WithdrawsTo chain.Key `json:"withdraws_to,omitzero"`
}

// Unsigned is the error of a call that lacks signatures. Have others Approve its Proposal, and give that to Client.SendProposal.
type Unsigned struct {
	Proposal *Proposal
	// Cause has the errors of the wallet's own keys.
	Cause error
}

func (u *Unsigned) Unwrap() error { return u.Cause }

func (u *Unsigned) Error() string {
	text := "the order lacks " + strings.Join(u.Proposal.Lacks(), "; and ")
	if u.Cause != nil {
		text += "; " + u.Cause.Error()
	}
	return text
}

// ID returns the order's.
func (p *Proposal) ID() string { return p.id }

// Hash is what each keyholder signs, and a passkey's challenge.
func (p *Proposal) Hash() chain.Hash { return p.draft.Hash() }

// Envelope says whose order it is, who pays its fee, and when it counts. The caller must not change it.
func (p *Proposal) Envelope() *tx.Envelope { return p.draft.Envelope() }

// Steps says all that it does. The caller must not change them.
func (p *Proposal) Steps() []tx.Step { return p.steps }

// A role is some keyholders who must sign.
type role struct {
	name string
	tx.Keyholders
}

const sponsorRole = "the sponsor"

// roles has a new controller too, though the ledger does not ask for it. An account whose new keys can't sign is lost.
func (p *Proposal) roles() []role {
	e := p.Envelope()
	all := []role{{"the account's controller", e.Payer.Keyholders}}
	if e.Payer.HasGrant() {
		all[0].name = "the grant " + nameOfGrant(e.Payer.Account, e.Payer.Grant, p.hints.Grants)
	}
	if e.Sponsor != nil {
		all = append(all, role{sponsorRole, e.Sponsor.Keyholders})
	}
	if control := p.steps[0].Control; control != nil {
		all = append(all, role{"the new controller", control.Keyholders})
	}
	return all
}

// openRoles leaves in each role only what it lacks.
func (p *Proposal) openRoles() (open []role) {
	for _, r := range p.roles() {
		silent := slices.DeleteFunc(slices.Clone(r.Keys), p.isSignedBy)
		if more := r.Need - (len(r.Keys) - len(silent)); more > 0 {
			open = append(open, role{r.name, tx.Keyholders{Need: more, Keys: silent}})
		}
	}
	return open
}

func (p *Proposal) isSignedBy(k tx.Keyholder) bool {
	_, signed := p.Signature(k)
	return signed
}

func namesOf(roles []role, k tx.Keyholder) (names []string) {
	for _, r := range roles {
		if slices.Contains(r.Keys, k) {
			names = append(names, r.name)
		}
	}
	return names
}

// Signature returns a key's, if it has signed. A remote Key can Approve its own copy, and send that back.
func (p *Proposal) Signature(by tx.Keyholder) (tx.Signature, bool) {
	at := slices.IndexFunc(p.signatures, func(s tx.Signature) bool { return s.By == by })
	if at < 0 {
		return tx.Signature{}, false
	}
	return p.signatures[at], true
}

// Roles says in words for whom a key's signature counts. One signature counts for them all.
func (p *Proposal) Roles(k tx.Keyholder) []string { return namesOf(p.roles(), k) }

// Lacks says in words which signatures are missing. It is empty once the proposal can be sent.
func (p *Proposal) Lacks() (words []string) {
	for _, r := range p.openRoles() {
		count := "a signature"
		if r.Need > 1 {
			count = fmt.Sprint(r.Need, " signatures")
		}
		words = append(words, fmt.Sprintf("%s for %s, by %s", count, r.name, DescribeKeyholders(r.Keyholders)))
	}
	return words
}

// Approve has a key sign, and checks its signature. It refuses to give a sponsor's signature that would count for more,
// since whoever wrote the proposal has chosen the roles.
func (p *Proposal) Approve(ctx context.Context, key Key) error {
	by := key.Keyholder()
	switch roles := p.Roles(by); {
	case len(roles) == 0:
		return fmt.Errorf("%s is not one of the order's keyholders", FormatKeyholder(by))
	case len(roles) > 1 && slices.Contains(roles, sponsorRole):
		return fmt.Errorf("one signature by %s would count for %s; a sponsor needs a key of its own", FormatKeyholder(by), strings.Join(roles, ", and for "))
	}
	return p.ask(ctx, key)
}

func (p *Proposal) ask(ctx context.Context, key Key) error {
	signature, err := key.Sign(ctx, p)
	if _, isHeld := key.(heldKey); err == nil && isHeld {
		err = p.keep(signature)
	} else if err == nil {
		err = p.Add(signature)
	}
	if err != nil {
		return fmt.Errorf("the key %s did not sign: %w", FormatKeyholder(key.Keyholder()), err)
	}
	return nil
}

// Add checks a signature that was made elsewhere, and keeps it.
func (p *Proposal) Add(s tx.Signature) error {
	if len(p.Roles(s.By)) == 0 {
		return fmt.Errorf("%s is not one of the order's keyholders", FormatKeyholder(s.By))
	} else if err := s.Verify(keys.Verifier{}, p.Hash()); err != nil {
		return err
	}
	return p.keep(s)
}

func (p *Proposal) keep(s tx.Signature) error {
	if !p.isSignedBy(s.By) {
		p.signatures = append(p.signatures, s)
	}
	if e := p.Envelope(); slices.Contains(e.Payer.Keyholders.Keys, s.By) || e.Sponsor != nil && slices.Contains(e.Sponsor.Keyholders.Keys, s.By) {
		return p.draft.Add(s)
	}
	return nil
}

// Merge adds the signatures of another copy of the proposal.
func (p *Proposal) Merge(other *Proposal) (err error) {
	if other.Hash() != p.Hash() {
		return errors.New("they are not copies of one proposal")
	}
	for _, s := range other.signatures {
		err = errors.Join(err, p.keep(s))
	}
	return err
}

// gather asks each key that is still needed, and passes over one that fails.
func (p *Proposal) gather(ctx context.Context, among []Key) (failures error) {
	for _, key := range among {
		if len(namesOf(p.openRoles(), key.Keyholder())) > 0 {
			failures = errors.Join(failures, p.ask(ctx, key))
		}
	}
	if len(p.openRoles()) > 0 {
		return &Unsigned{p, failures}
	}
	return nil
}

const proposalVersion = 1

// A proposalFile is as docs/keyholders.md describes it.
type proposalFile struct {
	Version int    `json:"proposal"`
	ID      string `json:"id"`
	hints
	Envelope   api.Bytes       `json:"envelope"`
	Steps      []api.Bytes     `json:"steps"`
	Signatures []signatureFile `json:"signatures"`
}

type signatureFile struct {
	Scheme            tx.Scheme       `json:"scheme"`
	Key               chain.Key       `json:"key"`
	Signature         chain.Signature `json:"signature"`
	AuthenticatorData api.Bytes       `json:"authenticator_data,omitempty"`
	ClientDataJSON    api.Bytes       `json:"client_data_json,omitempty"`
}

// MarshalJSON writes what ReadProposal reads.
func (p *Proposal) MarshalJSON() ([]byte, error) {
	envelope, steps := p.draft.Bytes()
	file := proposalFile{Version: proposalVersion, ID: p.id, hints: p.hints, Envelope: envelope, Signatures: []signatureFile{}}
	file.Grants = slices.DeleteFunc(slices.Clone(file.Grants), func(name string) bool { return name == "" })
	for _, step := range steps {
		file.Steps = append(file.Steps, step)
	}
	for _, s := range p.signatures {
		file.Signatures = append(file.Signatures, signatureFile{s.By.Scheme, s.By.Key, s.Value, s.AuthenticatorData, s.ClientDataJSON})
	}
	return json.Marshal(file)
}

// ReadProposal takes one from anybody. It checks that the ID, the steps and each signature are the envelope's.
func ReadProposal(text []byte) (*Proposal, error) {
	var file proposalFile
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&file); err != nil {
		return nil, fmt.Errorf("it is no proposal: %w", err)
	} else if file.Version != proposalVersion {
		return nil, fmt.Errorf("the proposal's version is %d, and this release knows only %d", file.Version, proposalVersion)
	}
	var encoded [][]byte
	for _, step := range file.Steps {
		encoded = append(encoded, step)
	}
	draft, steps, err := tx.ParseDraft(file.Envelope, encoded)
	if err != nil {
		return nil, err
	} else if e := draft.Envelope(); e.ID != tx.HashID(file.ID) || file.ID != PlainID(file.ID) || e.Made == DateOfID(file.ID).IsZero() {
		return nil, fmt.Errorf("the proposal is not for the order %.40q that it names", file.ID)
	}
	p := &Proposal{id: file.ID, hints: file.hints, draft: draft, steps: steps}
	for _, s := range file.Signatures {
		by := tx.Keyholder{Scheme: s.Scheme, Key: s.Key}
		if err := p.Add(tx.Signature{By: by, Value: s.Signature, AuthenticatorData: s.AuthenticatorData, ClientDataJSON: s.ClientDataJSON}); err != nil {
			return nil, err
		}
	}
	return p, nil
}
