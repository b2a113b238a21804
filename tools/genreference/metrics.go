package main

import (
	"context"
	_ "embed"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cutwater/cutwater/internal/process/monitor"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/proto/pb"
)

//go:embed metrics_introduction.txt
var metricsIntroduction string

type metric struct {
	name, help string
	labels     []string
}

// metricSections divides the metrics by name. A metric is in the last section that has a prefix of it.
var metricSections = []struct {
	heading  string
	prefixes []string
}{
	{"## Nodes\n\nOnly stores and coordinators have those of the disk, the Raft log and recovery.", []string{""}},
	{"## Observers\n\nEach has the label `observer`; the link index has `links` and `ranking`. Workers report their transactions, whose `outcome` is `success`, `conflict`, `unavailable`, or `failure` of the observer. Stores report the rest.", []string{"observer_"}},
	{"## Gateways", []string{"gateway_"}},
	{"## Coordinators\n\nOnly the leader reports `cluster_` and `feed_` metrics.", []string{"coordinator_", "cluster_", "feed_"}},
	{"## Stores", []string{"store_"}},
}

func formatMetricPage(metrics []metric) string {
	sections := make([]string, len(metricSections))
	for _, m := range metrics {
		name := m.name
		labels := slices.DeleteFunc(slices.Clone(m.labels), func(label string) bool { return label == "observer" && strings.HasPrefix(name, "observer_") })
		if len(labels) > 0 {
			name += "{" + strings.Join(labels, ",") + "}"
		}
		sections[findSection(m.name)] += fmt.Sprintf("- `%s`: %s\n", name, escapeMarkdown(m.help))
	}
	page := metricsIntroduction
	for index, section := range metricSections {
		page += "\n" + section.heading + "\n\n" + sections[index]
	}
	return page
}

func findSection(metricName string) (sectionIndex int) {
	for index, section := range metricSections {
		if slices.ContainsFunc(section.prefixes, func(prefix string) bool { return strings.HasPrefix(metricName, prefix) }) {
			sectionIndex = index
		}
	}
	return sectionIndex
}

// listMetrics returns the metrics of the module in root, by name. It reads the source, since
// a running cluster has some metrics only during a fault. The end-to-end tests check that
// the page has every metric that nodes serve.
func listMetrics(root fs.FS) ([]metric, error) {
	metrics, err := gatherEventMetrics()
	if err != nil {
		return nil, err
	}
	for _, directory := range []string{"internal", "observer"} {
		err := fs.WalkDir(root, directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(root, path)
			if err != nil {
				return err
			}
			fileMetrics, err := parseMetrics(path, source)
			metrics = append(metrics, fileMetrics...)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(metrics, func(a, b metric) int { return strings.Compare(a.name, b.name) })
	return slices.CompactFunc(metrics, func(a, b metric) bool { return a.name == b.name }), nil
}

// gatherEventMetrics returns the stores' event counters, whose names are computed.
func gatherEventMetrics() (metrics []metric, err error) {
	var counters events.Counters
	counters.RecordForObserver(pb.EventNotifiedChanges, "links", 1)
	counters.RecordForObserver(pb.EventProcessedChanges, "links", 1)
	nodeMonitor := monitor.New(context.Background())
	nodeMonitor.AddSource(counters.ReadMetrics)
	families, err := nodeMonitor.Registry.Gather()
	for _, family := range families {
		if name, hasPrefix := strings.CutPrefix(family.GetName(), "cutwater_"); hasPrefix {
			metrics = append(metrics, metric{name: name, help: family.GetHelp()})
		}
	}
	return metrics, err
}

// parseMetrics finds the calls into package monitor that have a literal name and help text.
func parseMetrics(path string, source []byte) (metrics []metric, err error) {
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	ast.Inspect(file, func(node ast.Node) bool {
		m, isMetric := parseMetricCall(node)
		if isMetric {
			metrics = append(metrics, m)
		}
		return !isMetric
	})
	return metrics, nil
}

func parseMetricCall(node ast.Node) (m metric, isMetric bool) {
	call, isCall := node.(*ast.CallExpr)
	if !isCall || len(call.Args) < 2 {
		return metric{}, false
	}
	selector, isSelector := call.Fun.(*ast.SelectorExpr)
	if !isSelector {
		return metric{}, false
	}
	switch selector.Sel.Name {
	case "NewCounterVec", "NewHistogramVec":
		m, isMetric = parseMetricCall(call.Args[0])
		if labelList, isLiteral := call.Args[1].(*ast.CompositeLit); isLiteral {
			for _, label := range labelList.Elts {
				m.labels = append(m.labels, parseStringLiteral(label))
			}
		}
		return m, isMetric
	case "AddGauge", "AddFlag", "AddCounter", "NewLatencyOptions", "NewCounterOptions":
		m = metric{name: parseStringLiteral(call.Args[0]), help: parseStringLiteral(call.Args[1])}
		// The value is followed by alternating label names and values.
		for index := 3; index < len(call.Args); index += 2 {
			m.labels = append(m.labels, parseStringLiteral(call.Args[index]))
		}
	}
	return m, m.name != "" && m.help != ""
}

// parseStringLiteral returns "" for any other expression.
func parseStringLiteral(expression ast.Expr) (text string) {
	if literal, isLiteral := expression.(*ast.BasicLit); isLiteral {
		text, _ = strconv.Unquote(literal.Value)
	}
	return text
}
