// Package ui owns a node's live page: static files, embedded in the binary, that read the node's own API.
package ui

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed assets
var assets embed.FS

// policy lets the page load nothing from elsewhere and run no inline script,
// so even text that was wrongly taken for markup could do nothing.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Handler serves the page at / and its parts under /ui/.
func Handler() http.Handler {
	files, _ := fs.Sub(assets, "assets") // fails only for an invalid name
	mux := http.NewServeMux()
	mux.Handle("/{$}", http.FileServerFS(files))
	mux.Handle("/ui/{file}", http.StripPrefix("/ui", http.FileServerFS(files)))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Cache-Control", "no-cache")
		mux.ServeHTTP(w, r)
	})
}
