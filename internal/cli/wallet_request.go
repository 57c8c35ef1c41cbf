package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"image"
	"image/draw"
	"image/png"
	"os"
	"strings"
	"time"

	"github.com/boombuler/barcode"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/sheet"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// A share is another payee's part, as ADDRESS=AMOUNT.
type share client.Share

func (s *share) UnmarshalText(text []byte) (err error) {
	address, amount, found := strings.Cut(string(text), "=")
	if !found {
		return fmt.Errorf("%q is not ADDRESS=AMOUNT", text)
	} else if s.To, err = keys.ParseAddress(address); err != nil {
		return err
	}
	s.Amount, err = sheet.Whole(amount)
	return err
}

type walletRequestCommand struct {
	Amount    number      `arg:"" help:"Whole units, for the payee."`
	To        *keys.Payee `placeholder:"ADDRESS" help:"The payee, if not the wallet's own address."`
	ID        *string     `help:"Your own ID for the debt, such as its basket's (default: a random one). One account pays one ID once."`
	Reference string      `placeholder:"TEXT" help:"A number, as in 'wallet pay', or up to 32 bytes of other text. The payer and each payee see it."`
	Share     []share     `sep:"none" placeholder:"ADDRESS=AMOUNT" help:"Pay this to another on top, in the same transaction. It may be repeated."`
	Until     *moment     `placeholder:"TIME" help:"When wallets stop paying it, such as 2027-01-31T09:00:00Z."`
	QR        string      `name:"qr" type:"path" placeholder:"FILE.png" help:"Write the link as a QR code too."`
	AsRead    bool        `help:"Accept a payee with no checksum, since every digit has been checked, or a test wallet in a rehearsal."`
	walletFlags
	chainFlags
}

func (c *walletRequestCommand) Run(ctx context.Context) error {
	r := client.Request{
		Amount: uint64(c.Amount), ID: client.PlainID(*cmp.Or(c.ID, new(strings.ToLower(rand.Text())))), Reference: c.Reference,
		Made: time.Now(), Expires: given(c.Until).Time,
	}
	if r.ID == "" {
		return errors.New("--id is empty")
	} else if short, err := sheet.Whole(c.Reference); err == nil {
		r.Reference, r.Number = "", short
	}
	for _, s := range c.Share {
		r.Shares = append(r.Shares, client.Share(s))
	}
	return c.use(ctx, false, func(_ context.Context, nodes *client.Client) (err error) {
		if r.Chain = nodes.ChainID(); c.To == nil {
			r.To, err = c.public()
		} else {
			r.To, err = c.To.Key(keys.AsRead(c.AsRead))
		}
		if err = cmp.Or(err, c.checkNoTestWallet(r.To, c.AsRead)); err != nil {
			return err
		}
		link, err := r.Link()
		if err == nil && c.QR != "" {
			err = writeQR(c.QR, &r)
		}
		if err != nil {
			return err
		} else if c.JSON {
			return printJSON(map[string]string{"link": link, "id": r.ID})
		}
		_, err = fmt.Println(link)
		return err
	})
}

func writeQR(path string, r *client.Request) error {
	const pixels, margin = 8, 4 // for each module, and in modules as the standard asks
	if !strings.HasSuffix(strings.ToLower(path), ".png") {
		return errors.New("--qr writes a PNG file, so give a name that ends in .png")
	}
	code, err := r.QR()
	if err != nil {
		return err
	}
	side := pixels * code.Bounds().Dx()
	if code, err = barcode.Scale(code, side, side); err != nil {
		return err
	}
	page := image.NewGray(code.Bounds().Inset(-margin * pixels))
	draw.Draw(page, page.Bounds(), image.White, image.Point{}, draw.Src)
	draw.Draw(page, code.Bounds(), code, image.Point{}, draw.Src)
	var file bytes.Buffer
	if err := png.Encode(&file, page); err != nil {
		return err
	}
	return os.WriteFile(path, file.Bytes(), 0o644)
}

type walletCheckoutCommand struct {
	Link   string `arg:"" help:"A payment request, which begins with kestrel: and needs quotes in a shell."`
	AsRead bool   `help:"Accept an earlier release's link, which has no checksum, since every term has been checked."`
	consentFlags
	signerFlags
}

func (c *walletCheckoutCommand) Run(ctx context.Context) error {
	r, err := client.ParseRequest(c.Link)
	if errors.Is(err, client.ErrUncheckedLink) && c.AsRead {
		r, err = client.ParseRequestAsRead(c.Link)
	} else if errors.Is(err, client.ErrUncheckedLink) {
		err = fmt.Errorf("%w.\nAsk the payee for a new one, or check each term with them and add --as-read", err)
	}
	if err != nil {
		return printable(err)
	}
	order, _ := r.Order() // it is sound
	n := &note{ID: order.Key, Name: r.ID}
	n.setTransfers(order.Transfers)
	c.Yes = c.Yes || c.Unsigned != "" // its approvers are asked
	fees, err := c.feeWords(ctx, order.Transfers)
	if err != nil && !c.DryRun { // which needs no chain
		return err
	} else if err := c.consent(ctx, r.Words()+fees); err != nil || c.DryRun {
		return err
	}
	return c.usePayer(ctx, true, func(ctx context.Context, p *payer) error {
		place := func() (client.Outcome, error) { return p.PayRequest(ctx, r, client.Final) }
		return p.deliver(delivery{note: n, place: place, report: c.reportOutcome})
	})
}

func (c *walletCheckoutCommand) feeWords(ctx context.Context, transfers []tx.Transfer) (words string, _ error) {
	if c.Sponsor != nil {
		return "The sponsor pays the fee.\n", nil
	}
	err := c.use(ctx, true, func(ctx context.Context, nodes *client.Client) error {
		fee, err := nodes.FeeToPay(ctx, transfers)
		words = fmt.Sprintf("The fee of %s comes on top, or a little more if several keys sign.\n", number(fee))
		return err
	})
	if err != nil {
		return "", fmt.Errorf("nothing was signed, since the fee is not known: %w", err)
	}
	return words, nil
}

type walletAwaitCommand struct {
	Link string `arg:"" help:"A payment request, as 'wallet request' printed it."`
	walletFlags
	chainFlags
}

func (c *walletAwaitCommand) Run(ctx context.Context) error {
	r, err := client.ParseRequestAsRead(c.Link) // a seller may have stored an earlier release's
	if err != nil {
		return printable(err)
	}
	return c.use(ctx, true, func(ctx context.Context, nodes *client.Client) error {
		outcome, err := nodes.AwaitRequest(ctx, r)
		if err != nil {
			return err
		}
		return c.reportOutcome(show(outcome))
	})
}
