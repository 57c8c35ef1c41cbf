package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
)

// listen binds every address before the slow work of loading, so that a wrong one fails at once.
func (n *node) listen(ctx context.Context) (err error) {
	config := &n.home.Config
	peers, err := n.listenForPeers()
	if err != nil {
		return err
	}
	clients, err := n.bind(intake.Listen, "api.listen", config.API.Listen)
	if err != nil {
		return err
	}
	if config.API.Admin != "" {
		admin, err := n.bind(net.Listen, "api.admin", config.API.Admin)
		if err != nil {
			return err
		}
		if address, _ := admin.Addr().(*net.TCPAddr); !address.IP.IsLoopback() {
			n.log.Warn("other machines can reach the profiler, which has no login", "api.admin", config.API.Admin)
		}
		n.tasks.Go(func() error { return explain("serve the profiler", serveProfiler(ctx, admin)) })
	}
	n.front = &front{loading: httpapi.Loading(n.home.Genesis, n.metrics.handler(), n.contact)}
	door, err := n.home.OpenDoor(ctx, n.log)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, func() error { door.Close(); return nil })
	n.gate, n.certificate, n.refusedFiles = door.Gate, door.Certificate, door.RefusedFiles
	n.gate.Doubt()
	web := httpapi.NewLoop(config.Limits.APIConnections, door, n.log)
	n.metrics.registry.MustRegister(refusals{web}, scrape{n})
	n.tasks.Go(func() error { return explain("serve the API", web.Serve(ctx, clients, n.front)) })
	n.log.Info("node starting", "key", n.home.Identity(), "chain", n.chainID,
		"peers", peers, "api", "http://"+clients.Addr().String(), "anchor", api.RedactList(config.Anchor.URL))
	return nil
}

func apiLimits(set home.LimitsConfig) httpapi.Limits {
	rates := cmp.Or(set.Rates, new(home.Rates))
	return httpapi.Limits{
		Waiters: httpapi.WaitersAmong(set.APIConnections), Streams: httpapi.StreamsAmong(set.APIConnections), Cores: set.APICores,
		PostsPerSecond: rates.Posts, LookupsPerSecond: rates.Lookups, BlocksPerSecond: rates.Blocks,
		BalancesPerSecond: rates.Balances, ProofsPerSecond: rates.Proofs, ReportsPerSecond: rates.Pages,
	}
}

// listenForPeers returns where it listens, for the log.
func (n *node) listenForPeers() (where string, err error) {
	config := &n.home.Config.Peers
	if config.Hidden {
		n.dialFrom, err = net.ResolveTCPAddr("tcp", config.Listen)
		return "hidden", explain("peers.listen in "+n.home.Path(home.ConfigFile), err)
	}
	n.peers, err = n.bind(net.Listen, "peers.listen", config.Listen)
	if err != nil {
		return "", err
	}
	return n.peers.Addr().String(), nil
}

func (n *node) bind(listen func(network, address string) (net.Listener, error), key, address string) (net.Listener, error) {
	listener, err := listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s in %s: %w", key, n.home.Path(home.ConfigFile), err)
	}
	// Whatever serves it closes it too, unless start-up fails first.
	n.closers = append(n.closers, func() error { listener.Close(); return nil })
	return listener, nil
}

func serveProfiler(ctx context.Context, listener net.Listener) error {
	routes := http.NewServeMux()
	routes.HandleFunc("/debug/pprof/", pprof.Index)
	routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: routes, ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
