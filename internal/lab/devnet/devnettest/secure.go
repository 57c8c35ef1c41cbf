package devnettest

import (
	"crypto/x509"
	"path/filepath"
	"runtime"
	"strings"

	"harbor.example/kestrel/internal/base/intake/intaketest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
)

// Secured says how to reach a cluster after Secure. Each URL holds an API key named shop.
type Secured struct {
	Anchor, Node string
	// Authority is the PEM file that Roots holds.
	Authority string
	Roots     *x509.CertPool
}

// Secure restarts the anchor and its only node with TLS, and has every call need an API key. The node reaches the anchor so too.
func (n *Net) Secure() (s Secured) {
	if runtime.GOOS != "linux" {
		n.t.Skip("other systems ignore SSL_CERT_FILE")
	}
	var key string
	s.Authority, key, s.Roots = intaketest.Certify(n.t.TempDir())
	n.Env = append(n.Env, "SSL_CERT_FILE="+s.Authority)
	restart := func(process int, config tomlfile.Document, tls **home.TLSConfig) (url string) {
		*tls = &home.TLSConfig{Listen: must.Get(testnet.FreePorts(1))[0].Listen, Certificate: s.Authority, Key: key}
		path := filepath.Join(n.Home(process), home.ConfigFile)
		must.Pass(n.t, wholefile.WriteBytes(path, 0o600, must.Get(tomlfile.Marshal(path, config))))
		secret := must.Get(Command(n.t, "apikey", "add", "shop", "--home", n.Home(process)).Output())
		must.Pass(n.t, n.Process(process).Stop())
		must.Pass(n.t, n.Start(process))
		return "https://shop:" + strings.TrimSpace(string(secret)) + "@" + (*tls).Listen
	}
	anchor, node := must.Get(home.LoadAnchor(n.Home(devnet.Anchor))).Config, must.Get(home.LoadNode(n.Home(0))).Config
	anchor.NeedsKey, node.API.NeedsKey = "all", "all"
	s.Anchor = restart(devnet.Anchor, &anchor, &anchor.TLS)
	node.Anchor.URL = s.Anchor
	s.Node = restart(0, &node, &node.API.TLS)
	Eventually(n.t, "the node ready", func() bool { return n.IsReady(n.Context, 0) })
	return s
}
