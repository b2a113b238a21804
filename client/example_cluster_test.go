package client_test

import (
	"context"
	"io"
	"log"
	"os"
	"testing"

	"github.com/cutwater/cutwater/clustertest"
)

// exampleT stands in for the testing.TB that an example lacks.
type exampleT struct{ testing.TB }

func (exampleT) Helper()                                {}
func (exampleT) Cleanup(func())                         {}
func (exampleT) Context() context.Context               { return context.Background() }
func (exampleT) Output() io.Writer                      { return os.Stderr }
func (exampleT) Fatal(arguments ...any)                 { log.Fatal(arguments...) }
func (exampleT) Fatalf(format string, arguments ...any) { log.Fatalf(format, arguments...) }

// startExampleCluster returns the coordinators of a cluster that runs until the
// process exits.
func startExampleCluster() []string {
	return clustertest.Start(exampleT{}, clustertest.Options{}).Coordinators()
}
