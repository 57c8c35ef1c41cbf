package verdict

import (
	"encoding/json"
	"os"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

func TestSharedVerdicts(t *testing.T) {
	var cases map[string]struct {
		Facts
		Want Verdict
	}
	must.Pass(t, json.Unmarshal(must.Get(os.ReadFile("../../testdata/verdicts.json")), &cases))
	if len(cases) == 0 {
		t.Fatal("there are no cases")
	}
	for name, c := range cases {
		if got := Of(c.Facts); got != c.Want {
			t.Errorf("%s: got %s, want %s", name, got, c.Want)
		}
	}
}
