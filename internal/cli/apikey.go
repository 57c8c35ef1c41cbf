package cli

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"harbor.example/kestrel/internal/base/apikey"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/internal/node/home"
)

type apikeyCommand struct {
	Add    apikeyAddCommand    `cmd:"" help:"Make a key, and print its secret once."`
	Remove apikeyRemoveCommand `cmd:"" help:"Revoke a key."`
	List   apikeyListCommand   `cmd:"" default:"withargs" help:"List the keys."`
}

type apikeyFlags struct {
	Home string `required:"" type:"path" placeholder:"DIR" help:"The folder of a node, or of a member of the anchor. It may be running."`
}

func (f apikeyFlags) path() string { return filepath.Join(f.Home, home.APIKeysFile) }

// Validate is called by the parser.
func (f apikeyFlags) Validate() error {
	if _, err := os.Stat(filepath.Join(f.Home, home.ConfigFile)); err != nil && f.Home != "" {
		return fmt.Errorf("--home is not a node's or the anchor's folder: %w", err)
	}
	return nil
}

// edit holds a lock, or one of two commands at once could bring back a key that the other has revoked.
func (f apikeyFlags) edit(change func(*apikey.List) error) error {
	if err := home.ActAsOwner(f.Home); err != nil {
		return err
	}
	lock := flock.New(f.path() + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	list, err := home.ReadAPIKeys(f.Home)
	if err != nil {
		return err
	} else if err := change(list); err != nil {
		return err
	}
	text, err := tomlfile.Marshal(f.path(), list)
	if err != nil {
		return err
	}
	// It holds no secret, and the server may run as another user.
	return wholefile.WriteBytes(f.path(), 0o644, text)
}

type apikeyAddCommand struct {
	Name     string `arg:"" help:"Whose key it is."`
	Share    int    `default:"10" help:"When the server is full, the key gets as much as this many addresses do."`
	Operator bool   `help:"Allow the operator's calls too."`
	apikeyFlags
}

func (c *apikeyAddCommand) Run() error {
	var secret string
	err := c.edit(func(list *apikey.List) error {
		secret = list.Add(apikey.Key{Name: c.Name, Share: c.Share, Operator: c.Operator})
		return nil
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "This secret is not saved anywhere. Callers put it in the server's URL, as in https://%s:SECRET@HOST.\n", c.Name)
	_, err = fmt.Println(secret)
	return err
}

type apikeyRemoveCommand struct {
	Name string `arg:"" help:"The key's name."`
	apikeyFlags
}

func (c *apikeyRemoveCommand) Run() error {
	return c.edit(func(list *apikey.List) error {
		if !list.Remove(c.Name) {
			return fmt.Errorf("%s has no key named %q", c.path(), c.Name)
		}
		return nil
	})
}

type apikeyListCommand struct{ apikeyFlags }

func (c *apikeyListCommand) Run() error {
	list, err := home.ReadAPIKeys(c.Home)
	if err != nil {
		return err
	}
	keys, _ := list.Sort(list.Marks())
	if len(keys) == 0 {
		fmt.Println("There are no API keys.")
	}
	rows := newTable()
	for _, key := range keys {
		rows.add(key.Name, fmt.Sprintf("a share of %d%s", key.Share, map[bool]string{true: ", and the operator's calls"}[key.Operator]))
	}
	return rows.Flush()
}
