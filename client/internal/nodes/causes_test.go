package nodes

import (
	"errors"
	"strings"
	"testing"

	"harbor.example/kestrel/api"
)

// One honest node refuses, another is down, and the third makes up a cause.
func TestALiarsRefusalIsNeverACallsOnlyError(t *testing.T) {
	honest, lie := api.Refuse(api.CodeExpired, "the true cause"), api.Refuse(api.CodeBadRequest, "a false cause")
	for _, says := range []map[string]error{{"a": lie, "b": honest, "c": errors.New("down")}, {"a": honest, "b": lie, "c": errors.New("down")}} {
		err := three().Sweep(t.Context(), func(node string) error { return says[node] })
		if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), honest.Message) {
			t.Errorf("the caller hears only: %v", err)
		}
	}
}
