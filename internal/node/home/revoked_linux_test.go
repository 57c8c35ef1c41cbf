package home

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/base/apikey"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/keys"
)

// A restoredHome has run with one of its two keys revoked, and was then made again from a backup that lists both.
type restoredHome struct {
	*testing.T
	node          Node
	kept, revoked string
}

func restoreHome(t *testing.T) *restoredHome {
	h, list := &restoredHome{T: t}, apikey.List{Version: 1}
	h.node.Dir, h.node.Key = filepath.Join(t.TempDir(), "home"), keys.Generate()
	t.Cleanup(h.reboot)
	path := h.node.Path(APIKeysFile)
	makeHome := func(text []byte) {
		must.Pass(t, os.RemoveAll(h.node.Dir), os.Mkdir(h.node.Dir, 0o700), os.WriteFile(path, text, 0o600))
	}
	h.kept, h.revoked = list.Add(apikey.Key{Name: "bank", Share: 1}), list.Add(apikey.Key{Name: "shop", Share: 1})
	backup := must.Get(tomlfile.Marshal(path, &list))
	list.Remove("shop")
	makeHome(must.Get(tomlfile.Marshal(path, &list)))
	must.Pass(t, h.start())
	makeHome(backup)
	return h
}

func (h *restoredHome) reboot() {
	memory := must.Get(disk.SharedMemory())
	for _, name := range must.Get(memory.List()) {
		if strings.Contains(name, h.node.Key.Public().String()) {
			must.Pass(h, memory.Remove(name))
		}
	}
}

// start runs the home's server for two calls, and fails if it takes the revoked key.
func (h *restoredHome) start() error {
	ctx, stop := context.WithCancel(h.Context())
	log, listener, served := slog.New(slog.DiscardHandler), must.Get(intake.Listen("tcp", "127.0.0.1:0")), make(chan error)
	server := &intake.Server{Connections: 8, Log: log, Door: must.Get(h.node.OpenDoor(ctx, log))}
	go func() { served <- server.Serve(ctx, listener, http.NotFoundHandler()) }()
	defer func() { stop(); must.Pass(h, <-served) }()
	takes := func(secret string) bool {
		response, err := http.Get("http://" + secret + "@" + listener.Addr().String())
		must.Pass(h, err)
		response.Body.Close()
		return response.StatusCode != http.StatusUnauthorized
	}
	if !takes(h.kept) {
		h.Error("the other key is refused")
	}
	if takes(h.revoked) {
		return errors.New("the revoked key works")
	}
	return nil
}

func TestARevokedAPIKeyStaysRevokedThroughARestoreAndALaterReboot(t *testing.T) {
	h := restoreHome(t)
	must.Pass(t, h.start())
	h.reboot()
	must.Pass(t, h.start())
}

func TestARevokedAPIKeyStaysRevokedWhenTheNodesKeyMovesToASigner(t *testing.T) {
	h := restoreHome(t)
	validator := h.node.Key
	h.node.Key, h.node.Config.Signer = keys.Generate(), &SignerLink{Key: validator.Public()}
	defer func() { h.node.Key = validator }()
	must.Pass(t, h.start())
}

func TestANewMemberGetsNoKeyThatItsSourceKnowsToBeRevoked(t *testing.T) {
	h, made := restoreHome(t), t.TempDir()
	must.Pass(t, h.start(), (&Anchor{Home: h.node.Home}).CopyAPIKeys(made))
	h.reboot()
	h.node.Dir = made
	must.Pass(t, h.start())
}
