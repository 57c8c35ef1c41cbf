package nodes

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// A Gap is a refusal from a node that keeps no blocks before first, and so can't speak for them.
type Gap struct {
	error
	First chain.Height
}

func (g Gap) Unwrap() error { return g.error }

// isStranger reports that a node has refused the caller, and so has said nothing of the call.
func isStranger(err error) bool {
	return HasCode(err, api.CodeWrongChain) || HasCode(err, api.CodeUnauthorized)
}

// fullest returns the refusal of the node that keeps the most.
func fullest(refusals []error) error {
	first := func(err error) chain.Height {
		if isStranger(err) {
			return math.MaxInt64
		}
		g, _ := errors.AsType[Gap](err)
		return g.First
	}
	return slices.MinFunc(refusals, func(a, b error) int { return cmp.Compare(first(a), first(b)) })
}

// Refused reports whether err is an answer that asking the same node again won't change.
func Refused(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && !refusal.Temporary() && refusal.Code != api.CodeInternal && refusal.Code != api.CodeNoProof
}

// Lacks reports whether err says only that one node doesn't have what was asked for.
func Lacks(err error) bool { return HasCode(err, api.CodeNotFound) || HasCode(err, api.CodeGone) }

func HasCode(err error, code api.Code) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Code == code
}

// Overload returns err if it is a node's 429.
func Overload(err error) *api.Error {
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeOverloaded {
		return refusal
	}
	return nil
}

// Plain returns an error that no caller can take for a refusal.
func Plain(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(err.Error())
}

// ErrRefused marks a refusal that enough nodes share.
var ErrRefused = errors.New("refused")

// refusals sorts the errors of a call's nodes.
type refusals struct {
	refusers          []string
	said, abstentions []error
}

func (r *refusals) add(node string, err error) {
	if Lacks(err) || isStranger(err) {
		r.abstentions = append(r.abstentions, err)
	} else if Refused(err) {
		r.said, r.refusers = append(r.said, err), append(r.refusers, node)
	}
}

func (r *refusals) verdict(s *Set) error {
	if s.Enough(r.refusers) {
		return fmt.Errorf("%w: %w", ErrRefused, Commonest(r.said))
	} else if len(r.abstentions) == len(s.URLs) {
		return fmt.Errorf("%w: %w", ErrRefused, fullest(r.abstentions))
	}
	return nil
}

// Failures is the error of several nodes, with a line for each cause.
type Failures []failure

type failure struct{ nodes, cause string }

func (f *Failures) Add(node string, err error) {
	node = api.Redact(node)
	if i := slices.IndexFunc(*f, func(other failure) bool { return other.cause == err.Error() }); i >= 0 {
		(*f)[i].nodes += ", " + node
	} else {
		*f = append(*f, failure{nodes: node, cause: err.Error()})
	}
}

func (f Failures) Error() string {
	lines := make([]string, len(f))
	for i, one := range f {
		lines[i] = "  " + one.nodes + ": " + one.cause
	}
	return strings.Join(lines, "\n")
}

// Commonest returns a refusal with the cause that most of them have. Its text has the other causes too, since that one may be a liar's.
func Commonest(refusals []error) error {
	var byCause [][]error
	for _, err := range refusals {
		if i := slices.IndexFunc(byCause, func(alike []error) bool { return haveOneCause(alike[0], err) }); i >= 0 {
			byCause[i] = append(byCause[i], err)
		} else {
			byCause = append(byCause, []error{err})
		}
	}
	slices.SortStableFunc(byCause, func(a, b []error) int { return len(b) - len(a) })
	if len(byCause) == 1 {
		return refusals[0]
	}
	disputed := Disputed{Cause: byCause[0][0]}
	for _, others := range byCause[1:] {
		disputed.Others += "; another node says: " + others[0].Error()
	}
	return disputed
}

// A Disputed refusal is one for which other nodes give other causes.
type Disputed struct {
	Cause  error
	Others string
}

func (d Disputed) Error() string { return d.Cause.Error() + d.Others }
func (d Disputed) Unwrap() error { return d.Cause }

func haveOneCause(a, b error) bool {
	one, _ := errors.AsType[*api.Error](a)
	other, _ := errors.AsType[*api.Error](b)
	return one.Code == other.Code && one.Refusal == other.Refusal
}
