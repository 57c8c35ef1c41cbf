package load

import (
	"net/url"

	"harbor.example/kestrel/api"
)

// WithoutKey returns a URL as a record may keep it. The path stays, since a gateway may tell nodes apart by it.
func WithoutKey(node string) string {
	u, err := url.Parse(node)
	if err != nil {
		return api.Redact(node)
	}
	u.User = nil
	return u.String()
}

// WithoutKeys is WithoutKey for several.
func WithoutKeys(nodes []string) (kept []string) {
	for _, node := range nodes {
		kept = append(kept, WithoutKey(node))
	}
	return kept
}
