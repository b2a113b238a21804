package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
)

// counterTable describes a table of counters and its delta table.
type counterTable struct {
	name    string
	columns []string
}

// Indexes into counterTables, which is also the lock order.
const (
	clusterTable = iota
	inlinkCountTable
	domainTable
)

var counterTables = [...]counterTable{
	{"cluster_sizes", []string{"size"}},
	{"inlink_counts", []string{"count"}},
	{"domains", []string{"pages", "outlinks", "inlinks", "external_inlinks"}},
}

// formatColumns formats each counter column with its name and the number of its
// statement parameter, and joins the results with commas.
func (t counterTable) formatColumns(format string) string {
	var parts []string
	for index, column := range t.columns {
		parts = append(parts, strings.NewReplacer("NAME", column, "NUMBER", fmt.Sprint(index+3)).Replace(format))
	}
	return strings.Join(parts, ", ")
}

func (t counterTable) formatUpsert() string {
	return fmt.Sprintf(`INSERT INTO %s AS stored (id, name, %s) SELECT * FROM unnest($1::uuid[], $2::text[], %s)
		ON CONFLICT (id) DO UPDATE SET %s`,
		t.name, t.formatColumns("NAME"), t.formatColumns("$NUMBER::int[]"), t.formatColumns("NAME = stored.NAME + excluded.NAME"))
}

func (t counterTable) formatDeltaInsert(partition int) string {
	return fmt.Sprintf("INSERT INTO %s_deltas VALUES (%d, $1, $2, %s)", t.name, partition, t.formatColumns("$NUMBER"))
}

// formatRollup moves the deltas of partition $1 into the counters. MERGE is safe
// because a partition has one writer.
func (t counterTable) formatRollup() string {
	return fmt.Sprintf(`WITH moved AS (DELETE FROM %[1]s_deltas WHERE partition = $1 RETURNING *)
		MERGE INTO %[1]s AS stored USING (
			SELECT id, max(name) AS name, %[2]s FROM (SELECT unnest(id) AS id, unnest(name) AS name, %[3]s FROM moved) GROUP BY id ORDER BY id
		) AS delta ON stored.id = delta.id
		WHEN MATCHED THEN UPDATE SET %[4]s
		WHEN NOT MATCHED THEN INSERT (id, name, %[5]s) VALUES (delta.id, delta.name, %[6]s)`,
		t.name, t.formatColumns("sum(NAME) AS NAME"), t.formatColumns("unnest(NAME) AS NAME"),
		t.formatColumns("NAME = stored.NAME + delta.NAME"), t.formatColumns("NAME"), t.formatColumns("delta.NAME"))
}

type counterValues = [4]int32

// counterDeltas sums the deltas of one transaction for one table.
type counterDeltas map[rowID]*counterDelta

type counterDelta struct {
	// name is empty after a decrement, which proves that the row already has it.
	name   string
	values counterValues
}

func (d counterDeltas) addValues(id rowID, name string, sign int32, values counterValues) {
	delta := d[id]
	if delta == nil {
		delta = &counterDelta{name: name}
		d[id] = delta
	}
	if sign < 0 {
		delta.name = ""
	}
	for index, value := range values {
		delta.values[index] += sign * value
	}
}

// queueStatements adds the statements that apply d to batch. Rows are in id order,
// so concurrent upserts cannot deadlock. partitionCount 0 selects in-place updates.
func (d counterDeltas) queueStatements(batch *pgx.Batch, table counterTable, partitionCount int) {
	type columnArrays struct {
		ids    []pgtype.UUID
		names  []string
		values [4][]int32
	}
	partitions := make([]columnArrays, max(partitionCount, 1))
	for _, id := range slices.SortedFunc(maps.Keys(d), func(a, b rowID) int { return bytes.Compare(a[:], b[:]) }) {
		if delta := d[id]; delta.values != (counterValues{}) {
			arrays := &partitions[int(binary.BigEndian.Uint16(id[:]))*len(partitions)>>16]
			arrays.ids, arrays.names = append(arrays.ids, toUUID(id)), append(arrays.names, delta.name)
			for index := range table.columns {
				arrays.values[index] = append(arrays.values[index], delta.values[index])
			}
		}
	}
	for partition, arrays := range partitions {
		arguments := []any{pgtype.FlatArray[pgtype.UUID](arrays.ids), arrays.names}
		for index := range table.columns {
			arguments = append(arguments, arrays.values[index])
		}
		if partitionCount == 0 {
			batch.Queue(table.formatUpsert(), arguments...)
		} else if len(arrays.ids) > 0 {
			batch.Queue(table.formatDeltaInsert(partition), arguments...)
		}
	}
}

func toUUID(id rowID) pgtype.UUID { return pgtype.UUID{Bytes: id, Valid: true} }
