package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/backup"
	"github.com/cutwater/cutwater/linkindex"
)

// revertRequestBytes bounds the pages of a backup that one request has, apart from its last.
const revertRequestBytes = 8 << 20

// revertRun is one run of the revert command.
type revertRun struct {
	connection        *connection
	options           api.RevertOptions
	source            backupSource
	partition         client.Partition
	acceptsOtherIndex bool
	acceptsUnverified bool
	// backupTimestamp is that of api.RevertPagesRequest.
	backupTimestamp client.Timestamp
	// state is the last response.
	state                       atomic.Pointer[api.RevertResponse]
	checkedBytes, comparedCount atomic.Int64
}

type revertResult struct {
	api.RevertSummary
	IsDryRun    bool `json:"dry_run"`
	WasComplete bool `json:"already_complete"`
}

func newRevertCommand() *cobra.Command {
	var run revertRun
	var restarts bool
	command, _ := newClientCommand(&cobra.Command{
		Use:   "revert --to SNAPSHOT | --from-backup D",
		Short: "Undo a bad crawl: make the pages' earlier versions win again",
		Long: `Give each page the version that it had at a snapshot or in a backup, and remove the
pages that did not exist then. The replaced versions are revoked: ingesting them again
has no effect. A page that is crawled after the revert began keeps that version.

The command works under load. Run again with the same flags, except --restart, it
continues where it stopped, and does nothing once it is complete. The named feed
cutwater-revert.* retains the snapshots of an unfinished run for a day; delete that feed
to abandon the run.

One command handles one shard at a time. On a large index, run up to 32 with
--partition. With a partitioned backup, run one for each of its directories.`,
		Example: "  cutwater revert --from-backup backups/monday --domain example.com --dry-run",
		Args: func(command *cobra.Command, arguments []string) error {
			if run.options.To.IsZero() == (run.source.location == "") {
				return errors.New("expected exactly one of --to SNAPSHOT and --from-backup D")
			}
			return requireNoArguments(command, arguments)
		},
		ValidArgsFunction: cobra.NoFileCompletions,
	}, func(ctx context.Context, connection *connection, _ []string) error {
		if run.connection = connection; restarts {
			run.options.RestartID = rand.Text()
		}
		return run.revertPages(ctx)
	})
	addTokenFlag(command, &run.options.To, "to", "snapshot to return to, which the cluster must still retain")
	addNonEmptyFlag(command, &run.source.location, "from-backup", locationValueName, "backup to return to: a directory or s3://BUCKET/PREFIX")
	run.source.addBaseFlag(command)
	addNonEmptyFlag(command, &run.options.Domain, "domain", "name", "revert only the pages of this registrable domain")
	addNonEmptyFlag(command, &run.options.URLPrefix, "url-prefix", "prefix", "revert only the pages whose URL starts with this")
	command.MarkFlagsMutuallyExclusive("domain", "url-prefix")
	command.MarkFlagsMutuallyExclusive("to", "base")
	command.Flags().BoolVar(&run.options.IsDryRun, "dry-run", false, "print the pages and change nothing")
	command.Flags().BoolVar(&restarts, "restart", false, "begin again, and so also revoke what was crawled since this revert first began")
	addCommitLimitFlag(command, &run.options.CommittedThrough)
	command.Flags().BoolVar(&run.acceptsOtherIndex, "accept-other-index", false, "use a backup from which this index does not descend")
	command.Flags().BoolVar(&run.acceptsUnverified, "accept-unverified", false, "use a backup of an earlier release that may lack pages, and remove those")
	addPartitionFlag(command, &run.partition, maxPinnedPartitionCount, "revert only share I, from 1, of N of the pages")
	return command
}

func (r *revertRun) revertPages(ctx context.Context) error {
	var reader *backup.Reader
	if r.source.location == "" {
		r.options.Partition = r.partition
	} else {
		var err error
		if reader, err = r.openBackup(ctx); err != nil {
			return fmt.Errorf("--from-backup %s: %w", r.source.location, err)
		}
	}
	continuation := "run the same command"
	if r.options.RestartID != "" {
		continuation += " without --restart"
	}
	r.state.Store(&api.RevertResponse{})
	stopProgress := r.connection.stderr.showProgress(r.formatProgress)
	err := convertInvalidRequest(r.runStep(ctx, nil))
	first := r.state.Load()
	if err == nil && reader != nil && !first.IsComplete {
		err = r.sendBackup(ctx, reader.SelectPages(string(first.StartRow), string(first.EndRow)).SelectPartition(r.partition).SkipTo(string(first.NextRow)))
	}
	for err == nil && reader == nil && !r.state.Load().IsComplete {
		err = r.runStep(ctx, nil)
	}
	stopProgress()
	if err != nil {
		switch {
		case first.Snapshot.IsZero() || r.options.IsDryRun:
		case hasErrorCode(err, api.CodeInvalidRequest) || errors.Is(err, backup.ErrInconsistent):
			r.connection.stderr.printLine("the revert is incomplete (%s), and is refused with these flags; "+
				"to abandon it, delete its feed cutwater-revert.*, which retains its snapshots for a day", r.formatProgress())
		default:
			r.connection.stderr.printLine("the revert is incomplete (%s); %s to continue it", r.formatProgress(), continuation)
			if reader != nil {
				r.connection.stderr.printLine("if shards have lost commits since it began, add --restart --committed-through %s instead, which keeps the later crawls",
					cmp.Or(r.options.CommittedThrough, first.Snapshot.Timestamp()))
			}
		}
		return err
	}
	return r.printResult(revertResult{r.state.Load().RevertSummary, r.options.IsDryRun, first.WasComplete})
}

func (r *revertRun) openBackup(ctx context.Context) (*backup.Reader, error) {
	reader, err := r.source.openBackup(ctx)
	if err == nil {
		err = api.CheckBackupSchemaVersion(reader.SchemaVersion)
	}
	switch {
	case err != nil:
		return nil, err
	case !reader.Partition.IsWhole() && reader.Range == "":
		return nil, errors.New("a partition from an earlier release does not say which pages it covers; restore the backup into a new cluster, and back that up")
	case !reader.Partition.IsWhole() && !reader.HasVerifiedChunks && !r.acceptsUnverified:
		return nil, errors.New("a partition of a chain from before cluster version 8 may lack pages, which the revert would remove; " +
			"restore all partitions into an empty cluster to check them, and then pass --accept-unverified")
	case reader.IndexID == 0 && !r.acceptsOtherIndex:
		return nil, errors.New("a backup from a release before v0.4.0 does not say which index it is of; " +
			"if it is of this one, pass --accept-other-index, which removes all selected pages that the backup lacks")
	}
	if !r.partition.IsWhole() {
		r.options.Division = fmt.Sprintf("%s %s %d:%s", reader.ID, reader.Partition, r.partition.Count, reader.HashPageFileBoundaries())
	}
	if r.options.BackupID = fmt.Sprintf("%s %s %s", reader.ID, reader.Partition, r.partition); !r.acceptsOtherIndex {
		r.options.BackupIndexID = reader.IndexID
	}
	if reader.HasVerifiedChunks || r.acceptsUnverified {
		return reader, nil
	}
	// The totals count neither tombstones nor unindexed pages. The timestamps of an ancestor prove nothing in this index.
	indexID, err := callGateway(ctx, r.connection, r.connection.gateway.GetIndexID)
	if indexID == reader.IndexID {
		r.backupTimestamp = reader.Snapshot.Timestamp()
	}
	return reader, err
}

func (r *revertRun) sendBackup(ctx context.Context, pages backup.PageReader) error {
	if err := pages.CheckFiles(ctx, defaultBackupParallelism, r.acceptsUnverified, &r.checkedBytes); errors.Is(err, backup.ErrInconsistent) {
		return fmt.Errorf("%w; use another backup, or pass --accept-unverified, which removes all selected pages that this one lacks", err)
	} else if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The next pages are read while the gateway compares the last.
	requests := make(chan *api.RevertPagesRequest)
	var readErr error
	go func() {
		defer close(requests)
		readErr = readRevertRequests(ctx, pages, requests)
	}()
	for request := range requests {
		if err := r.sendPages(ctx, request); err != nil || r.state.Load().IsComplete {
			return err
		}
	}
	return readErr
}

func readRevertRequests(ctx context.Context, pages backup.PageReader, requests chan<- *api.RevertPagesRequest) error {
	startRow, endRow := pages.GetRows()
	batch, records, byteCount := []linkindex.StoredPage{}, []linkindex.StoredNotModifiedRecord{}, 0
	sendBatch := func(endRow string, isLast bool) error {
		select {
		case requests <- &api.RevertPagesRequest{StartRow: []byte(startRow), EndRow: []byte(endRow), Pages: batch, NotModifiedRecords: records, IsLast: isLast}:
			startRow, batch, records, byteCount = endRow, []linkindex.StoredPage{}, []linkindex.StoredNotModifiedRecord{}, 0
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	for page, err := range pages.ReadPages(ctx) {
		if err == nil && byteCount >= revertRequestBytes {
			err = sendBatch(string(page.Row), false)
		}
		if err != nil {
			return err
		}
		if page.SourceVersion != nil {
			digest := sha256.Sum256(page.SourceVersion)
			batch = append(batch, linkindex.StoredPage{Row: page.Row, Value: page.SourceVersion, SHA256: digest[:]})
			byteCount += len(page.Row) + len(page.SourceVersion) + len(digest)
		}
		if page.NotModifiedRecord != nil {
			records = append(records, linkindex.StoredNotModifiedRecord{Row: page.Row, Value: page.NotModifiedRecord})
			byteCount += len(page.Row) + len(page.NotModifiedRecord)
		}
	}
	return sendBatch(endRow, true)
}

// sendPages runs steps until they have covered request.
func (r *revertRun) sendPages(ctx context.Context, request *api.RevertPagesRequest) error {
	defer r.comparedCount.Add(int64(len(request.Pages)))
	for {
		sent := *request
		sent.Pages, sent.BackupTimestamp = selectValues(request.Pages, r.state.Load().MissingRows), r.backupTimestamp
		if err := r.runStep(ctx, &sent); err != nil {
			return err
		}
		state := r.state.Load()
		request.Pages = slices.DeleteFunc(request.Pages, func(page linkindex.StoredPage) bool { return string(page.Row) < string(state.NextRow) })
		request.NotModifiedRecords = slices.DeleteFunc(request.NotModifiedRecords, func(record linkindex.StoredNotModifiedRecord) bool { return string(record.Row) < string(state.NextRow) })
		// Another run of the command may be ahead of this one.
		request.StartRow = []byte(max(string(request.StartRow), min(string(state.NextRow), string(request.EndRow))))
		if state.IsComplete || (string(state.NextRow) >= string(request.EndRow) && !request.IsLast) {
			return nil
		}
	}
}

// selectValues returns a copy of pages in which only rows, which are in order, have a value.
func selectValues(pages []linkindex.StoredPage, rows [][]byte) []linkindex.StoredPage {
	pages = slices.Clone(pages)
	for index, page := range pages {
		if _, isSelected := slices.BinarySearchFunc(rows, page.Row, bytes.Compare); !isSelected {
			pages[index].Value = nil
		}
	}
	return pages
}

// runStep sends request, unless it is nil.
func (r *revertRun) runStep(ctx context.Context, request *api.RevertPagesRequest) error {
	previous := r.state.Load()
	state, err := callGateway(ctx, r.connection, func(ctx context.Context) (*api.RevertResponse, error) {
		if request == nil {
			return r.connection.gateway.RevertPages(ctx, r.options, previous.Cursor)
		}
		return r.connection.gateway.RevertToPages(ctx, r.options, previous.Cursor, request)
	})
	if err != nil && strings.Contains(err.Error(), `unknown parameter "division"`) {
		return fmt.Errorf("upgrade the gateway, which cannot check that all partitions divide the backup alike, or omit --partition: %w", err)
	} else if err != nil {
		return err
	}
	if !r.options.Start.IsZero() && state.Snapshot != r.options.Start {
		// A gateway of an earlier release answers with the progress of the new attempt.
		return errors.New("another command has restarted this revert")
	}
	// Only the first request may begin the revert.
	r.options.RestartID, r.options.BackupIndexID, r.options.Division, r.options.Start = "", 0, "", state.Snapshot
	if r.state.Store(state); r.connection.isJSON {
		return nil
	}
	var lines strings.Builder
	for _, page := range state.Pages {
		lines.WriteString(formatRow(string(page.Action), page.URL))
	}
	_, err = io.WriteString(r.connection.stdout, lines.String())
	return err
}

func (r *revertRun) formatProgress() string {
	state := r.state.Load()
	counts := fmt.Sprintf("%s restored, %s removed", formatCount(state.Restored, "page"), humanize.Comma(state.Removed))
	switch {
	case r.source.location == "":
		return counts
	case r.comparedCount.Load() == 0:
		return fmt.Sprintf("%s; checked %s of the backup", counts, humanize.IBytes(uint64(r.checkedBytes.Load())))
	default:
		return fmt.Sprintf("%s; compared %s of the backup", counts, formatCount(r.comparedCount.Load(), "page"))
	}
}

func (r *revertRun) printResult(result revertResult) error {
	if result.WasComplete {
		r.connection.stderr.printLine("this revert is already complete, and these are its totals; --restart also revokes what was crawled since it began")
	} else if result.IsDryRun {
		r.connection.stderr.printLine("this is a dry run, which has changed nothing")
	}
	return r.connection.printResult(result, func(rows table) {
		rows.addRow("restored", result.Restored, "pages have their earlier version")
		rows.addRow("removed", result.Removed, "did not exist then")
		rows.addRow("kept", result.Kept, "were crawled again after the revert began")
		if result.Blocked > 0 {
			rows.addRow("blocked", result.Blocked, "stay deleted by a block")
		}
		rows.addRow("began at", formatWithTime(result.Snapshot, result.Snapshot.Timestamp()))
		if limit := r.options.CommittedThrough; limit != 0 {
			rows.addRow("first run", limit, "is the --committed-through of any further repetition")
		}
	})
}
