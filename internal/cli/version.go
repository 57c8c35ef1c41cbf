package cli

import (
	"fmt"
	"runtime"

	"harbor.example/kestrel/internal/base/release"
)

type versionCommand struct{}

func (versionCommand) Run() error {
	fmt.Printf("kestrel %s %s %s/%s protocol %d\n", release.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH, release.Newest())
	return nil
}
