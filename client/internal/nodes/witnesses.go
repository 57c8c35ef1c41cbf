package nodes

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"harbor.example/kestrel/api"
)

func (l *link) noteName(node string, response *http.Response) {
	if name := response.Header.Get(api.NodeHeader); name != "" {
		l.names.Store(node, fmt.Sprintf("%.64s", name))
	}
}

// NameOf tells apart the nodes behind URLs, by what each last called itself. A node that gives no name has its URL's, less any API key.
func (l *link) NameOf(node string) string {
	if name, given := l.names.Load(node); given {
		return name.(string)
	}
	u, err := url.Parse(node)
	if err != nil {
		return node
	}
	return strings.ToLower(u.Host) + u.Path
}

// Enough reports that Witnesses nodes are behind some distinct URLs. If nobody has asked
// for a number, all the URLs are enough too, since one node under two is then all that there is.
func (s *Set) Enough(nodes []string) bool {
	return s.Count(nodes) >= s.Witnesses || (!s.Insists && len(nodes) == len(s.URLs))
}

// Count returns how many nodes are behind some URLs.
func (s *Set) Count(nodes []string) int {
	names := map[string]bool{}
	for _, node := range nodes {
		names[s.NameOf(node)] = true
	}
	return len(names)
}
