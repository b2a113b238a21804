package node

import "github.com/cutwater/cutwater/internal/network/tunnel"

// AttachLinks makes the node's later connections follow the paths of links, and makes
// the node forward those of other processes. Call it before Serve and NewHost.
func (n *Node) AttachLinks(links *tunnel.Table) {
	n.DialOptions, n.raftService.OnAnswer, n.checkConnection = links.GetDialOptions(), links.RecordAnswer, links.CheckConnection
	links.RegisterForwarder(n.Server, n.AdvertiseAddress)
}
