package main

import (
	"context"
	"fmt"
	"regexp"
	"strings"
)

// waitForStatus waits until a line of the command status matches pattern, which names the present fault.
func (r *run) waitForStatus(pattern string) error {
	line := regexp.MustCompile("(?m)^" + pattern)
	return r.waitForProgress("report the fault in the status", func(ctx context.Context) error {
		var stdout strings.Builder
		if err := runCommand(ctx, r.cluster.getEndpoint(), &stdout, "status"); err != nil {
			return err
		}
		if !line.MatchString(stdout.String()) {
			return fmt.Errorf("expected a line that matches %q, actual:\n%s", pattern, &stdout)
		}
		return nil
	})
}
