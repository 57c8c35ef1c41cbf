//go:build !linux

package process

import "errors"

func (d *Disk) attach() error { return errors.New("a slow disk needs Linux") }
