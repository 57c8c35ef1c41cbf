//go:build !linux

package disk

func (osFile) Expect(_, _ int64) {}
