package cli

import (
	"errors"
	"slices"

	"github.com/alecthomas/kong"
)

// AfterApply keeps the settings of two chains from being mixed.
func (f *chainFlags) AfterApply(parsed *kong.Context) error {
	switch {
	case typed(parsed, "devnet"):
		untype(parsed, "genesis", &f.Genesis)
		untype(parsed, "anchor", &f.Anchor)
		untype(parsed, "node", &f.Node)
	case f.Devnet != "" && f.Genesis != "" && !typed(parsed, "genesis"):
		return errors.New("both KESTREL_DEVNET and KESTREL_GENESIS name a chain; unset one, or choose with --devnet or --genesis")
	}
	return nil
}

// typed reports whether a flag is on the command line, and so not from the environment.
func typed(parsed *kong.Context, name string) bool {
	return slices.ContainsFunc(parsed.Path, func(p *kong.Path) bool { return p.Flag != nil && p.Flag.Name == name })
}

// untype clears a flag's value if only the environment gave it. What was left
// there for one chain must not redirect a command that names another.
func untype[T any](parsed *kong.Context, name string, value *T) {
	if !typed(parsed, name) {
		*value = *new(T)
	}
}
