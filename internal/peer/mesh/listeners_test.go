package mesh

import (
	"os"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
)

// A guest that lacks the chain's version is sent no votes, so it would check none. These share no code with the mesh.
func TestTheListenersAndTheManualNameTheNewestVersion(t *testing.T) {
	newest := release.Newest().Offers(linkName)[0]
	for _, file := range []string{"audit/guest/link.go", "internal/lab/openbug/testdata/lib/tap.mjs", "docs/wire.md"} {
		if !strings.Contains(string(must.Get(os.ReadFile("../../../"+file))), newest) {
			t.Errorf("%s does not name %s", file, newest)
		}
	}
}
