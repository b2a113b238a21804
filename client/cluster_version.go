package client

// GetClusterVersion returns the newest finalized cluster version that a response to this client has
// named, or zero before the first. It sends no request.
func (c *Client) GetClusterVersion() uint32 { return c.router.GetClusterVersion() }
