package cli

import "fmt"

type ingestAcknowledgement struct {
	RecordCount int64 `json:"acknowledged"`
}

// startPrintingAcks returns a loader.Config.Acknowledge. Without --json, stdout then has only
// numbers, and the result goes to stderr.
func (c *connection) startPrintingAcks() func(recordCount int64) error {
	stdout := c.stdout
	if c.isJSON {
		return func(recordCount int64) error { return writeJSONLine(stdout, ingestAcknowledgement{recordCount}) }
	}
	c.stdout = c.stderr.output
	return func(recordCount int64) error {
		_, err := fmt.Fprintln(stdout, recordCount)
		return err
	}
}
