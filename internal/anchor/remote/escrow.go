package remote

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// Escrow returns the escrow's books.
func (c *Client) Escrow(ctx context.Context) (books api.Escrow, err error) {
	err = c.do(ctx, call{path: "/v1/escrow"}, &books)
	return books, err
}

// Movements lists up to limit confirmed ones, from a number on.
func (c *Client) Movements(ctx context.Context, from uint64, limit int) (page api.Movements, err error) {
	err = c.do(ctx, call{path: fmt.Sprintf("/v1/movements?from=%d&limit=%d", from, limit), lookUp: true}, &page)
	return page, err
}

// Deposit has an account credited. It takes the operator's token, and may be repeated.
func (c *Client) Deposit(ctx context.Context, token string, d api.Deposit) (done api.Deposited, err error) {
	body := struct {
		api.Deposit
		To string `json:"to"`
	}{d, keys.FormatAddress(d.To)}
	err = c.do(ctx, call{method: http.MethodPost, path: "/v1/deposits", token: token, body: body}, &done)
	return done, err
}

// Claim has the anchor pay out what an exit holds. It may be repeated.
func (c *Client) Claim(ctx context.Context, proof *chain.ExitProof) (claimed api.Claimed, err error) {
	err = c.do(ctx, call{method: http.MethodPost, path: "/v1/claims", body: proof}, &claimed)
	return claimed, err
}

// Force posts a withdrawal that the chain must make. It may be repeated.
func (c *Client) Force(ctx context.Context, force *tx.Force) (posted api.Forced, err error) {
	err = c.do(ctx, call{method: http.MethodPost, path: "/v1/withdrawals", body: force}, &posted)
	return posted, err
}

// PayOut has the anchor of a closed chain pay all of an account. It may be repeated.
func (c *Client) PayOut(ctx context.Context, claim *tx.Claim) (paid api.PaidOut, err error) {
	err = c.do(ctx, call{method: http.MethodPost, path: "/v1/payouts/claims", body: claim}, &paid)
	return paid, err
}

// Payouts lists those after a cursor, which is "" at first.
func (c *Client) Payouts(ctx context.Context, cursor string) (page api.Payouts, err error) {
	err = c.do(ctx, call{path: "/v1/payouts?after=" + url.QueryEscape(cursor), lookUp: true}, &page)
	return page, err
}
