package coordinator

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// getDiskWarning returns "" unless the disk is full. The coordinator then serves from its headroom.
func (c *coordinator) getDiskWarning() string {
	availableBytes, reserveBytes := c.node.Disk.GetAvailableBytes(), c.node.Disk.GetReserveBytes()
	if availableBytes >= reserveBytes {
		return ""
	}
	return fmt.Sprintf("the disk is full: %s available, and a reserve of %s", humanize.IBytes(uint64(max(availableBytes, 0))), humanize.IBytes(uint64(reserveBytes)))
}

// publishDiskWarnings adds the warning to the readiness, and logs its start and end until the coordinator stops.
func (c *coordinator) publishDiskWarnings() {
	c.node.Monitor.AddWarnings(func() []string {
		if warning := c.getDiskWarning(); warning != "" {
			return []string{warning}
		}
		return nil
	})
	wasFull := false
	rpc.Repeat(c.ctx, timing.HealthCheckInterval, func() {
		warning := c.getDiskWarning()
		if warning != "" && !wasFull {
			c.node.Logger.Warn("coordinator lacks disk space", "cause", warning)
		} else if warning == "" && wasFull {
			c.node.Logger.Info("coordinator has disk space again")
		}
		wasFull = warning != ""
	})
}
