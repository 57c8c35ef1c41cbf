package chainstate

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
)

// descent returns a fork's headers from a height down to 1.
func descent(fork chain.Fork, from chain.Height) (headers Recent) {
	var parent chain.Hash
	for height := range from {
		header := chain.Header{Fork: fork, Height: height + 1, Parent: parent}
		headers, parent = append(headers, header), header.Hash()
	}
	slices.Reverse(headers)
	return headers
}

func TestRecentHeadersComeOnlyByTheirHashes(t *testing.T) {
	own, other := descent(0, 10), descent(1, 10)
	recent := NewRecent(own[0], 6, other.At, own[:3].At)
	recent.Add(other, 6)
	if !slices.Equal(recent, own[:3]) {
		t.Fatalf("it has %v", recent)
	}
	recent.Add(own[1:], 6)
	if _, found := recent.At(4); found || !slices.Equal(recent, own[:6]) {
		t.Errorf("it has %v", recent)
	}
}
