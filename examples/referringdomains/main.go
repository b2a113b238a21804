// Referringdomains adds a view to a running link index: for each domain, the other
// domains that link to it. docs/guides/adding-a-view.md explains it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
)

const usage = `Usage: referringdomains -coordinators ADDRESSES COMMAND

  register      add the view, and start its backfill
  work          keep it current
  wait          return once the view reflects every page ingested so far
  count DOMAIN  print the number of domains that link to DOMAIN
  list DOMAIN   print those domains, each with its number of linking pages
  verify        wait, and compare all counts with a recomputation
  remove        unregister the view, after its workers have stopped

`

func main() {
	config, arguments := parseCommandLine(os.Args[1:])
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := runCommand(ctx, config, arguments, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "referringdomains:", err)
		os.Exit(1)
	}
}

// parseCommandLine accepts flags before and after the arguments. It exits on a usage error.
func parseCommandLine(words []string) (config client.Config, arguments []string) {
	flags := flag.NewFlagSet("referringdomains", flag.ExitOnError)
	coordinators := flags.String("coordinators", os.Getenv("CUTWATER_COORDINATORS"), "comma-separated addresses of all coordinators (default $CUTWATER_COORDINATORS)")
	flags.StringVar(&config.TLSDirectory, "tls-dir", "", "the directory of the nodes' certificates, if they use TLS")
	flags.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flags.PrintDefaults()
	}
	for flags.Parse(words) == nil && flags.NArg() > 0 {
		arguments, words = append(arguments, flags.Arg(0)), flags.Args()[1:]
	}
	if *coordinators == "" || len(arguments) == 0 {
		flags.Usage()
		os.Exit(2)
	}
	config.Coordinators = strings.Split(*coordinators, ",")
	return config, arguments
}

func runCommand(ctx context.Context, config client.Config, arguments []string, output io.Writer) error {
	cluster, err := client.Open(config)
	if err != nil {
		return err
	}
	defer cluster.Close()
	index, err := linkindex.Open(ctx, cluster)
	if err != nil {
		return err
	}
	v := newView(index)
	switch command, argumentCount := arguments[0], len(arguments)-1; {
	case command == "register" && argumentCount == 0:
		return observer.Register(ctx, cluster, v.pageObserver, v.pairObserver)
	case command == "work" && argumentCount == 0:
		return observer.Run(ctx, cluster, observer.Options{}, v.pageObserver, v.pairObserver)
	case command == "wait" && argumentCount == 0:
		_, err := v.waitForPages(ctx, cluster)
		return err
	case command == "count" && argumentCount == 1:
		return v.queryDomain(ctx, cluster, arguments[1], output, printCount)
	case command == "list" && argumentCount == 1:
		return v.queryDomain(ctx, cluster, arguments[1], output, v.printReferrers)
	case command == "verify" && argumentCount == 0:
		return v.printVerification(ctx, cluster, output)
	case command == "remove" && argumentCount == 0:
		return observer.Unregister(ctx, cluster, v.pageObserver, v.pairObserver)
	default:
		return fmt.Errorf("%q is not a command; -help lists them", strings.Join(arguments, " "))
	}
}

// waitForPages follows every page committed so far through the link index and both stages.
func (v *view) waitForPages(ctx context.Context, cluster *client.Client) (*client.Snapshot, error) {
	now, err := cluster.AllocateTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	watermark, err := observer.Wait(ctx, cluster, v.pairObserver, now)
	if err != nil {
		return nil, err
	}
	return cluster.NewSnapshotAt(ctx, watermark.Visible)
}

func (v *view) queryDomain(ctx context.Context, cluster *client.Client, name string, output io.Writer, query func(context.Context, client.Reader, string, io.Writer) error) error {
	host, err := domain.NormalizeName(name)
	if err != nil {
		return err
	}
	if progress, err := observer.GetProgress(ctx, cluster, v.pageObserver); err != nil {
		return err
	} else if progress.IsBackfilling {
		return errors.New(`the backfill is incomplete; the command "wait" returns once it is complete`)
	}
	snapshot, err := cluster.NewSnapshot(ctx)
	if err != nil {
		return err
	}
	return query(ctx, snapshot, v.index.GetDomain(host), output)
}

func printCount(ctx context.Context, reader client.Reader, domain string, output io.Writer) error {
	counter, err := reader.Sum(ctx, getCountKey(domain))
	if err == nil {
		_, err = fmt.Fprintln(output, counter.GetValue(0))
	}
	return err
}

func (v *view) printReferrers(ctx context.Context, reader client.Reader, domain string, output io.Writer) error {
	for pair, err := range v.pairs.Scan(ctx, reader, domain+" ") {
		if err == nil && pair.Value > 0 {
			_, err = fmt.Fprintf(output, "%s\t%d\n", strings.TrimPrefix(pair.Key, domain+" "), pair.Value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (v *view) printVerification(ctx context.Context, cluster *client.Client, output io.Writer) error {
	snapshot, err := v.waitForPages(ctx, cluster)
	if err != nil {
		return err
	}
	release, err := snapshot.Pin(ctx)
	if err != nil {
		return err
	}
	defer release()
	domainCount, err := v.verifyCounts(ctx, snapshot)
	if err == nil {
		_, err = fmt.Fprintf(output, "the counts of %d domains are exact\n", domainCount)
	}
	return err
}
