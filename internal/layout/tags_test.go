package layout

import (
	"regexp"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/base/statement"
)

// A signer hashes a listed tag with whatever its node sends. If anything else began so, a stolen node could have that signed.
func TestNothingElseBeginsLikeAStatement(t *testing.T) {
	literal, uses := regexp.MustCompile(`(statement\.Of\()?"(kestrel/[^"]+)"`), 0
	for name, text := range filesEndingIn(".go") {
		if strings.HasSuffix(name, "_test.go") || under(name, "audit") || under(name, "journal") || under(name, "internal/base/statement") {
			continue
		}
		for _, found := range literal.FindAllStringSubmatch(text, -1) {
			for _, listed := range statement.Tags {
				if tag := found[2]; !strings.HasPrefix(tag, listed) && !strings.HasPrefix(listed, tag) {
					continue
				}
				if uses++; found[1] == "" {
					t.Errorf("%s has the tag %s, and a signer signs anything that begins with %s", name, found[2], listed)
				}
			}
		}
	}
	if uses != len(statement.Tags) {
		t.Errorf("%d statements use the %d listed tags", uses, len(statement.Tags))
	}
}
