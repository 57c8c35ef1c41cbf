package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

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
	// isProvenUnpaid says that this process has checked its since.
	isProvenUnpaid bool
}

// ErrMayRepeat refuses to approve a dated payment on its proposer's word that it is unpaid. See Client.CheckProposal.
var ErrMayRepeat = errors.New("the order is dated before the proposal begins to count, so it would pay again if it had paid in between; " +
	"cancel it, and then propose the debt under an ID of your own with no date")

// mayRepeat reports that the ledger would not look back as far as the order's date.
func mayRepeat(e *tx.Envelope, steps []tx.Step) bool {
	return !e.Lasting() && e.Since > e.Date && !steps[0].Cancel
}

// MayRepeat returns ErrMayRepeat if Approve would, for a key of the payer's.
func (p *Proposal) MayRepeat() error {
	if mayRepeat(p.Envelope(), p.steps) && !p.isProvenUnpaid {
		return ErrMayRepeat
	}
	return nil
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

// WithdrawsTo returns whom the anchor is to pay, if the order is a withdrawal. Client.Claim has it do so.
func (p *Proposal) WithdrawsTo() (to chain.Key, withdraws bool) {
	to = p.hints.WithdrawsTo
	return to, slices.Contains(payeesOf(p.steps[0].Transfers), chain.ExitOf(to))
}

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

// Approve has a key sign, and checks its signature. Whoever wrote the proposal has chosen its roles and its since.
// So it refuses a sponsor's signature that would count for more, and a payer's if the proposal MayRepeat.
func (p *Proposal) Approve(ctx context.Context, key Key) error {
	by := key.Keyholder()
	switch roles := p.Roles(by); {
	case len(roles) == 0:
		return fmt.Errorf("%s is not one of the order's keyholders", FormatKeyholder(by))
	case len(roles) > 1 && slices.Contains(roles, sponsorRole):
		return fmt.Errorf("one signature by %s would count for %s; a sponsor needs a key of its own", FormatKeyholder(by), strings.Join(roles, ", and for "))
	case roles[0] != sponsorRole && p.MayRepeat() != nil:
		return ErrMayRepeat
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

// isInItsSpace reports that a wallet would put such a step there. In another space the same ID would be another order.
func isInItsSpace(e *tx.Envelope, step *tx.Step) bool {
	switch amends := step.Grant != nil || step.Control != nil || len(step.Ends) > 0; {
	case e.Payer.HasGrant(): // the ledger takes only the grant's
		return e.Space != tx.ControllersSpace
	case step.Cancel:
		return true
	case amends:
		return e.Space == tx.ControllersSpace && len(step.Transfers) == 0
	}
	return e.Space == chain.Key{}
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
	} else if e := draft.Envelope(); !isNamed(e, file.ID, steps[0].Cancel) {
		return nil, fmt.Errorf("the proposal is not for the order %.40q that it names", file.ID)
	} else if !isInItsSpace(e, &steps[0]) {
		return nil, fmt.Errorf("the proposal keeps the ID %.40q where no wallet would look for it, so it could take effect twice", file.ID)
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

// isNamed reports that a wallet would make the envelope's ID and date of a name. A cancel may name an order by its key.
func isNamed(e *tx.Envelope, id string, cancels bool) bool {
	if cancels && e.Lasting() && id == GrantName(e.Key()) {
		return true
	}
	var placed time.Time
	if !e.Lasting() {
		placed = time.Unix(int64(e.Date), 0)
	}
	s, err := named(*e, id, placed)
	return err == nil && s.id == id && s.envelope.ID == e.ID && s.envelope.Date == e.Date && s.envelope.Made == e.Made
}
