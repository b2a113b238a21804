package pb

import "time"

// LinkReportInterval separates the reports of a process that has link faults.
const LinkReportInterval = time.Second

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
