// Package simulation runs a whole cluster under load and seeded faults, in one process and
// in virtual time, and checks its history and its progress. Most seeds replay exactly.
// docs/internals/simulation.md is the manual.
package simulation
