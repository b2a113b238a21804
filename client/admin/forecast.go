package admin

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// maxForecastBytes bounds each list of rows of a forecast.
	maxForecastBytes = 4 << 20
	// rowLoadBytes is how many written bytes load a store as much as one row.
	rowLoadBytes = 128
	// A get loads a store as much as getLoad written rows. A sum searches every run, like getsPerSum gets.
	getLoad, getsPerSum = 5, 5
)

// Forecast collects a sample of the writes and reads that an empty cluster is about to get.
type Forecast struct {
	client             *Client
	loadRows, byteRows rowSampler
}

// ForecastStatus tells a loader what to do before its first write.
type ForecastStatus struct {
	// StoreCount is zero unless the cluster would use a Forecast.
	StoreCount int
	// IsInProgress is set while shards are being split and moved for one.
	IsInProgress bool
}

// NewForecast returns an empty forecast.
func (c *Client) NewForecast() *Forecast { return &Forecast{client: c} }

// AddWrites samples the rows of write, which must not read. Nothing is written.
func (f *Forecast) AddWrites(write func(client.ReadWriter) error) error {
	return f.client.internals.EncodeWrites(write, func(rows rowcodec.Batch) {
		// A key costs what it does not share with the previous one, in a batch and on disk. The batch is valid.
		_, _ = rows.ValidateAndVisit(nil, rowcodec.MaxRow, func(row []byte, _ rowcodec.Mutations, encodedBytes int) {
			f.loadRows.addRow(row, rowLoadBytes+encodedBytes)
			f.byteRows.addRow(row, encodedBytes)
		})
	})
}

// AddReads samples readCount gets of key.
func (f *Forecast) AddReads(key client.Key, readCount int) {
	f.loadRows.addRow(rowcodec.EncodeRowKey(key.Table, key.Row), readCount*getLoad*rowLoadBytes)
}

// NewReader returns a reader that samples the keys of BatchGet and BatchSum, and answers as an empty
// cluster would. Its other methods are those of fallback. It must not be used concurrently with f.
func (f *Forecast) NewReader(fallback client.Reader) client.Reader {
	return &forecastReader{Reader: fallback, forecast: f}
}

// forecastReader samples the keys of a batch instead of sending it.
type forecastReader struct {
	client.Reader
	mutex    sync.Mutex
	forecast *Forecast
}

func (r *forecastReader) addKey(key client.Key, readCount int) client.Key {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.forecast.AddReads(key, readCount)
	return key
}

func (r *forecastReader) BatchGet(_ context.Context, keys []client.Key) (cells []client.Cell, _ error) {
	for _, key := range keys {
		cells = append(cells, client.Cell{Key: r.addKey(key, 1)})
	}
	return cells, nil
}

func (r *forecastReader) BatchSum(_ context.Context, keys []client.Key) (counters []client.Counter, _ error) {
	for _, key := range keys {
		counters = append(counters, client.Counter{Key: r.addKey(key, getsPerSum)})
	}
	return counters, nil
}

// Send has the coordinators split and place the shards for the sampled rows, unless the cluster has
// data. It does not wait for that. An empty forecast only reads the status.
func (f *Forecast) Send(ctx context.Context) (ForecastStatus, error) {
	status, err := routing.CallCoordinator(ctx, f.client.router, pb.CoordinatorClient.ForecastRows, &pb.RowForecast{LoadRows: f.loadRows.rows, ByteRows: f.byteRows.rows})
	return ForecastStatus{int(status.GetStoreCount()), status.GetIsInProgress()}, f.client.internals.ConvertError(err)
}

// rowSampler selects rows in proportion to their weights. It halves its rate whenever it has maxForecastBytes.
type rowSampler struct {
	rows                                       [][]byte
	byteCount, halvingCount, weightUntilSample int
}

func (s *rowSampler) addRow(row []byte, weight int) {
	for s.weightUntilSample -= weight; s.weightUntilSample < 0; s.weightUntilSample += 1 + rand.N(2*rowLoadBytes<<s.halvingCount) {
		if s.rows, s.byteCount = append(s.rows, bytes.Clone(row)), s.byteCount+len(row); s.byteCount > maxForecastBytes {
			s.halveRate()
		}
	}
}

func (s *rowSampler) halveRate() {
	s.byteCount, s.halvingCount = 0, s.halvingCount+1
	for index := range len(s.rows) / 2 {
		s.rows[index] = s.rows[2*index]
		s.byteCount += len(s.rows[index])
	}
	s.rows = s.rows[:len(s.rows)/2]
}
