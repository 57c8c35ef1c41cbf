package archive

import (
	"testing"

	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/keys"
)

func TestOpenOneBadBitInContentsStopsAnArchive(t *testing.T) {
	m, dir, _ := mendable(t)
	disktest.Rewrite(t, dir, contentsFile, flipMiddle)
	_, err := Open(t.Context(), Config{Log: quiet, Genesis: m.genesis, Verifier: keys.Verifier{}, Dir: dir})
	openbug.Expect(t, err)
}
