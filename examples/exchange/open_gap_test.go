package main

import (
	"errors"
	"path/filepath"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
)

// An empty page has no proof that could fail.
func TestOpenALiarClosesTheExchangesGap(t *testing.T) {
	book := must.Get(openBook(filepath.Join(t.TempDir(), "book.json"), chain.Hash{}, chain.Key{}))
	must.Pass(t, book.credit("honest", client.Page{FromHeight: 1, Next: "5-0-0"}), book.skip("honest"))
	must.Pass(t, book.credit("honest", client.Page{FromHeight: 20, Next: "30-0-0"}))
	if len(book.gapsOf("honest")) != 1 {
		t.Fatalf("after a pruning, the gaps are %+v", book.Gaps)
	}
	must.Pass(t, book.credit("liar", client.Page{FromHeight: 1, Next: "30-0-0"}))
	var forgotten error
	if len(book.Gaps) == 0 {
		forgotten = errors.New("one node's empty page closed the gap")
	}
	openbug.Expect(t, forgotten)
}
