package api

import "testing"

func TestRedactKeepsOnlyTheHost(t *testing.T) {
	for text, want := range map[string]string{
		"http://127.0.0.1:7100":             "http://127.0.0.1:7100",
		" https://me:secret@a.example/ ":    "https://a.example/",
		"https://secret@a.example":          "https://a.example",
		"https://a.example/v3/secret":       "https://a.example/...",
		"a.example:80?key=secret":           "a.example:80/...",
		"https://me:se/cr@et@[::1]:80/path": "https://[::1]:80/...",
	} {
		if got := Redact(text); got != want {
			t.Errorf("%q gave %q, want %q", text, got, want)
		}
	}
}
