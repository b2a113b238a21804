package node

import "github.com/cutwater/cutwater/internal/process/monitor"

func (n *Node) readDiskMetrics(scrape monitor.Scrape) {
	usage, err := n.FS.GetDiskUsage(n.DataDirectory)
	if err != nil {
		n.Logger.Warn("the disk usage is unknown", "directory", n.DataDirectory, "error", err)
		return
	}
	scrape.AddGauge("disk_size_bytes", "Size of the file system that holds the data directory.", float64(usage.TotalBytes))
	scrape.AddGauge("disk_available_bytes", "Space that the node can use, including its headroom.", float64(min(uint64(n.Disk.GetAvailableBytes()), usage.TotalBytes)))
	scrape.AddGauge("disk_reserve_bytes", "Available space below which a store counts as full.", float64(n.Disk.GetReserveBytes()))
}
