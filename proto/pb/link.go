package pb

import "time"

// LinkReportInterval separates the reports of a process that has link faults.
const LinkReportInterval = time.Second

// GetState returns "rerouted" or "unreachable".
func (f *LinkFault) GetState() string {
	if f.PeerAddress == "" {
		return "unreachable"
	}
	return "rerouted"
}
