//go:build !linux

package bench

import (
	"context"
	"errors"
)

var errUsageUnsupported = errors.New("resource usage can be read only on Linux")

func readProcessUsage(int) (processUsage, error) {
	return processUsage{}, errUsageUnsupported
}

func readSocketUsage([]int) (map[uint64]socketUsage, error) {
	return nil, errUsageUnsupported
}

func (*session) limitStoreSpeeds(context.Context) error {
	return errors.New("store speeds can be limited only on Linux")
}
