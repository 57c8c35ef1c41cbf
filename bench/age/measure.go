package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

const repeats = 11

func (w *world) measure() {
	starts("anchor's restart", func() io.Closer { return w.loadAnchor() })
	starts("node's restart", func() io.Closer { return w.openNode(w.nodeDir) })
	fmt.Printf("  on disk: anchor %.1f MB, node %.1f MB\n", megabytes(filepath.Join(w.root, "anchor")), megabytes(filepath.Join(w.root, "node")))

	// The server stops before it could end an epoch, so it adds only its start to the log.
	listener := &counting{Listener: must.Get(net.Listen("tcp", "127.0.0.1:0"))}
	ctx, stop := context.WithTimeout(context.Background(), w.Genesis.Epoch/2)
	stopped := make(chan error)
	go func() {
		stopped <- server.Serve(ctx, listener, server.Config{
			Genesis: w.Genesis, Key: w.Anchor, Token: "token", Dir: w.anchorDir, Alone: true, Log: slog.New(slog.DiscardHandler),
		})
	}()
	client := remote.NewClient("http://"+listener.Addr().String(), chain.Key{})
	length := must.Get(client.Status(ctx)).Entries
	listener.report("new node's join", func() { w.join(ctx, client, length) })
	listener.report("wallet's terms", func() {
		terms := must.Get(client.Terms(ctx, anchor.Question{}))
		must.Do(terms.Check(w.ID, w.Genesis.Anchor, keys.Verifier{}, anchor.Question{}))
	})
	listener.report("first page of the log", func() { must.Get(client.Entries(ctx, 0)) })
	listener.report("an unknown key's nonce", func() { must.Get(client.NextNonce(ctx, keys.Generate().Public())) })
	client.Close()
	stop()
	must.Do(<-stopped)
}

func (w *world) join(ctx context.Context, client *remote.Client, length uint64) {
	node := w.openNode(disk.NewMemory())
	for log := node.Log(); log.Len() < length; {
		page := must.Get(client.Follow(ctx, remote.Hold(w.ID, w.Key(0), log.Len(), log.Hash()), node.Summarized()))
		if page.Summary != nil {
			do(node.SkipTo(page.Summary, page.Bridge))
		}
		do(node.Extend(page.Entries))
	}
}

func starts(what string, open func() io.Closer) {
	took := timed(func() { must.Do(open().Close()) })
	heap, files := liveHeap(), openFiles()
	opened := open()
	fmt.Printf("  %s: %s, %.2f MB of heap, %d open files\n", what, took, float64(liveHeap()-heap)/1e6, openFiles()-files)
	must.Do(opened.Close())
}

func timed(work func()) string {
	took := make([]float64, repeats)
	for i := range took {
		began := time.Now()
		work()
		took[i] = time.Since(began).Seconds() * 1000
	}
	slices.Sort(took)
	return fmt.Sprintf("%.2f ms (%.2f to %.2f)", took[repeats/2], took[0], took[repeats-1])
}

func liveHeap() int64 {
	runtime.GC()
	runtime.GC() // pools let go on the second
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func openFiles() int { return len(must.Get(os.ReadDir("/dev/fd"))) }

func megabytes(folder string) (total float64) {
	for _, file := range must.Get(os.ReadDir(folder)) {
		total += float64(must.Get(file.Info()).Size()) / 1e6
	}
	return total
}

// counting counts the bytes that a server sends.
type counting struct {
	net.Listener
	sent atomic.Int64
}

func (l *counting) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return counted{conn, &l.sent}, err
}

func (l *counting) report(what string, work func()) {
	before := l.sent.Load()
	took := timed(work)
	fmt.Printf("  %s: %s, %.1f KB\n", what, took, float64(l.sent.Load()-before)/repeats/1e3)
}

type counted struct {
	net.Conn
	sent *atomic.Int64
}

func (c counted) Write(data []byte) (int, error) {
	c.sent.Add(int64(len(data)))
	return c.Conn.Write(data)
}
