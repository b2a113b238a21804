package observer

// listChainNames returns the names of o and of all observers upstream of it. The backlog of
// each can wait for a run of o, so none of them may refuse the writes of that run.
func (o Observer) listChainNames() []string {
	names := []string{o.Name}
	for _, upstream := range o.Upstream {
		names = append(names, upstream.listChainNames()...)
	}
	return names
}
