// Package asmgen holds the programs that write Kestrel's assembly. It is a module
// of its own, so that building Kestrel needs none of their dependencies.
package asmgen
