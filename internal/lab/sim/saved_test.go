package sim

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func throughAFile(t *testing.T, s SavedPlan) SavedPlan {
	t.Helper()
	path, err := s.WriteIn(t.TempDir())
	if err == nil {
		s, err = ReadPlan(path)
	}
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func traceOf(s SavedPlan, variation uint64) (string, Result) {
	var trace bytes.Buffer
	s.Options.Trace = &trace
	result := s.Replay(variation)
	return trace.String(), result
}

func TestASavedPlanDoesExactlyWhatItsSeedDid(t *testing.T) {
	t.Parallel()
	cases := []Options{{Seed: 3, Validators: 4}}
	if slowCases {
		cases = append(cases, Options{Seed: 4, Coalition: true}, Options{Seed: 63, Rules: true}, Options{Seed: 5, Validators: 4, Money: true})
	}
	for _, o := range cases {
		drawn, result := traceOf(SavedPlan{Options: o}, 0)
		if replayed, _ := traceOf(throughAFile(t, result.Plan), 0); replayed != drawn || len(drawn) < 10_000 {
			t.Errorf("%+v: the seed's trace has %d bytes, and its plan's has %d others", o, len(drawn), len(replayed))
		}
	}
}

// This fails if the generator draws a setting that follow does not list.
func TestASavedPlanHasEverySettingThatIsDrawn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		all := seed%2 == 0
		o := Options{Seed: seed, Coalition: all, Load: all, Orders: all, Money: all, Tree: all}
		want, noted := o.drawPlan(), following(nil)
		want.follow(noted)
		o.Seed += 1001
		got := o.drawPlan()
		got.follow(following(noted.made))
		got.seed, got.protocol, got.faults = want.seed, want.protocol, want.faults // the schedule names each fault
		if shown(got.chaos) == shown(want.chaos) {
			got.chaos = want.chaos
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d:\n got %+v\nwant %+v", seed, got, want)
		}
	}
}

const handWrittenPlan = `options = {seed = 1, validators = 4}
plan = {byzantine = 0, uneven_stake = false, many_lost_disks = false, leavers_go = false, pests = []}
[schedule]
faults = [
  {at = '1s', fault = 'wipe data', on = 1, for = '100ms'},
  {at = '2s', fault = 'partition', on = [3, 0], for = '1.5s'},
  {at = '3s', fault = 'crash', on = 2, for = '1s'},
  {at = '5s', fault = 'wipe signer', on = 3, for = '100ms'},
  {at = '19s', fault = 'pause', missed = true},
]
reset = {provoked_at = '0s'}
heal = {at = '20s'}
`

func replayText(t *testing.T, text string, variation uint64) (trace string, err error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "plan.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	s, err := ReadPlan(path)
	if err != nil {
		return "", err
	}
	trace, result := traceOf(s, variation)
	if result.Violation != nil {
		return trace, result.Violation
	}
	return trace, nil
}

// A variation reshuffles the dice, as a change of the code does.
func TestSavedFaultsStrikeAlikeInEveryVariationButKeepToTheBudget(t *testing.T) {
	t.Parallel()
	want := []string{
		"1.000 inject wipe data", "1.000   on n1", "1.100 end wipe data", "2.000 inject partition", "2.000   on [n3 n0]",
		"3.000 inject crash", "3.000   on n2", "3.500 end partition", "4.000 end crash", "5.000 inject wipe signer",
	}
	var last string
	for variation := range uint64(3) {
		trace, err := replayText(t, handWrittenPlan, variation)
		if err != nil {
			t.Fatal(err)
		}
		got := regexp.MustCompile(`[0-9.]+ (inject|  on|end) .*`).FindAllString(trace, -1)
		if !slices.Equal(got[:min(len(got), len(want))], want) || strings.Count(trace, " inject ") != 5 {
			t.Errorf("variation %d had %q", variation, got)
		}
		if slices.Contains(got, "5.000   on n3") {
			t.Errorf("variation %d took the disks of two validators of four", variation)
		}
		if strings.Contains(trace, "19.000   on") {
			t.Errorf("in variation %d a fault struck that had missed", variation)
		}
		if trace == last {
			t.Errorf("variation %d did the same as the one before", variation)
		}
		last = trace
	}
}

func TestASavedFaultWaitsForItsChance(t *testing.T) {
	t.Parallel()
	trace, err := replayText(t, `options = {seed = 1, validators = 1}
plan = {spares = 0, late_spares = 0, byzantine = 0}
schedule.faults = [{at = '1s', fault = 'crash', on = 0, for = '1.05s'}, {at = '1.5s', fault = 'pause', on = 0, for = '1s'}]`, 0)
	if err != nil || !strings.Contains(trace, "3.100 end pause") {
		t.Fatalf("the pause did not follow the restart; the run's error is %v", err)
	}
}

func TestAWrongPlanIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ right, wrong, cause string }{
		{"seed = 1", "sead = 1", "sead"},
		{"byzantine", "liars", `no setting "liars"`},
		{"pests = []", "pests = ['ants']", `no hostile client "ants"`},
		{"pests = []", "tricks = ['juggle']", `no trick "juggle"`},
		{"'wipe data'", "'wipe all'", `no fault "wipe all"`},
		{"'wipe data'", "'member killed'", "needs the option group"},
		{"at = '1s'", "at = 'soon'", "at = soon"},
		{"on = 1", "on = 'n1'", "on = n1"},
		{"on = 1", "on = 99", "names node 99"},
	} {
		if _, err := replayText(t, strings.Replace(handWrittenPlan, c.right, c.wrong, 1), 0); err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("with %s: got %v, want %s", c.wrong, err, c.cause)
		}
	}
}
