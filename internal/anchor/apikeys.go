package anchor

import (
	"slices"
	"strings"

	"harbor.example/kestrel/chain"
)

// Each API key that a server has revoked is a fact of a kind of its own, so that every summary keeps it, also one of a
// release that knows no such facts. The kind names the server and the key's mark, and there is no body.
const revokedKind = "revoked-api-key/"

func revokedBy(server chain.Key) string { return revokedKind + server.String()[:24] + "/" }

// Revocation returns the entry which says that a server has revoked the API key with a mark.
func Revocation(server chain.Key, mark chain.Hash) Entry {
	return Entry{Fact: &Fact{Kind: Kind(revokedBy(server) + mark.String())}}
}

// RevokedAPIKeys returns the marks of those that a server has revoked. The anchor's members all count as its first key.
func (r *roster) RevokedAPIKeys(server chain.Key) (marks []chain.Hash) {
	prefix := revokedBy(server)
	for kind := range r.facts {
		var mark chain.Hash
		if text, own := strings.CutPrefix(string(kind), prefix); own && mark.UnmarshalText([]byte(text)) == nil {
			marks = append(marks, mark)
		}
	}
	slices.SortFunc(marks, func(a, b chain.Hash) int { return slices.Compare(a[:], b[:]) })
	return marks
}

// Revocations counts those of all servers.
func (r *roster) Revocations() (count int) {
	for kind := range r.facts {
		if strings.HasPrefix(string(kind), revokedKind) {
			count++
		}
	}
	return count
}
