// Package cli owns the command line. Each command has its own file, and is a
// struct with a method Run, which may take a context.Context that ends at
// SIGINT or SIGTERM.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/logqueue"
	"harbor.example/kestrel/internal/base/numberflag"
)

type root struct {
	Demo    demoCommand    `cmd:"" group:"try" help:"Start a small cluster, pay, force a reset and check the promises."`
	Devnet  devnetCommand  `cmd:"" group:"try" help:"Run a cluster on this machine until Ctrl-C."`
	Version versionCommand `cmd:"" group:"try" help:"Print the version."`

	Wallet walletCommand `cmd:"" group:"pay" help:"Make a key, pay, withdraw, and show balances, receipts and history."`
	Export exportCommand `cmd:"" group:"pay" help:"Copy all final postings to Parquet files or PostgreSQL, each exactly once."`

	Init     initCommand     `cmd:"" group:"node" help:"Make the home of a new node for an existing chain."`
	Node     nodeCommand     `cmd:"" group:"node" help:"Run a validator or a follower."`
	Status   statusCommand   `cmd:"" group:"node" help:"Show a node's health, and warn of a coming reset."`
	Register registerCommand `cmd:"" group:"node" help:"Join, leave or change stake."`
	Signer   signerCommand   `cmd:"" group:"node" help:"Keep a validator's key in a process of its own, and set that up."`
	APIKey   apikeyCommand   `cmd:"" group:"node" name:"apikey" help:"List, add and remove the API keys of a node or a member of the anchor."`

	Launch  launchCommand  `cmd:"" group:"chain" help:"Launch a real chain, with no private key ever shared."`
	Anchor  anchorCommand  `cmd:"" group:"chain" help:"Run a member of the anchor."`
	Group   groupCommand   `cmd:"" group:"chain" help:"Show, add, replace and remove the anchor's members."`
	Admit   admitCommand   `cmd:"" group:"chain" help:"As the anchor's operator, make the token with which one key can register."`
	Remove  removeCommand  `cmd:"" group:"chain" help:"As the anchor's operator, remove a lost or hostile key for good."`
	Rules   rulesCommand   `cmd:"" group:"chain" help:"Show the rules, and propose, approve or withdraw a change of them."`
	Deposit depositCommand `cmd:"" group:"chain" help:"As the anchor's operator, credit an account with money that has come into the escrow."`
	Escrow  escrowCommands `cmd:"" group:"chain" help:"Show the escrow's books, or write the proofs for a closed chain's claims."`

	Testnet  testnetCommand  `cmd:"" group:"rigs" help:"Write the genesis file and homes of a test chain for a list of hosts."`
	Scenario scenarioCommand `cmd:"" group:"rigs" help:"Run a scenario of faults on real processes, and check it."`
	Load     loadCommand     `cmd:"" group:"rigs" help:"Send open-loop load to a running cluster, and record what its clients are told."`
	Check    checkCommand    `cmd:"" group:"rigs" help:"Check the record of a load against the promises, and report its waits."`
}

var commandGroups = kong.Groups{
	"try":   "To begin:",
	"pay":   "To pay and be paid:",
	"node":  "To run a node:",
	"chain": "To run a chain and its anchor:",
	"rigs":  "Test rigs, never for real money:",
}

// Main runs the command that args name, and returns the exit status.
func Main(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if len(args) == 0 {
		args = []string{"--help"}
	}
	// The parser would turn every such byte into one character, and so take two names for one.
	if at := slices.IndexFunc(args, func(arg string) bool { return !utf8.ValidString(arg) }); at >= 0 {
		fmt.Fprintf(os.Stderr, "kestrel: the argument %.60q is not UTF-8 text; convert it, or use only ASCII\n", args[at])
		return 2
	}
	command, err := newParser(ctx, &root{}).Parse(args)
	if at := slices.Index(args, "help"); err != nil && at >= 0 {
		return Main(slices.Concat(args[:at], args[at+1:], []string{"--help"}))
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "kestrel: %v (see --help)\n%s", err, adviseOnRemoved(args))
		return 2
	}
	if err := command.Run(); err != nil {
		var out io.Writer = os.Stderr
		if name := command.Command(); name == "node" || name == "signer run" || name == "anchor" { // a server that has failed must exit, to be restarted
			queue := logqueue.New(out, nil)
			defer queue.Flush()
			out = queue
		}
		fmt.Fprintf(out, "kestrel: %v\n", err)
		if errors.Is(err, errNotCopied) {
			return exitNotCopied
		}
		return 1
	}
	return 0
}

func newParser(ctx context.Context, commands *root) *kong.Kong {
	return kong.Must(commands, append(numberflag.KongOptions(),
		kong.Vars{"block_interval": chain.DefaultBlockInterval.String()},
		kong.Name("kestrel"),
		kong.Description("The validator cluster behind the Harbor payments rollup."),
		commandGroups,
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)))...)
}
