package pb

// GetState returns "rerouted", "delayed" or "unreachable".
func (f *LinkFault) GetState() string {
	switch {
	case f.PeerAddress != "":
		return "rerouted"
	case f.IsDelayed:
		return "delayed"
	default:
		return "unreachable"
	}
}
