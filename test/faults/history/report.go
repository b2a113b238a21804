package history

import (
	"errors"
	"fmt"
	"strings"
)

// maxListedAnomalies applies to each check.
const maxListedAnomalies = 3

// GetError returns nil if r has no anomaly, and has evaluated each of requiredChecks.
func (r Report) GetError(requiredChecks []string) (err error) {
	var lines []string
	anomalyCounts := map[string]int{}
	for _, anomaly := range r.Anomalies {
		if anomalyCounts[anomaly.Check]++; anomalyCounts[anomaly.Check] <= maxListedAnomalies {
			lines = append(lines, anomaly.String())
		}
	}
	if len(lines) > 0 {
		return fmt.Errorf("anomalies: %v\n%s", anomalyCounts, strings.Join(lines, "\n"))
	}
	for _, check := range requiredChecks {
		if r.CheckCounts[check] == 0 {
			err = errors.Join(err, fmt.Errorf("check %q was never evaluated", check))
		}
	}
	return err
}
