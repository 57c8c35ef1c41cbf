package test

import (
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

func TestAnAnswerThatStallsEndsAfterAGarbageCollection(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.CoverageHeader, api.Coverage{ChainID: chain.Hash{31: 1}}.String())
		switch r.URL.Path {
		case "/moved":
			http.Redirect(w, r, "/elsewhere", http.StatusFound)
			return
		case "/elsewhere":
			t.Error("the client followed a redirect")
		}
		_, _ = w.Write([]byte("["))
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	defer server.Close()
	node := exec.CommandContext(t.Context(), "node", "--expose-gc", "--input-type=module",
		"--import", filepath.Join(esbuild(t, "readers.ts", "--out-extension:.js=.mjs"), "readers.mjs"), "--eval", `
		setInterval(gc, 50);
		setTimeout(() => (console.log("the call hangs"), process.exit(1)), 20_000);
		for (const path of ["/stalls", "/moved"]) await askOnce(process.argv[1], path).then(() => console.log(path, "was believed"), () => {});
		process.exit(0)`, server.URL)
	if failures, err := node.CombinedOutput(); err != nil || len(failures) > 0 {
		t.Errorf("%v\n%s", err, failures)
	}
}
