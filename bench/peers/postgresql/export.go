package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/jsonl"
)

// exportViews writes the five export files. The database must have no writer,
// because each file has its own snapshot.
func exportViews(ctx context.Context, databaseURL, outputDirectory string) error {
	var group errgroup.Group
	exportFile := func(name, query string, formatLine pgx.RowToFunc[[]byte]) {
		group.Go(func() error {
			return writeRows(ctx, databaseURL, filepath.Join(outputDirectory, name), query, formatLine)
		})
	}
	exportJSON := func(name, query string) {
		exportFile(name, "SELECT row_to_json(line)::text || E'\\n' FROM ("+query+") AS line", pgx.RowTo[[]byte])
	}
	exportFile("pages.jsonl", selectPages, formatPage)
	exportFile("inlinks.jsonl", `SELECT inlink_counts.name, pages.url, anchor, rel FROM inlinks
		LEFT JOIN inlink_counts ON inlink_counts.id = target_id LEFT JOIN pages ON pages.id = source_id`, formatInlink)
	exportJSON("inlink_counts.jsonl", "SELECT name AS target, count FROM inlink_counts WHERE count <> 0")
	exportJSON("clusters.jsonl", `SELECT name AS content_hash, size, (SELECT url FROM pages WHERE content_hash = name AND content_hash <> ''
		ORDER BY octet_length(url), url LIMIT 1) AS canonical_url FROM cluster_sizes WHERE size <> 0`)
	exportJSON("domains.jsonl", `SELECT name AS domain, pages, outlinks, inlinks, external_inlinks FROM domains
		WHERE (pages, outlinks, inlinks, external_inlinks) <> (0, 0, 0, 0)`)
	return group.Wait()
}

func formatPage(row pgx.CollectableRow) ([]byte, error) {
	page, err := scanPage(row)
	return jsonl.AppendLine(nil, page), err
}

func formatInlink(row pgx.CollectableRow) ([]byte, error) {
	var inlink struct {
		Target string   `json:"target"`
		Source string   `json:"source"`
		Anchor string   `json:"anchor"`
		Rel    []string `json:"rel"`
	}
	var rel int16
	if err := row.Scan(&inlink.Target, &inlink.Source, &inlink.Anchor, &rel); err != nil {
		return nil, err
	}
	inlink.Rel = crawl.Rel(rel).ListNames()
	line, err := json.Marshal(&inlink)
	return append(line, '\n'), err
}

func writeRows(ctx context.Context, databaseURL, outputPath, query string, formatLine pgx.RowToFunc[[]byte]) error {
	connection, err := pgx.Connect(ctx, databaseURL)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	file, err := os.Create(outputPath)
	if err != nil {
		return err
	}
	defer file.Close()
	writer := bufio.NewWriterSize(file, 1<<20)
	rows, _ := connection.Query(ctx, query)
	defer rows.Close()
	for rows.Next() {
		line, err := formatLine(rows)
		if err != nil {
			return err
		}
		if _, err := writer.Write(line); err != nil {
			return err
		}
	}
	return errors.Join(rows.Err(), writer.Flush())
}
