// Exchange is a worked example: it credits each deposit to its customer exactly once, and only when it is final.
//
// Customers pay one address, with their customer number as the reference, or each an address of their own.
// A reset needs no code here, since it never touches what is final. Nor does a broken event stream, since events only hasten a poll.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	neturl "net/url"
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
	"harbor.example/kestrel/keys"
)

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	var account chain.Key
	flag.Func("account", "the address that customers pay", func(text string) (err error) {
		account, err = keys.ReadAddress(text)
		return err
	})
	genesisPath := flag.String("genesis", "genesis.toml", "the chain's genesis file")
	anchor := flag.String("anchor", "", "the anchor's URL")
	nodes := flag.String("nodes", "", "the nodes' URLs, with commas between")
	path := flag.String("book", "book.json", "the file that holds the credits")
	addresses := flag.String("addresses", "", "a CSV file with each customer's own address and number")
	hookURL := flag.String("webhook", "", "a URL to post each credit to, signed with $WEBHOOK_SECRET")
	flag.Parse()
	if account == (chain.Key{}) && *addresses == "" {
		return errors.New("name the deposit address with -account, or a file of them with -addresses")
	}
	options := options{account: account}
	var err error
	if options.customers, err = readCustomers(*addresses, account); err != nil {
		return err
	} else if options.hook, err = newWebhook(*hookURL, os.Getenv("WEBHOOK_SECRET")); err != nil {
		return err
	}
	genesis, err := client.ReadGenesis(*genesisPath)
	if err != nil {
		return err
	}
	config := client.Config{Genesis: genesis, Anchor: *anchor, Nodes: strings.Split(*nodes, ",")}
	c, err := connect(config, *path, account)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return keepBook(ctx, c, *path, options)
}

// connect believes no key of the anchor from before the newest that the book has seen. A thief of one could invent deposits.
func connect(config client.Config, path string, account chain.Key) (*client.Client, error) {
	book, err := openBook(path, config.Genesis.ChainID(), account)
	if err != nil {
		return nil, err
	}
	config.AnchorKey = book.AnchorKey
	return client.New(config)
}

// options may lack either the account or the customers, and the hook.
type options struct {
	account   chain.Key
	customers *customers
	hook      *webhook
}

// keepBook holds a lock, since two exchanges on one book would each credit every deposit.
func keepBook(ctx context.Context, c *client.Client, path string, o options) error {
	const pollEvery = 5 * time.Second
	lock := flock.New(path + ".lock")
	if locked, err := lock.TryLock(); !locked {
		return cmp.Or(err, fmt.Errorf("another exchange is using %s", path))
	}
	defer lock.Close()
	book, err := openBook(path, c.ChainID(), o.account)
	if err != nil {
		return err
	}
	book.customers, book.hook = o.customers, o.hook
	book.followKey(c)
	book.seekPassedOver()
	added, err := o.customers.addedSince(path + ".addresses")
	if err != nil {
		return err
	}
	if err := errors.Join(book.rememberOwn(), book.reviewHeld()); err != nil {
		return err
	}
	if added, err = book.newAmong(added); err != nil {
		return err
	}
	if err := begin(ctx, c, book, added, pollEvery); err != nil || ctx.Err() != nil {
		return err
	}
	// The addresses count as new until the book has saved what they need.
	if err := book.rememberWatched(); err != nil {
		return err
	}
	return collect(ctx, c, book, pollEvery)
}

// collect reads every node, each from its own cursor. No node can invent a deposit, since the client
// checks each against the anchor's signature. One can hide a deposit, so what only one has given is put in doubt.
func collect(ctx context.Context, c *client.Client, book *book, pollEvery time.Duration) error {
	if err := begin(ctx, c, book, nil, pollEvery); err != nil || ctx.Err() != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var readers sync.WaitGroup
	failures := make(chan error, 2*len(c.Each())+2)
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
	for url, node := range each(c) {
		hints := make(chan struct{}, 1)
		readers.Go(func() { book.watch(ctx, node, func() { hint(hints) }) })
		readers.Go(func() { repeat(hints, func() error { return catchUp(ctx, url, node, c, book) }) })
		// Gaps come from other nodes, which must not be able to hold up the reading of this one.
		readers.Go(func() { repeat(nil, func() error { return bridge(ctx, url, c, book) }) })
	}
	readers.Go(func() { repeat(nil, func() error { return audit(ctx, c, book) }) })
	if book.hook != nil {
		readers.Go(func() { repeat(book.hook.due, func() error { return book.deliver(ctx) }) })
	}
	readers.Wait()
	close(failures)
	return <-failures
}

// each leaves API keys out of the nodes' URLs, since those go into the book.
func each(c *client.Client) map[string]*client.Client {
	nodes := map[string]*client.Client{}
	for text, node := range c.Each() {
		bare, _ := neturl.Parse(text) // the client has parsed it
		bare.User = nil
		nodes[bare.String()] = node
	}
	return nodes
}

func hint(hints chan<- struct{}) {
	select {
	case hints <- struct{}{}:
	default: // a step is due already
	}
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
		page, err := book.read(ctx, node, cursor, rows)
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
		book.inherit(url, each(all))
		if time.Since(began) < quickPage {
			rows = min(2*rows, fullPage)
		}
		if err := book.credit(url, page); err != nil || !page.More {
			return err
		}
	}
}
