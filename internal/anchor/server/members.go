package server

import (
	"context"
	"errors"
	"net/http"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/intake"
)

// changePatience is how long a change of the members waits for the one before it.
const changePatience = 5 * time.Second

func (s *server) postMember(r *http.Request) (any, error) {
	return s.changeMembers(r, func(ctx context.Context, seat remote.Seat) error {
		if seat.URL == "" {
			return errors.New("a member needs a URL")
		}
		return s.group.Add(ctx, seat.Name, seat.URL)
	})
}

func (s *server) postMemberRemoval(r *http.Request) (any, error) {
	return s.changeMembers(r, func(ctx context.Context, seat remote.Seat) error { return s.group.Remove(ctx, seat.Name) })
}

// postRoster heeds nobody at a member that has run with its group, since the home of a removed one can sign lists too.
func (s *server) postRoster(r *http.Request) (any, error) {
	body, err := readBody(r.Body, group.MaxSeats*maxRequestBytes)
	if err != nil || !s.group.Status().Forsaken {
		return struct{}{}, err
	}
	if s.checks.Enter(r.Context(), intake.ClientOf(r)) != nil {
		return nil, errStopping
	}
	defer s.checks.Leave()
	return struct{}{}, s.with(r.Context(), func(s *service.Service) error { return s.HearRoster(body) })
}

func (s *server) changeMembers(r *http.Request, change func(context.Context, remote.Seat) error) (any, error) {
	var seat remote.Seat
	if err := readJSON(r, maxRequestBytes, "member", &seat); err != nil {
		return nil, err
	}
	if err := group.CheckName(seat.Name); err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "%v", err)
	}
	// Only a log that has passed its roll call can say that the token is still good.
	if _, err := lookUp(r.Context(), s.shared, (*service.Desk).Candidates); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), changePatience)
	defer cancel()
	switch err := change(ctx, seat); {
	case errors.Is(err, group.ErrNotLeader) || r.Context().Err() != nil:
		return nil, service.ErrNotLeading
	case errors.Is(err, group.ErrBusy) || errors.Is(err, context.DeadlineExceeded):
		return nil, api.Refuse(api.CodeNotReady, "%v", group.ErrBusy)
	case err != nil:
		return nil, api.Refuse(api.CodeBadRequest, "%v", err)
	}
	return describeGroup(s.group.Status()), nil
}

func describeGroup(status group.Status) *api.AnchorGroup {
	g := &api.AnchorGroup{SeenBy: status.Name, Leader: status.Leader.Name, Changing: status.Changing, Members: []api.AnchorMember{}, Former: status.Roster.Former}
	for _, m := range status.Members {
		g.Members = append(g.Members, api.AnchorMember{
			Name: m.Name, URL: m.URL, Role: string(m.Role), Counts: m.Votes, Voting: m.Role.Votes(), OtherToken: m.OtherToken,
			Release: m.Build.Release, Protocol: uint64(m.Build.Protocol), Damaged: m.Damage != "", LostBefore: m.LostBefore,
			ClockAheadMS: m.ClockAheadOf(status.Date).Milliseconds(), Warnings: m.Warnings, CertificateEnds: m.CertificateEnds,
		})
	}
	return g
}

func groupGauges(status group.Status, gauge func(name, help string, value float64)) {
	g, one := describeGroup(status), map[bool]float64{true: 1}
	gauge("leader", "1 while this member leads.", one[status.Role == group.Leader])
	gauge("term", "Rises with each election and each hand-over of the lead, until the group forms anew.", float64(status.Term))
	gauge("has_leader", "1 while this member leads, or hears one that does.", one[g.Leader != ""])
	gauge("members", "The group's members.", float64(len(g.Members)))
	gauge("members_voting", "The members that vote, as far as this one can hear.", float64(g.Voting()))
	gauge("tokens_differ", "1 while another member's home has another operator's token.", one[g.TokensDiffer()])
	gauge("clocks_differ", "1 while another member's clock is over 10 s from this one's.", one[g.ClocksDiffer()])
	for _, m := range status.Members {
		if m.Name == status.Name {
			gauge("delay_seconds", "This member's slowest recent write, plus its round trip to a majority.", m.Delay.Seconds())
		}
	}
}
