// Package ui owns a node's live page: static files, embedded in the binary, that read the node's own API.
package ui

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/wording"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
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
	// A page that is not served by HTTPS can't hash, so the node does.
	mux.HandleFunc("/ui/address", aboutAddress(keys.FormatAddress))
	mux.HandleFunc("/ui/exit", aboutAddress(chain.Key.IsExit))
	mux.HandleFunc("/ui/reference", aboutAddress(func(whole chain.Key) string { return wording.Reference(tx.Reference(whole)) }))
	mux.HandleFunc("/ui/source", func(w http.ResponseWriter, r *http.Request) { send(w, chain.SourceOf(r.URL.Query().Get("id"))) })
	mux.Handle("/ui/{file}", http.StripPrefix("/ui", http.FileServerFS(files)))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Cache-Control", "no-cache")
		mux.ServeHTTP(w, r)
	})
}

func aboutAddress[T any](answer func(chain.Key) T) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var address chain.Key
		if err := address.UnmarshalText([]byte(r.URL.Query().Get("hex"))); err != nil {
			http.Error(w, "hex must be 64 hex digits", http.StatusBadRequest)
			return
		}
		send(w, answer(address))
	}
}

func send(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // a reader that has gone needs no answer
}
