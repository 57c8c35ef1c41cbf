package home

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/tomlfile"
)

// Config is a node's config.toml. A key that is left out keeps its default.
type Config struct {
	Version int           `toml:"version" comment:"A Kestrel node's settings. A key that is left out keeps its default."`
	Witness WitnessFolder `toml:"witness,omitempty" comment:"The mount point of a volume that is never restored. It keeps revoked API keys revoked through a reboot and a restore."`
	Signer  *SignerLink   `toml:"signer,omitempty"`
	Peers   PeersConfig   `toml:"peers"`
	API     APIConfig     `toml:"api"`
	Anchor  AnchorLink    `toml:"anchor"`
	Storage StorageConfig `toml:"storage"`
	Archive ArchiveConfig `toml:"archive"`
	Limits  LimitsConfig  `toml:"limits"`
	Log     LogConfig     `toml:"log"`
}

// PeersConfig is the [peers] table.
type PeersConfig struct {
	Listen     string   `toml:"listen" comment:"Where other nodes connect. If the host is one IP address, this node also dials from it."`
	Advertise  string   `toml:"advertise" comment:"The host:port at which others can follow this node, and that 'kestrel register' publishes. Empty means the same as listen."`
	Hidden     bool     `toml:"hidden" comment:"Hide behind sentries: publish no address, take no links, and dial only the extra peers."`
	Congestion string   `toml:"congestion" comment:"The TCP algorithm to use if Linux allows it; empty means the system's. bbr keeps its speed between blocks."`
	Seeds      []string `toml:"seeds,omitempty" comment:"The host:port of nodes that a follower asks for a place before it asks the validators. They need not be trusted."`
	Extra      []Peer   `toml:"extra,omitempty" comment:"A node to keep a link to beside the validators. Its address overrides a registered one."`
}

// Address returns what to register: where other nodes reach this one, or nothing if it hides.
func (p *PeersConfig) Address() string {
	if p.Hidden {
		return ""
	}
	return cmp.Or(p.Advertise, p.Listen)
}

// Dialable is Address if others could dial that, and otherwise empty.
func (p *PeersConfig) Dialable() string {
	if host, _, _ := net.SplitHostPort(p.Address()); chain.CheckAddress(p.Address()) != nil || net.ParseIP(host).IsUnspecified() {
		return ""
	}
	return p.Address()
}

// A Peer is a node's identity and where to dial it.
type Peer struct {
	Key     chain.Key `toml:"key"`
	Address string    `toml:"address"`
}

// APIConfig is the [api] table.
type APIConfig struct {
	Listen         string     `toml:"listen" comment:"The HTTP API and /metrics. This address has no TLS, so serve the public from [api.tls] or through a proxy."`
	Admin          string     `toml:"admin" comment:"Where to serve Go's profiler, /debug/pprof/. Empty means off. Keep it private."`
	TrustedProxies []string   `toml:"trusted_proxies,omitempty" comment:"Proxies whose X-Forwarded-For names the client, as addresses or prefixes. Limits are shared by client address."`
	NeedsKey       string     `toml:"needs_key,omitempty" comment:"Which calls need an API key: none, operator or all."`
	TLS            *TLSConfig `toml:"tls,omitempty"`
}

// AnchorLink is the [anchor] table.
type AnchorLink struct {
	URL   string     `toml:"url" comment:"The anchor's HTTP API. For a group, list every member's, with commas."`
	Relay bool       `toml:"relay" comment:"Share the anchor's log with peers, so that all see a reset about as soon as the first does."`
	Key   *chain.Key `toml:"key,omitempty" comment:"A key that the anchor has published. The node believes none from before it."`
}

// StorageConfig is the [storage] table.
type StorageConfig struct {
	Accounts      string            `toml:"accounts" comment:"The opening balances, read when there is no snapshot. Relative to this folder; homes may share one."`
	SnapshotEvery int64             `toml:"snapshot_every" comment:"Seconds between snapshots, or batches where those are slower. Nodes that agree on it can share a joiner's download."`
	Retain        tomlfile.Size     `toml:"retain" comment:"How much anchored history to keep for receipts, beyond what joiners need."`
	RetainFor     tomlfile.Duration `toml:"retain_for" comment:"Also keep all history this recent, such as '36h' or '3d'. Memory grows with it, so use an archive for longer."`
}

// maxRetainFor is a bound because a node holds the headers of what it retains in memory.
const maxRetainFor = 31 * 24 * time.Hour

// ArchiveConfig is the [archive] table.
type ArchiveConfig struct {
	Keep    bool     `toml:"keep" comment:"Keep every final payment for good, under archive/. Each takes about 215 bytes."`
	Sources []string `toml:"sources,omitempty" comment:"The HTTP APIs of archives or other nodes to fill in the past from. They need not be trusted."`
}

// LimitsConfig is the [limits] table.
type LimitsConfig struct {
	Guests         int    `toml:"guests" comment:"The most links to accept from nodes that are neither validators nor extra peers."`
	APIConnections int    `toml:"api_connections" comment:"The most open connections to the HTTP API. Five in six may wait for a receipt."`
	APICores       int    `toml:"api_cores,omitempty" comment:"How many cores one kind of call may keep busy. The default is all of a follower's, and half of a validator's."`
	Rates          *Rates `toml:"rates,omitempty"`
}

// Rates is the [limits.rates] table, in calls a second. One that is left out follows limits.api_cores.
type Rates struct {
	Posts    int `toml:"posts,omitempty"`
	Lookups  int `toml:"lookups,omitempty"`
	Blocks   int `toml:"blocks,omitempty"`
	Balances int `toml:"balances,omitempty"`
	Proofs   int `toml:"proofs,omitempty"`
	Pages    int `toml:"pages,omitempty"`
}

func (r *Rates) check(c *tomlfile.Checker) {
	if r == nil {
		return
	}
	rates := []int{r.Posts, r.Lookups, r.Blocks, r.Balances, r.Proofs, r.Pages}
	for i, name := range []string{"posts", "lookups", "blocks", "balances", "proofs", "pages"} {
		tomlfile.Between(c, "limits.rates."+name, rates[i], 0, 1<<30)
	}
}

// LogConfig is the [log] table.
type LogConfig struct {
	Level  string `toml:"level" comment:"debug, info, warn or error."`
	Format string `toml:"format" comment:"text or json. Logs go to standard error."`
}

// AnchorConfig is the anchor's config.toml.
type AnchorConfig struct {
	Version        int           `toml:"version" comment:"The Kestrel anchor's settings. A key that is left out keeps its default."`
	Listen         string        `toml:"listen" comment:"The anchor's HTTP API."`
	TrustedProxies []string      `toml:"trusted_proxies,omitempty" comment:"Proxies whose X-Forwarded-For names the client, as addresses or prefixes. Limits are shared by client address."`
	NeedsKey       string        `toml:"needs_key,omitempty" comment:"Which calls need an API key: none, operator or all."`
	Witness        WitnessFolder `toml:"witness,omitempty" comment:"The mount point of a volume that is never restored. It keeps revoked API keys revoked through a reboot and a restore."`
	TLS            *TLSConfig    `toml:"tls,omitempty"`
	Log            LogConfig     `toml:"log"`
	// Group is nil for an anchor that began alone.
	Group *GroupConfig `toml:"group,omitempty"`
}

// DefaultConfig returns a node's defaults, which listen only on this machine.
func DefaultConfig() Config {
	anchor := DefaultAnchorConfig()
	return Config{
		Version: tomlfile.Version,
		Peers:   PeersConfig{Listen: "127.0.0.1:7201", Congestion: "bbr"},
		API:     APIConfig{Listen: "127.0.0.1:7101"},
		Anchor:  AnchorLink{URL: "http://" + anchor.Listen, Relay: true},
		Storage: StorageConfig{Accounts: AccountsFile, SnapshotEvery: 1024, Retain: 2 << 30},
		Limits:  LimitsConfig{Guests: 32, APIConnections: 60_000},
		Log:     anchor.Log,
	}
}

// DefaultAnchorConfig returns the anchor's defaults.
func DefaultAnchorConfig() AnchorConfig {
	return AnchorConfig{Version: tomlfile.Version, Listen: "127.0.0.1:7100", Log: LogConfig{Level: "info", Format: "text"}}
}

func (f *Config) Check(c *tomlfile.Checker) {
	c.Version(f.Version)
	f.Witness.check(c)
	f.Signer.check(c)
	c.Listen("peers.listen", &f.Peers.Listen)
	if f.Peers.Advertise != "" {
		c.Dial("peers.advertise", &f.Peers.Advertise)
	}
	f.Peers.Congestion = tomlfile.Word(f.Peers.Congestion)
	c.That(slices.Contains([]string{"", "bbr", "cubic", "reno"}, f.Peers.Congestion),
		"peers.congestion", "is %q; want bbr, cubic, reno or nothing", f.Peers.Congestion)
	for i := range f.Peers.Seeds {
		c.Dial(fmt.Sprintf("peers.seeds[%d]", i), &f.Peers.Seeds[i])
	}
	c.That(!f.Peers.Hidden || len(f.Peers.Seeds) == 0, "peers.seeds", "can't be used with peers.hidden, since a dial would give this node's address away")
	seen := map[chain.Key]bool{}
	for i, p := range f.Peers.Extra {
		c.Peer(fmt.Sprintf("peers.extra[%d]", i), p.Key, &f.Peers.Extra[i].Address, seen)
	}
	c.Listen("api.listen", &f.API.Listen)
	f.API.door().check(c)
	if f.API.Admin != "" {
		c.Listen("api.admin", &f.API.Admin)
	}
	c.URLs("anchor.url", &f.Anchor.URL)
	c.That(f.Storage.Accounts != "", "storage.accounts", "is empty; want a file's path")
	tomlfile.Between(c, "storage.snapshot_every", f.Storage.SnapshotEvery, 1, 1<<20)
	tomlfile.Between(c, "storage.retain", f.Storage.Retain, 0, 1<<50)
	c.That(f.Storage.Retain <= 0 || f.Storage.Retain >= 1<<16, "storage.retain", `is only %d bytes; it needs a unit, as in "20GiB"`, int64(f.Storage.Retain))
	c.That(f.Storage.RetainFor.Duration >= 0 && f.Storage.RetainFor.Duration <= maxRetainFor, "storage.retain_for",
		`is %s; want up to "31d", or set archive.keep to keep everything`, f.Storage.RetainFor)
	for i := range f.Archive.Sources {
		c.URL(fmt.Sprintf("archive.sources[%d]", i), &f.Archive.Sources[i])
	}
	c.That(f.Archive.Keep || len(f.Archive.Sources) == 0, "archive.sources", "has no effect unless archive.keep is true")
	tomlfile.Between(c, "limits.guests", f.Limits.Guests, 0, 4096)
	tomlfile.Between(c, "limits.api_connections", f.Limits.APIConnections, 1, 1<<20)
	tomlfile.Between(c, "limits.api_cores", f.Limits.APICores, 0, 4096)
	f.Limits.Rates.check(c)
	f.Log.Check(c)
}

func (f *AnchorConfig) Check(c *tomlfile.Checker) {
	c.Version(f.Version)
	c.Listen("listen", &f.Listen)
	f.door().check(c)
	f.Witness.check(c)
	f.checkGroup(c)
	f.Log.Check(c)
}

func (f *LogConfig) Check(c *tomlfile.Checker) {
	f.Level, f.Format = tomlfile.Word(f.Level), tomlfile.Word(f.Format)
	c.That(new(slog.Level).UnmarshalText([]byte(f.Level)) == nil, "log.level", "is %q; want debug, info, warn or error", f.Level)
	c.That(f.Format == "text" || f.Format == "json", "log.format", "is %q; want text or json", f.Format)
}

// Logger returns the logger that a checked config describes.
func (f LogConfig) Logger(w io.Writer) *slog.Logger {
	var level slog.Level
	_ = level.UnmarshalText([]byte(f.Level)) // check has accepted it
	options := &slog.HandlerOptions{Level: level}
	if f.Format == "json" {
		return slog.New(slog.NewJSONHandler(w, options))
	}
	return slog.New(slog.NewTextHandler(w, options))
}
