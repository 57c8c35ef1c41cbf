package remote

import (
	"context"
	"errors"
	"net/http"

	"harbor.example/kestrel/api"
)

// ErrNoGroup means that the anchor's status lists no members.
var ErrNoGroup = errors.New("the anchor runs a release that has no members; upgrade it first")

// A Seat is the body of POST /v1/members, and without its URL that of POST /v1/members/removals.
type Seat struct {
	Name string `json:"name"`
	URL  string `json:"url,omitempty"`
}

// Group asks who the anchor's members are, and which leads.
func (c *Client) Group(ctx context.Context) (*api.AnchorGroup, error) {
	status, err := c.GroupStatus(ctx)
	if err == nil && status.Group == nil {
		err = ErrNoGroup
	}
	return status.Group, err
}

// AddMember gives a member a seat, or a new URL. It takes the operator's token, and may be repeated.
func (c *Client) AddMember(ctx context.Context, token string, seat Seat) error {
	return c.do(ctx, call{method: http.MethodPost, path: "/v1/members", token: token, body: seat}, new(api.AnchorGroup))
}

// RemoveMember takes a member's seat, like AddMember.
func (c *Client) RemoveMember(ctx context.Context, token, name string) error {
	return c.do(ctx, call{method: http.MethodPost, path: "/v1/members/removals", token: token, body: Seat{Name: name}}, new(api.AnchorGroup))
}

// GroupStatus is Status, but passes over a member that waits alone, as a backup from before its group grew does.
func (c *Client) GroupStatus(ctx context.Context) (Status, error) {
	status, err := c.Status(ctx)
	for _, m := range c.members.all {
		if err != nil || status.Waiting == "" || status.Group == nil || len(status.Group.Members) > 1 {
			break
		}
		var other Status
		if c.attempt(ctx, m, &call{path: "/v1/status", timeout: probeTimeout}, &other) == nil && other.Waiting == "" && other.ChainID == status.ChainID {
			status = other
		}
	}
	return status, err
}
