//go:build !amd64 || purego

package manyhash

func kernels() []kernel { return nil }
