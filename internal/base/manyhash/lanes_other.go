//go:build !amd64 || purego

package manyhash

var vectors = false

func sum16(*[16][32]byte, *byte, int) { panic("manyhash: this processor has no lanes") }
