// Package scheduler runs work on whole tables as many small tasks. A job uses the parts that it needs:
//
//   - Run executes tasks in one process, and repeats those that stall.
//   - A Job keeps its phases and tasks in the cluster, so that any process can resume it.
//   - Scheduler.ClaimTask divides tasks between partitions whose results stay on their own machines.
//   - A Meter estimates the rate and the remaining time, which Scheduler.ListProgress returns for all jobs.
//
// The decisions are in the package policy, which has no I/O or clock.
package scheduler

import "github.com/cutwater/cutwater/client"

// Scheduler keeps the state of jobs in one table of a cluster. It is safe for concurrent use.
type Scheduler struct {
	cluster *client.Client
	table   string
}

// New returns a scheduler that uses the rows of table that start with "job". It sends no request.
func New(cluster *client.Client, table string) *Scheduler {
	return &Scheduler{cluster, table}
}

// stateWriteOptions let a job that frees space proceed on full disks.
var stateWriteOptions = client.WriteOptions{UsesDiskReserve: true}

func (s *Scheduler) buildKey(row string) client.Key {
	return client.Key{Table: s.table, Row: row, Column: "v"}
}
