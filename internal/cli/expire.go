package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
)

// expiryRun is one run of the expire command.
type expiryRun struct {
	timeText, afterURL, runID  string
	committedThrough           client.Timestamp
	isDryRun                   bool
	scannedCount, expiredCount atomic.Int64
}

type expirySummary struct {
	Scanned int64 `json:"scanned"`
	Expired int64 `json:"expired"`
	DryRun  bool  `json:"dry_run"`
}

func newExpireCommand() *cobra.Command {
	var run expiryRun
	command, _ := newClientCommand(&cobra.Command{
		Use:   "expire",
		Short: "Delete the pages that the crawler has not seen since a time",
		Long: `Delete each live page and redirect whose last fetch, 304 and revisit are all before
--not-seen-since, and print its URL. The command works under load, and is safe to
interrupt and repeat. It returns once the views reflect the deletions.

A later fetch revives a page, but a not-modified record does not: ingest every crawl
first.

A failed or interrupted run names the --after and --run-id with which to resume. For
7 days, the resumed run also lists the pages of a step whose response was lost. To be
able to resume after SIGKILL, pass your own --run-id from the start.`,
		Example: "  cutwater expire --not-seen-since 2026-01-01 --dry-run",
		Args:    requireNoArguments,
	}, func(ctx context.Context, connection *connection, _ []string) error {
		return run.expirePages(ctx, connection)
	})
	command.Flags().StringVar(&run.timeText, "not-seen-since", "", "a date in UTC, or a `time` in RFC 3339 (required)")
	command.Flags().BoolVar(&run.isDryRun, "dry-run", false, "print the pages and delete nothing")
	command.Flags().StringVar(&run.afterURL, "after", "", "resume after the `URL` that an interrupted run named")
	command.Flags().StringVar(&run.runID, "run-id", "", "the `ID` of the run to resume, or of a new one (default: random)")
	addCommitLimitFlag(command, &run.committedThrough)
	command.MarkFlagsMutuallyExclusive("dry-run", "run-id")
	return command
}

func (r *expiryRun) expirePages(ctx context.Context, connection *connection) error {
	notSeenSince, err := time.Parse(time.DateOnly, r.timeText)
	if err != nil {
		notSeenSince, err = time.Parse(time.RFC3339, r.timeText)
	}
	if err != nil {
		return newUsageError("--not-seen-since is %q, expected a date such as 2026-01-01 or a time such as 2026-01-01T12:00:00Z", r.timeText)
	}
	if r.runID == "" && !r.isDryRun {
		r.runID = rand.Text()
	}
	stopProgress := connection.stderr.showProgress(r.formatCounts)
	err = r.runSteps(ctx, connection, notSeenSince)
	stopProgress()
	switch {
	case err != nil && r.scannedCount.Load() == 0 && (r.isDryRun || isPermanentRefusal(err)):
		return convertInvalidRequest(err)
	case err != nil:
		connection.stderr.printLine("%s; resume with %s", r.formatCounts(), r.formatResumeFlags())
		return err
	case connection.isJSON:
		return writeJSONLine(connection.stdout, expirySummary{r.scannedCount.Load(), r.expiredCount.Load(), r.isDryRun})
	}
	connection.stderr.printLine("%s", r.formatCounts())
	return nil
}

func (r *expiryRun) runSteps(ctx context.Context, connection *connection, notSeenSince time.Time) error {
	for {
		step, err := callGateway(ctx, connection, func(ctx context.Context) (*api.ExpireResponse, error) {
			return connection.gateway.ExpirePages(ctx, notSeenSince, r.committedThrough, r.afterURL, r.isDryRun, r.runID)
		})
		if err != nil {
			return err
		}
		r.scannedCount.Add(int64(step.Scanned))
		r.expiredCount.Add(int64(len(step.Expired)))
		if !connection.isJSON {
			var lines strings.Builder
			for _, url := range step.Expired {
				lines.WriteString(formatRow(url))
			}
			if _, err := io.WriteString(connection.stdout, lines.String()); err != nil {
				return err
			}
		}
		if r.afterURL = step.NextAfter; r.afterURL == "" {
			return nil
		}
	}
}

// isPermanentRefusal reports whether the gateway would reject every attempt of a step with err.
func isPermanentRefusal(err error) bool {
	codes := []string{api.CodeInvalidRequest, api.CodeUnauthorized, api.CodeForbidden, api.CodeStepUnavailable}
	return slices.ContainsFunc(codes, func(code string) bool { return hasErrorCode(err, code) })
}

// formatResumeFlags returns the flags that repeat the current step, whose deletions may be committed.
func (r *expiryRun) formatResumeFlags() string {
	var flags []string
	if r.afterURL != "" {
		flags = append(flags, "--after", quoteShellWord(r.afterURL))
	}
	if r.runID != "" {
		flags = append(flags, "--run-id", r.runID)
	}
	return strings.Join(flags, " ")
}

func (r *expiryRun) formatCounts() string {
	verb := "deleted"
	if r.isDryRun {
		verb = "would delete"
	}
	return fmt.Sprintf("scanned %s and %s %s", formatCount(r.scannedCount.Load(), "page"), verb, formatCount(r.expiredCount.Load(), "page"))
}
