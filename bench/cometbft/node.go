package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"

	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/keys"
)

type nodeCommand struct {
	Home           string        `required:"" type:"existingdir" placeholder:"DIR" help:"A home that testnet wrote."`
	TimeoutCommit  time.Duration `default:"600ms" help:"The wait after each commit. The default gives about a block a second across regions."`
	TimeoutPropose time.Duration `default:"3s" help:"The wait for a round's proposal."`
	GossipSleep    time.Duration `default:"10ms" help:"The flush throttle and the peer gossip sleep. Try 25ms at saturation."`
	Rings          uint8         `default:"4" help:"Each ring gives a node two peers. All nodes need the same value."`
	MaxBatch       uint16        `default:"30000" help:"The most payments that this node proposes in a block."`
	Mempool        int           `default:"200000" help:"The most payments that wait."`
	Pprof          string        `placeholder:"HOST:PORT" help:"Serve Go profiles here."`
	LogLevel       string        `default:"error" enum:"debug,info,error,none" help:"One of ${enum}."`
}

func (c *nodeCommand) config(s *settings) *config.Config {
	cfg := config.DefaultConfig().SetRoot(c.Home)
	cfg.RPC.ListenAddress, cfg.RPC.PprofListenAddress = "", c.Pprof
	cfg.TxIndex.Indexer = "null"
	cfg.Storage.DiscardABCIResponses = true

	cfg.Consensus.TimeoutCommit = c.TimeoutCommit
	cfg.Consensus.TimeoutPropose = c.TimeoutPropose
	cfg.Consensus.PeerGossipSleepDuration = c.GossipSleep

	cfg.Mempool.Recheck = false
	cfg.Mempool.Size = c.Mempool
	cfg.Mempool.CacheSize = 2 * c.Mempool
	cfg.Mempool.MaxTxBytes = 1024
	// With the two gossip rings, each node passes payments to four peers.
	cfg.Mempool.ExperimentalMaxGossipConnectionsToPersistentPeers = 1
	cfg.Mempool.ExperimentalMaxGossipConnectionsToNonPersistentPeers = 1

	cfg.P2P.ListenAddress = "tcp://" + s.PeerListen
	cfg.P2P.PexReactor, cfg.P2P.AddrBookStrict, cfg.P2P.AllowDuplicateIP = false, false, true
	cfg.P2P.SendRate, cfg.P2P.RecvRate = 200e6, 200e6
	cfg.P2P.MaxPacketMsgPayloadSize = 10 << 10
	cfg.P2P.FlushThrottleTimeout = c.GossipSleep
	dial, gossip := neighbours(s.Rules.ChainID, len(s.Nodes), int(c.Rings), s.Index)
	for _, i := range dial {
		cfg.P2P.PersistentPeers += s.Nodes[i] + ","
	}
	for _, i := range gossip {
		id, _, _ := strings.Cut(s.Nodes[i], "@")
		cfg.P2P.UnconditionalPeerIDs += id + ","
	}
	return cfg
}

func (c *nodeCommand) Run(ctx context.Context) error {
	s, err := readSettings(c.Home)
	if err != nil {
		return err
	}
	cfg := c.config(s)
	if err := cfg.ValidateBasic(); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", s.APIListen)
	if err != nil {
		return err
	}
	defer listener.Close()
	payments, err := c.openApp(s)
	if err != nil {
		return err
	}
	level, err := log.AllowLevel(c.LogLevel)
	if err != nil {
		return err
	}
	signer := privval.LoadFilePV(cfg.PrivValidatorKeyFile(), cfg.PrivValidatorStateFile())
	// A lock for each ABCI connection lets CheckTx run while a block executes.
	comet, err := node.NewNodeWithContext(ctx, cfg, signer, &p2p.NodeKey{PrivKey: signer.Key.PrivKey},
		proxy.NewConnSyncLocalClientCreator(payments), node.DefaultGenesisDocProviderFunc(cfg), config.DefaultDBProvider,
		node.DefaultMetricsProvider(cfg.Instrumentation), log.NewFilter(log.NewTMLogger(log.NewSyncWriter(os.Stderr)), level))
	if err != nil {
		return err
	}
	if err := comet.Start(); err != nil {
		return err
	}
	server := &http.Server{Handler: newAPI(payments, comet), ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return errors.Join(err, comet.Stop())
	}
	return comet.Stop()
}

func (c *nodeCommand) openApp(s *settings) (*app, error) {
	file, err := os.Open(s.Accounts)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	payments, err := newApp(s.Rules, keys.Verifier{}, int(c.MaxBatch), ledger.ReadOpening(file), s.Wallets)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.Accounts, err)
	}
	return payments, nil
}
