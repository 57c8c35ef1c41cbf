package payrollmodel

import (
	"strings"
	"testing"

	"harbor.example/kestrel/internal/lab/slow"
)

var (
	ann, bob   = terms{1, 5}, terms{2, 2}
	wages      = sheet{ann, bob}
	newAmount  = sheet{{1, 4}, bob}
	newPayee   = sheet{bob, {3, 5}}
	sealedOnce = ledger{{kind: seal, sheet: wages}}
)

var scenes = map[string]scene{
	"one sheet":                 {jobs: []job{{sheet: wages}, {sheet: wages}}},
	"a changed amount":          {jobs: []job{{sheet: wages}, {sheet: newAmount}}},
	"a changed payee":           {jobs: []job{{sheet: wages}, {sheet: newPayee}}},
	"a pruned seal":             {jobs: []job{{sheet: wages}, {sheet: newAmount}}, pruned: true},
	"rows for one payee":        {jobs: []job{{sheet: sheet{{1, 3}, ann}}, {sheet: sheet{ann, {1, 7}}}}},
	"equal rows":                {jobs: []job{{sheet: sheet{ann}}, {sheet: sheet{ann, ann}}}},
	"a cancel":                  {jobs: []job{{sheet: wages}, {}}},
	"a cancel and a resume":     {jobs: []job{{sheet: wages, resumes: true}, {}}},
	"a cancel and a change":     {jobs: []job{{sheet: newAmount}, {}}, first: sealedOnce},
	"a cancel and two sheets":   {jobs: []job{{sheet: sheet{ann}, resumes: true}, {sheet: sheet{bob}}, {}}},
	"a void and a resume":       {jobs: []job{{sheet: wages, resumes: true}, {row: bob}}, first: ledger{stopOf(0)}},
	"a void and a change":       {jobs: []job{{sheet: newAmount}, {row: bob}}, first: sealedOnce},
	"a void, resume and change": {jobs: []job{{sheet: newAmount, resumes: true}, {row: bob}}, first: sealedOnce},
	"a void and two sheets":     {jobs: []job{{sheet: sheet{bob}}, {sheet: wages}, {row: bob}}},
	"an old wallet":             {jobs: []job{{sheet: wages, old: true, resumes: true}, {sheet: wages}}, pruned: true},
	"an upgrade":                {jobs: []job{{sheet: wages, old: true}, {sheet: newAmount}}, upgrade: true, expired: true},
}

func expect(t *testing.T, name string, d design, sc scene, want string) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		s := explore(d, sc)
		if t.Log(len(s.before), "states"); s.broken != want {
			t.Errorf("it breaks %q, want %q:\n%s", s.broken, want, strings.Join(s.story, "\n"))
		}
	})
}

func TestTheSealKeepsEveryPromise(t *testing.T) {
	slow.NeedsFaultsTag(t)
	for name, sc := range scenes {
		expect(t, name, design{}, sc, "")
	}
}

func TestEachWeakerDesignBreaksAPromise(t *testing.T) {
	for name, c := range map[string]struct {
		design        design
		scene, breaks string
	}{
		"no seal":                         {design{unsealed: true}, "a changed amount", twice},
		"fresher proofs":                  {design{unsealed: true, readsHead: true}, "a changed amount", twice},
		"no amount in the ID":             {design{unsealed: true, readsHead: true, noAmount: true}, "a changed payee", twice},
		"no amount, beside an old wallet": {design{unsealed: true, readsHead: true, noAmount: true}, "an old wallet", twice},
		"stop, and then seal":             {design{stopsFirst: true}, "a cancel and a change", unbound},
		"a seal that is only committed":   {design{trustsCommitted: true}, "a changed amount", twice},
		"no second look at what has paid": {design{plansOnce: true}, "a changed amount", twice},
		"a cancel from an old proof":      {design{staleCancel: true}, "a cancel and a resume", unbound},
		"a void from an old proof":        {design{staleCancel: true}, "a void and a resume", unbound},
		"a cancel that ends at any stop":  {design{endsAtAnyStop: true}, "a cancel and a change", unbound},
		"a void that ends at any stop":    {design{endsAtAnyStop: true}, "a void and a change", unbound},
		"a void that stays in its round":  {design{dropsVoids: true}, "a void and a change", unbound},
	} {
		expect(t, name, c.design, scenes[c.scene], c.breaks)
	}
}

// This is why a key's devices are upgraded together.
func TestNoSealBindsARowThatAnOldWalletHasOnItsWay(t *testing.T) {
	sc := scenes["an upgrade"]
	sc.expired = false
	expect(t, "until it expires", design{}, sc, twice)
}
