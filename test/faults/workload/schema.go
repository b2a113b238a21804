// Package workload generates the load of a fault run and records it as a history:
// transactions and observers through package client, and pages through the gateway.
package workload

import (
	"fmt"
	"math/rand/v2"

	"github.com/cutwater/cutwater/test/faults/history"
)

type table struct {
	name     string
	rowCount int
}

// The receipt tables sort before and after the others, so that either a receipt
// or a contended cell can be the first row of a transaction.
var (
	firstReceiptTable = table{"a_receipt", 1000}
	bankTable         = table{"f_bank", 24}
	counterTable      = table{"f_counter", 16}
	registerTable     = table{"f_register", 200}
	sourceTable       = table{"f_source", 60}
	lastReceiptTable  = table{"z_receipt", 1000}

	tables = []table{firstReceiptTable, bankTable, counterTable, registerTable, sourceTable, lastReceiptTable}
)

const (
	valueColumn = "value"
	// weakColumn is only notified, never written.
	weakColumn = "weak"
	// guardColumn is written and read-locked.
	guardColumn = "guard"
)

// GetSchema describes the tables and observers of Storage to history.Check.
func GetSchema() history.Schema {
	return history.Schema{BankTable: bankTable.name, Observers: []history.Observer{
		{Name: "strong", Table: sourceTable.name, Column: valueColumn},
		{Name: "weak", Table: sourceTable.name, Column: weakColumn, IsWeak: true},
	}}
}

// ChooseRow returns a random row of a random table of Storage.
func ChooseRow(random *rand.Rand) (tableName, row string) {
	chosen := tables[random.IntN(len(tables))]
	return chosen.name, formatRow(random.IntN(chosen.rowCount))
}

func formatRow(index int) string { return fmt.Sprintf("%04d", index) }

// chooseKey returns a column of a uniformly random row.
func chooseKey(t table, column string) history.Key {
	return history.Key{Table: t.name, Row: formatRow(rand.IntN(t.rowCount)), Column: column}
}

// chooseKeys returns the value cells of up to count distinct rows. The first rows
// of the table are the hottest.
func chooseKeys(random *rand.Rand, t table, count int) []history.Key {
	var keys []history.Key
	isChosen := map[int]bool{}
	for range count {
		if index := random.IntN(1 + random.IntN(t.rowCount)); !isChosen[index] {
			isChosen[index] = true
			keys = append(keys, history.Key{Table: t.name, Row: formatRow(index), Column: valueColumn})
		}
	}
	return keys
}
