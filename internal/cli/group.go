package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/launch"
	"harbor.example/kestrel/internal/node/home"
)

type groupCommand struct {
	Status  groupStatus  `cmd:"" help:"Show the members, and which leads."`
	Init    groupInit    `cmd:"" help:"Make the home of a new member, or of one whose machine was lost."`
	Add     groupAdd     `cmd:"" help:"Add running members to the group, or to a single anchor, and wait until they vote."`
	Replace groupReplace `cmd:"" help:"Add a member, and then remove another."`
	Remove  groupRemove  `cmd:"" help:"Remove a member."`
	Backup  groupBackup  `cmd:"" help:"Copy the home of a member, which may be running, and check that the copy restores."`
	NewKey  groupNewKey  `cmd:"" help:"Make a key that can replace the anchor's, in a member's home."`
	Reform  groupReform  `cmd:"" help:"As a last resort, name new members in a stopped one's home, when most of the old are gone for good."`
}

// A seatArgument is written NAME=URL.
type seatArgument remote.Seat

func (s *seatArgument) UnmarshalText(text []byte) error {
	name, url, found := strings.Cut(string(text), "=")
	if !found {
		return fmt.Errorf("%.80q is not a member, such as anchor-2=http://10.0.0.2:7100", text)
	}
	*s = seatArgument{Name: strings.TrimSpace(name), URL: strings.TrimRight(strings.TrimSpace(url), "/")}
	return group.Roster{Seats: []group.Seat{{Name: s.Name, URL: s.URL, Votes: true}}}.Check()
}

type groupStatus struct {
	Anchor string `required:"" env:"KESTREL_ANCHOR" placeholder:"URL" help:"Any member's HTTP API, or several with commas."`
	JSON   bool   `help:"Print JSON."`
	Check  bool   `help:"Exit with status 1 unless every member votes and has the same token, time and log, none is damaged or warns, and the anchor signs."`
}

func (c *groupStatus) Run(ctx context.Context) error {
	client := reachAnchor(ctx, c.Anchor)
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	status, err := c.ask(ctx, client)
	if err != nil {
		return printable(err)
	}
	if status.Group == nil {
		return remote.ErrNoGroup
	}
	if c.JSON {
		err = printJSON(status.Group)
	} else {
		err = printGroup(status.Group, status.Waiting)
	}
	if err == nil && c.Check && status.TokenRevoked {
		return errors.New("the anchor's home has a revoked operator's token, so it accepts none; write the newest to each member's home, and restart them in turn")
	}
	if err == nil && c.Check && (status.Waiting != "" || status.Group.TokensDiffer() || status.Group.ClocksDiffer() || logsDiffer(status.Group) || status.Group.Voting() < len(status.Group.Members)) {
		return errors.New("the group is not whole")
	}
	if err == nil && c.Check && status.Group.Warns() {
		return errors.New("a member has a warning")
	}
	return err
}

// ask gives a check only what the members have said since it began, since one that has just stopped seems to vote for a while.
func (c *groupStatus) ask(ctx context.Context, client *remote.Client) (remote.Status, error) {
	const viewLag = 2 * group.TickEvery
	for began := time.Now(); ; {
		waited := time.Since(began)
		status, err := client.GroupStatus(ctx)
		if heard := time.Duration(status.HeardMS) * time.Millisecond; err != nil || !c.Check || heard == 0 || heard+viewLag <= waited {
			return status, err
		}
		if err := wait.For(ctx, viewLag); err != nil {
			return status, err
		}
	}
}

// logsDiffer passes a gap that all the members have, since none can mend that.
func logsDiffer(g *api.AnchorGroup) bool {
	return slices.ContainsFunc(g.Members, func(m api.AnchorMember) bool { return m.Damaged || m.LostBefore != g.Members[0].LostBefore })
}

func printGroup(g *api.AnchorGroup, waiting string) error {
	if waiting != "" {
		fmt.Printf("WARNING: %s is waiting for %s.\n", plainText(g.SeenBy), plainText(waiting))
	}
	for _, m := range g.Members {
		if m.Damaged {
			fmt.Printf("WARNING: %s has a damaged file, which the anchor's /v1/status names.\n", plainText(m.Name))
		}
		if m.LostBefore > 0 {
			fmt.Printf("WARNING: The log of %s has a gap before entry %d.\n", plainText(m.Name), m.LostBefore)
		}
		if m.ClockAheadMS != 0 {
			fmt.Printf("WARNING: The clock of %s is %+d s from that of %s. Deposits, claims and changes of rules wait unless most members' clocks agree.\n",
				plainText(m.Name), m.ClockAheadMS/1000, plainText(g.SeenBy))
		}
		for _, warning := range m.Warnings {
			fmt.Printf("WARNING: %s %s.\n", plainText(m.Name), plainText(warning.Meaning()))
		}
		if m.OtherToken {
			fmt.Printf("WARNING: %s has another operator's token than %s. A new token revokes all others once its member leads, so give every home the same.\n",
				plainText(m.Name), plainText(g.SeenBy))
		}
	}
	fmt.Printf("The anchor has %s.\n\n", describeGroup(g))
	rows := newTable()
	for _, m := range g.Members {
		rows.add(plainText(m.Name), plainText(m.Role), plainText(m.URL), describeBuild(m.Release, m.Protocol)+describeEnd(m.CertificateEnds))
	}
	return rows.Flush()
}

func describeEnd(certificate chain.Time) string {
	if certificate == 0 {
		return ""
	}
	return ", with a certificate until " + dateOf(certificate)
}

func dateOf(t chain.Time) string { return time.UnixMilli(int64(t)).UTC().Format(time.RFC3339) }

func describeGroup(g *api.AnchorGroup) string {
	if len(g.Members) == 1 && g.Leader != "" {
		return "one member, so nothing becomes final while that is down"
	}
	text := fmt.Sprintf("%d of %s voting", g.Voting(), count(uint64(len(g.Members)), "member"))
	if g.Leader == "" {
		return text + ", and no leader"
	}
	return fmt.Sprintf("%s, led by %s; %d more can fail", text, plainText(g.Leader), max(g.Spare(), 0))
}

type groupInit struct {
	Member seatArgument `arg:"" help:"The member, as NAME=URL. The others will reach it at that URL."`
	Home   string       `required:"" type:"path" placeholder:"DIR" help:"The folder to make."`
	From   string       `required:"" type:"existingdir" placeholder:"DIR" help:"The home of any member, or a backup of one, for the key, the token and the chain."`
	Listen string       `placeholder:"HOST:PORT" help:"Where to listen, if that does not follow from the URL."`
}

func (c *groupInit) Run() error {
	from, err := home.LoadAnchor(c.From)
	if err != nil {
		return err
	}
	if c.Listen == "" {
		c.Listen = launch.ListenFor(c.Member.URL, from.Config.Listen)
	}
	// It lists no members, so it can never form a group of its own. It learns them from the first that calls.
	if err := from.CreateMember(c.Home, c.Listen, &home.GroupConfig{Name: c.Member.Name}); err != nil {
		return err
	} else if err := from.CopyAPIKeys(c.Home); err != nil {
		return err
	}
	fmt.Printf("Made %s, which holds the anchor's key, so move it to its machine by a safe way.\nStart it: kestrel anchor --home %[1]s\n", c.Home)
	if tls := from.Config.TLSBeside(c.Listen); tls != nil {
		fmt.Printf("It serves TLS at %s, by %s and %s. Change [tls] in its %s if its machine needs others.\n", tls.Listen, tls.Certificate, tls.Key, home.ConfigFile)
	}
	fmt.Printf("Unless the group already lists it at that URL, then run: kestrel group add %s=%s\n", c.Member.Name, c.Member.URL)
	return nil
}

type groupReform struct {
	Members []seatArgument `arg:"" help:"All the members from now on, this one included, each as NAME=URL."`
	Home    string         `required:"" type:"existingdir" placeholder:"DIR" help:"The home of a member that is left, or the newest backup."`
}

func (c *groupReform) Run() error {
	h, err := loadAsOwner(c.Home)
	if err != nil {
		return err
	}
	lock, err := h.Lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	name, roster := h.Config.Seat()
	if roster.Version, err = newestRosterIn(h); err != nil {
		return err
	}
	roster = roster.Renewed(time.Now())
	roster.Seats = nil
	for _, m := range c.Members {
		roster.Seats = append(roster.Seats, group.Seat{Name: m.Name, URL: m.URL, Votes: true})
	}
	if err := roster.Check(); err != nil {
		return err
	}
	if !roster.Has(name) {
		return fmt.Errorf("%s is the home of %s, which must be among the members", c.Home, name)
	}
	h.Config.Group = home.GroupOf(name, roster)
	if err := home.WriteConfig(c.Home, &h.Config); err != nil {
		return err
	}
	fmt.Printf("%s now lists %s. Make sure that no other old member can start, and then start these.\n", h.Path(home.ConfigFile), count(uint64(len(c.Members)), "member"))
	return nil
}

// newestRosterIn returns a version, which may be ahead of this machine's clock.
func newestRosterIn(h *home.Anchor) (uint64, error) {
	cfg, err := h.Member()
	if err != nil {
		return 0, err
	}
	published, err := h.LoadLog()
	if err != nil {
		return 0, err
	}
	var logged group.Roster
	body, _ := published.Log().Fact(group.RosterKind)
	_ = json.Unmarshal(body, &logged) // a single anchor has none
	cfg.Chain = h.Genesis.ChainID()
	saved, err := group.NewestRoster(cfg)
	return max(logged.Version, saved.Version), errors.Join(err, published.Close())
}
