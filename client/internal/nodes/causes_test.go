package nodes

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/lab/openbug"
)

// One honest node refuses, another is down, and the third makes up a cause.
func TestOpenALiarsRefusalCanBeACallsOnlyError(t *testing.T) {
	honest, lie := api.Refuse(api.CodeExpired, "the true cause"), api.Refuse(api.CodeBadRequest, "a false cause")
	var wrong error
	for _, says := range []map[string]error{{"a": lie, "b": honest, "c": errors.New("down")}, {"a": honest, "b": lie, "c": errors.New("down")}} {
		err := three().Sweep(t.Context(), func(node string) error { return says[node] })
		if errors.Is(err, ErrRefused) && !strings.Contains(err.Error(), honest.Message) {
			wrong = fmt.Errorf("the caller hears only: %w", err)
		}
	}
	openbug.Expect(t, wrong)
}
