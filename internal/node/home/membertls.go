package home

import (
	"errors"
	"math"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"harbor.example/kestrel/internal/base/wholefile"
)

// TLSBeside returns the [tls] table for a member with another plain address, or nil if this one has none.
// The port keeps its distance from the plain one, since members may share a host.
func (f *AnchorConfig) TLSBeside(listen string) *TLSConfig {
	if f.TLS == nil {
		return nil
	}
	host, port := splitListen(f.TLS.Listen)
	plainHost, plainPort := splitListen(f.Listen)
	newHost, newPort := splitListen(listen)
	if isAnywhere := host == "" || net.ParseIP(host).IsUnspecified(); host == plainHost || (newHost != plainHost && !isAnywhere) {
		host = newHost
	}
	if moved := port + newPort - plainPort; moved > 0 && moved <= math.MaxUint16 {
		port = moved
	}
	return &TLSConfig{Listen: net.JoinHostPort(host, strconv.Itoa(port)), Certificate: f.TLS.Certificate, Key: f.TLS.Key}
}

// splitListen leaves mistakes to the check of the settings.
func splitListen(listen string) (host string, port int) {
	host, text, _ := net.SplitHostPort(listen)
	port, _ = strconv.Atoi(text)
	return host, port
}

// copyCertificate gives a member's new home the PEM files that lay within its old one.
func (a *Anchor) copyCertificate(dir string) error {
	for _, name := range []string{a.Config.TLS.Certificate, a.Config.TLS.Key} {
		if !filepath.IsLocal(name) {
			continue
		}
		text, err := os.ReadFile(a.Path(name))
		if errors.Is(err, os.ErrNotExist) { // a start names it
			continue
		} else if err != nil {
			return err
		}
		to := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(to), 0o700), wholefile.WriteBytes(to, 0o600, text)); err != nil {
			return err
		}
	}
	return nil
}
