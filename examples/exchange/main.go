// Exchange is a worked example: it credits each deposit to its customer exactly once, and only when it is final.
//
// Customers pay one address, with their customer number as the reference. A reset needs no code here,
// since it never touches what is final. Nor does a broken event stream, since events only hasten a poll.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
)

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	var account chain.Key
	flag.TextVar(&account, "account", account, "the address that customers pay")
	genesisPath := flag.String("genesis", "genesis.toml", "the chain's genesis file")
	anchor := flag.String("anchor", "", "the anchor's URL")
	nodes := flag.String("nodes", "", "the nodes' URLs, with commas between")
	path := flag.String("book", "book.json", "the file that holds the credits")
	flag.Parse()
	if account == (chain.Key{}) {
		return errors.New("name the deposit address with -account")
	}
	genesis, err := client.ReadGenesis(*genesisPath)
	if err != nil {
		return err
	}
	c, err := client.New(client.Config{Genesis: genesis, Anchor: *anchor, Nodes: strings.Split(*nodes, ",")})
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return keepBook(ctx, c, *path, account)
}

// keepBook holds a lock, since two exchanges on one book would each credit every deposit.
func keepBook(ctx context.Context, c *client.Client, path string, account chain.Key) error {
	lock := flock.New(path + ".lock")
	if locked, err := lock.TryLock(); !locked {
		return cmp.Or(err, fmt.Errorf("another exchange is using %s", path))
	}
	defer lock.Close()
	book, err := openBook(path, c.ChainID(), account)
	if err != nil {
		return err
	}
	return collect(ctx, c, book, 5*time.Second)
}

// collect reads every node, each from its own cursor. No node can invent a deposit, since the client
// checks each against the anchor's signature. One can hide a deposit, so what only one has given is put in doubt.
func collect(ctx context.Context, c *client.Client, book *book, pollEvery time.Duration) error {
	if err := begin(ctx, c, book, pollEvery); err != nil || ctx.Err() != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var readers sync.WaitGroup
	failures := make(chan error, 2*len(c.Each())+1)
	repeat := func(hints <-chan struct{}, step func() error) {
		for ctx.Err() == nil {
			if err := step(); err != nil {
				failures <- err
				stop()
			}
			select {
			case <-hints:
			case <-time.After(pollEvery):
			case <-ctx.Done():
			}
		}
	}
	for url, node := range c.Each() {
		hints := make(chan struct{}, 1)
		readers.Go(func() {
			node.Watch(ctx, book.Account, func() {
				select {
				case hints <- struct{}{}:
				default: // a read is due already
				}
			})
		})
		readers.Go(func() { repeat(hints, func() error { return catchUp(ctx, url, node, c, book) }) })
		// Gaps come from other nodes, which must not be able to hold up the reading of this one.
		readers.Go(func() { repeat(nil, func() error { return bridge(ctx, url, c, book) }) })
	}
	readers.Go(func() { repeat(nil, func() error { return audit(ctx, c, book) }) })
	readers.Wait()
	close(failures)
	return <-failures
}

// On a slow link the readers' full pages can crowd out every proof, so one that times out goes on with small ones.
const fullPage, smallPage = 100, 1

const longestCall = 30 * time.Second

// A page that comes within quickPage shows that the link has room for a larger one, as after an outage.
const quickPage = time.Second

// catchUp credits all that one node has. Its only error is a book that can't be saved.
func catchUp(ctx context.Context, url string, node, all *client.Client, book *book) error {
	for rows := fullPage; ; {
		cursor, began := book.cursor(url), time.Now()
		page, err := readRows(ctx, node, book.Account, cursor, rows)
		if errors.Is(err, context.DeadlineExceeded) && rows > smallPage {
			rows = smallPage
			continue
		}
		if refusal, ok := errors.AsType[*client.Refusal](err); ok && refusal.Code == api.CodeGone && cursor != "" {
			if err := book.skip(url); err != nil {
				return err
			}
			continue
		}
		if err != nil {
			if ctx.Err() == nil {
				log.Printf("can't read %s: %q", api.Redact(url), err)
			}
			return nil
		}
		if cursor == "" && page.FromHeight > 1 {
			log.Printf("%s has nothing from before block %d, so older deposits must come from another node", api.Redact(url), page.FromHeight)
		}
		if page.FromHeight < book.start(url, page.FromHeight) {
			page.Next, page.More = "", true // an archive has filled in blocks behind the cursor, so read it again from the top
		}
		book.inherit(url, all.Each())
		if time.Since(began) < quickPage {
			rows = min(2*rows, fullPage)
		}
		if err := book.credit(url, page); err != nil || !page.More {
			return err
		}
	}
}

func read(ctx context.Context, from *client.Client, account chain.Key, cursor string) (client.Page, error) {
	return readRows(ctx, from, account, cursor, fullPage)
}

func readRows(ctx context.Context, from *client.Client, account chain.Key, cursor string, rows int) (client.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, longestCall)
	defer cancel()
	return from.History(ctx, client.Query{Account: account, Cursor: cursor, FinalOnly: true, Limit: rows})
}
