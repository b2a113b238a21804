package monitor

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
)

const namePrefix = "cutwater_"

// latencyBuckets holds the bounds of every histogram of durations, in seconds.
var latencyBuckets = []float64{0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30}

// NewLatencyOptions describes a histogram of durations, in seconds.
func NewLatencyOptions(name, help string) prometheus.HistogramOpts {
	return prometheus.HistogramOpts{Name: namePrefix + name, Help: help, Buckets: latencyBuckets}
}

// NewCounterOptions describes a counter that is updated as events occur.
func NewCounterOptions(name, help string) prometheus.CounterOpts {
	return prometheus.CounterOpts{Name: namePrefix + name, Help: help}
}

// FormatLabelValue makes any string a valid value of a label.
func FormatLabelValue(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }

// Scrape receives the values that a source reads from the state that its node keeps
// anyway. Its methods prefix name with "cutwater_", and take labels as alternating
// names and values. tools/genreference needs literals for the name, the help and the label names.
type Scrape struct{ metrics chan<- prometheus.Metric }

// AddGauge reports a current value.
func (s Scrape) AddGauge(name, help string, value float64, labels ...string) {
	s.addMetric(prometheus.GaugeValue, name, help, value, labels)
}

// AddFlag reports a gauge that is 1 if isSet, and otherwise 0.
func (s Scrape) AddFlag(name, help string, isSet bool, labels ...string) {
	value := 0.0
	if isSet {
		value = 1
	}
	s.AddGauge(name, help, value, labels...)
}

// AddCounter reports a total since the node started.
func (s Scrape) AddCounter(name, help string, value float64, labels ...string) {
	s.addMetric(prometheus.CounterValue, name, help, value, labels)
}

func (s Scrape) addMetric(valueType prometheus.ValueType, name, help string, value float64, labels []string) {
	labelValues := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		labelValues[labels[index]] = FormatLabelValue(labels[index+1])
	}
	s.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(namePrefix+name, help, nil, labelValues), valueType, value)
}

// source is an unchecked prometheus.Collector: its metrics may differ between scrapes.
type source func(Scrape)

func (source) Describe(chan<- *prometheus.Desc) {}

func (read source) Collect(metrics chan<- prometheus.Metric) { read(Scrape{metrics}) }
