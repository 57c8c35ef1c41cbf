package cli

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/logqueue"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/signerlink"
)

type signerCommand struct {
	Run        signerRun        `cmd:"" default:"withargs" help:"Run a signer."`
	Init       signerInit       `cmd:"" help:"Move a stopped node's key into the home of a new signer."`
	Allow      signerAllow      `cmd:"" help:"Let a node use the signer."`
	Deny       signerDeny       `cmd:"" help:"Shut a node out, at once."`
	Handover   signerHandover   `cmd:"" help:"Make the standby the active node, and the active node the standby."`
	Declare    signerDeclare    `cmd:"" help:"Give your word that the signer's volume is never restored, which spares a power cut its reset."`
	Passphrase signerPassphrase `cmd:"" help:"Set, change or remove the passphrase of the signer's key."`
}

type signerHome struct {
	Home string `required:"" type:"path" placeholder:"DIR" help:"The signer's folder, made by 'kestrel signer init'."`
}

// load keeps a command under sudo from leaving files that the signer can't read.
func (h signerHome) load() (*home.Signer, error) {
	if err := home.ActAsOwner(h.Home); err != nil {
		return nil, err
	}
	return home.LoadSigner(h.Home)
}

type passphraseFlag struct {
	PassphraseFile string `type:"path" placeholder:"FILE" help:"If a signer's key has a passphrase, read it from a file's first line, instead of asking."`
}

func (f passphraseFlag) unlock(dir string) (*home.Signer, error) {
	s, err := home.LoadSigner(dir)
	if err != nil {
		return nil, err
	}
	return s, s.Unlock(func() (string, error) { return readPassphrase(f.PassphraseFile, "--passphrase-file", "Passphrase: ") })
}

// validator loads the home that has a validator's key, which is its signer's if it has one.
func (f passphraseFlag) validator(dir string) (*home.Node, error) {
	if home.IsSigner(dir) {
		s, err := f.unlock(dir)
		if err != nil {
			return nil, err
		}
		return s.AsNode(), nil
	}
	h, err := home.LoadNode(dir)
	if err == nil && h.Config.Signer != nil {
		return nil, fmt.Errorf("the key of %s is in the signer at %s; run this there, with the signer's home", dir, h.Config.Signer.Address)
	}
	return h, err
}

type signerRun struct {
	signerHome
	passphraseFlag
}

func (c *signerRun) Run(ctx context.Context) error {
	s, err := c.unlock(c.Home)
	if err == nil { // the passphrase's file may be root's alone
		err = home.ActAsOwner(c.Home)
	}
	if err != nil {
		return err
	}
	outliveReaders()
	log, flush := logqueue.Open(os.Stderr, s.Config.Log.Logger)
	defer flush()
	lock, err := s.LockRecord()
	if err != nil {
		return err
	}
	defer lock.Close()
	cfg := signerlink.ServerConfig{Key: s.Key, Genesis: s.Genesis, Allows: s.Allows, PartnerOf: s.PartnerOf, Log: log}
	cfg.Standbys, cfg.WantsHandover, cfg.HandedOver = s.Config.Standby, s.WantsHandover, s.EndHandover
	if cfg.Dir, cfg.Memory, err = s.OpenRecord(); err != nil {
		return err
	}
	revived, err := s.RecallDenials()
	if err != nil {
		return err
	}
	for _, node := range revived {
		log.Warn("the home allowed a node that had been denied, so it is denied again; 'kestrel signer allow' lets it in", "node", node)
	}
	go s.RememberDenials(ctx, func(err error) { log.Warn("a denial may not outlast a restore of the home", "cause", err) })
	if cfg.NeverRestored, err = s.Declared(); err != nil {
		log.Warn("a power cut of node and signer may cost a reset; see 'kestrel signer declare'", "cause", err)
	}
	listener, err := net.Listen("tcp", s.Config.Listen)
	if err != nil {
		return fmt.Errorf("listen in %s: %w", s.Path(home.SignerConfigFile), err)
	}
	log.Info("signer starting", "key", s.Public, "chain", s.Genesis.ChainID(), "listen", listener.Addr().String(), "never_restored", cfg.NeverRestored, "standby", cfg.Standbys)
	return signerlink.Serve(ctx, listener, cfg)
}

type signerInit struct {
	Home           string `required:"" type:"path" placeholder:"DIR" help:"The new signer's folder."`
	From           string `required:"" type:"path" placeholder:"DIR" help:"The folder of the node, which must be stopped."`
	Listen         string `placeholder:"HOST:PORT" help:"Where the signer will listen (default 127.0.0.1:7301)."`
	Advertise      string `placeholder:"HOST:PORT" help:"The address that the node dials, if not --listen."`
	Passphrase     bool   `xor:"new" help:"Ask for a passphrase for the key."`
	PassphraseFile string `type:"path" xor:"new" placeholder:"FILE" help:"Or read one from a file's first line."`
}

func (c *signerInit) Run() (err error) {
	move := home.Move{Dir: c.Home, Listen: cmp.Or(c.Listen, home.DefaultSignerListen)}
	move.Address = cmp.Or(c.Advertise, move.Listen)
	if host, _, err := net.SplitHostPort(move.Address); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return fmt.Errorf("the node can't dial %s; give the signer's HOST:PORT with --advertise", move.Address)
	}
	if c.Passphrase || c.PassphraseFile != "" {
		if move.Passphrase, err = readNewPassphrase(c.PassphraseFile, "--passphrase-file"); err != nil {
			return err
		}
	}
	if err := home.ActAsOwner(c.From); err != nil {
		return err
	}
	s, err := home.MoveKey(c.From, move)
	if err != nil {
		return err
	}
	fmt.Printf(`Moved the key %[1]s from %[2]s to %[3]s.
Back up %[4]s, which is now its only copy. Move %[3]s to the machine at %[5]s.
Start the signer:   kestrel signer --home %[3]s
Start the node:     kestrel node --home %[2]s
`, s.Public, c.From, c.Home, s.Path(home.KeyFile), move.Address)
	return nil
}

type signerNode struct {
	Key chain.Key `arg:"" help:"The node's own key, which is 'public' in its key.toml."`
	signerHome
}

func (c *signerNode) change(do func(*home.Signer, chain.Key) error, outcome string) error {
	s, err := c.load()
	if err == nil {
		err = do(s, c.Key)
	}
	if err == nil {
		fmt.Printf("%s %s. A running signer needs no restart.\n", c.Key, outcome)
	}
	return err
}

type signerAllow struct{ signerNode }

func (c *signerAllow) Run() error { return c.change((*home.Signer).Allow, "may use the signer") }

type signerDeny struct{ signerNode }

func (c *signerDeny) Run() error {
	return c.change((*home.Signer).Deny, "may no longer use the signer")
}

type signerHandover struct{ signerHome }

func (c *signerHandover) Run(ctx context.Context) error {
	s, err := c.load()
	if err == nil {
		err = s.Handover(ctx)
	}
	if err == nil {
		fmt.Println("The standby has taken over. The other node starts afresh, and then stands by.")
	}
	return err
}

type signerDeclare struct {
	signerHome
	Withdraw bool `help:"Take that word back."`
}

func (c *signerDeclare) Run() error {
	s, err := c.load()
	if err != nil {
		return err
	}
	change, outcome := s.Declare, "The volume of %s must now never be restored from a snapshot or a backup.\n"
	if c.Withdraw {
		change, outcome = s.Undeclare, "From the signer's next start, a snapshot of %s is safe to take and to restore. Older snapshots are not.\n"
	}
	if err := change(); err != nil {
		return err
	}
	fmt.Printf(outcome, s.Path(home.SignerDir))
	return nil
}

type signerPassphrase struct {
	signerHome
	passphraseFlag
	newPassphraseFlags
}

func (c *signerPassphrase) Run() error {
	s, err := c.unlock(c.Home)
	if err == nil { // the passphrase's file may be root's alone
		err = home.ActAsOwner(c.Home)
	}
	if err != nil {
		return err
	}
	return c.reseal(filepath.Join(c.Home, home.KeyFile), s.Key)
}
