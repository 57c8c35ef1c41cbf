package api

import (
	"errors"
	"net/url"
	"strings"
)

// Redact returns a URL that is safe to log or print. Gateways take a password
// before the host, or a key in the path or the query, so only the host is kept.
func Redact(text string) string {
	text = strings.TrimSpace(text)
	scheme, rest, found := strings.Cut(text, "://")
	if !found {
		scheme, rest = "", text
	} else {
		scheme += "://"
	}
	// A URL that does not parse can hold a secret too, with any character in it.
	rest = rest[strings.LastIndex(rest, "@")+1:]
	if end := strings.IndexAny(rest, "/?#"); end >= 0 && rest[end:] != "/" {
		rest = rest[:end] + "/..."
	}
	return scheme + rest
}

// WithoutURL returns the cause of a failed HTTP call, without the URL that net/http puts before it.
func WithoutURL(err error) error {
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return failed.Err
	}
	return err
}
