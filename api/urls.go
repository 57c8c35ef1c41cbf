package api

import (
	"regexp"
	"strings"
)

var beforeScheme = regexp.MustCompile(`,\s*(\w+://)`)

// SplitURLs returns the URLs in a list with commas. A password may hold a comma too,
// so once any URL names its scheme, only a comma before a scheme parts two.
func SplitURLs(list string) []string {
	list = strings.TrimRight(list, ", \t\r\n")
	urls := strings.Split(list, ",")
	if strings.Contains(list, "://") {
		urls = strings.Split(beforeScheme.ReplaceAllString(list, "\x00$1"), "\x00")
	}
	for i := range urls {
		urls[i] = strings.TrimSpace(urls[i])
	}
	return urls
}

// RedactList is Redact for a list with commas.
func RedactList(list string) string {
	urls := SplitURLs(list)
	for i := range urls {
		urls[i] = Redact(urls[i])
	}
	return strings.Join(urls, ",")
}
