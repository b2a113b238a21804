package client

// GetClusterVersion returns the newest finalized cluster version that a response to this client has
// named in its current timeline, or zero before the first. A rollback can lower it. It sends no request.
func (c *Client) GetClusterVersion() uint32 { return c.router.GetClusterVersion() }
