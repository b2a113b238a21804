package multiraft

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/base/queue"
)

const (
	maxConcurrentRegistrarCalls = 4
	// registrarOverlapDelay exceeds a call to coordinators with healthy disks, which so get one at a time.
	registrarOverlapDelay = 100 * time.Millisecond
)

// registrar merges the requests of all groups to a service outside the node. Each call has all requests
// that have arrived since the last one began, and waits for its end or for registrarOverlapDelay.
type registrar[Request, Response any] struct {
	pending *queue.Queue[registrarRequest[Request, Response]]
	// callStartTimes has a *time.Time as the key of each unfinished call.
	callStartTimes *sync.Map
	// lastCallDuration is the time.Duration of the last finished call.
	lastCallDuration *atomic.Int64
}

type registrarRequest[Request, Response any] struct {
	group   *Group
	request Request
	onDone  func(Response)
}

// startRegistrar runs a registrar until host closes. callService returns one response for each
// request, in order, and fails only when the node stops.
func startRegistrar[Request, Response any](host *Host, callService func([]Request) ([]Response, error)) registrar[Request, Response] {
	r := registrar[Request, Response]{pending: queue.New[registrarRequest[Request, Response]](), callStartTimes: &sync.Map{}, lastCallDuration: &atomic.Int64{}}
	host.loops.Go(func() { r.serveRequests(host.closing, callService) })
	return r
}

// submitRequest passes the response to onDone on the event loop, unless group has stopped by then.
func (r registrar[Request, Response]) submitRequest(group *Group, request Request, onDone func(Response)) {
	r.pending.Push(registrarRequest[Request, Response]{group, request, onDone})
}

func (r registrar[Request, Response]) serveRequests(closing <-chan struct{}, callService func([]Request) ([]Response, error)) {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentRegistrarCalls)
	defer func() { _ = calls.Wait() }() // A call fails only when the node stops.
	for {
		select {
		case <-r.pending.Ready():
		case <-closing:
			return
		}
		batch, done := slices.Clone(r.pending.Take()), make(chan struct{})
		if len(batch) == 0 {
			continue
		}
		calls.Go(func() error {
			defer close(done)
			return r.serveBatch(batch, callService)
		})
		select {
		case <-done:
		case <-time.After(registrarOverlapDelay):
		}
	}
}

func (r registrar[Request, Response]) serveBatch(batch []registrarRequest[Request, Response], callService func([]Request) ([]Response, error)) error {
	requests := make([]Request, len(batch))
	for index, pending := range batch {
		requests[index] = pending.request
	}
	startTime := new(time.Now())
	r.callStartTimes.Store(startTime, nil)
	responses, err := callService(requests)
	r.callStartTimes.Delete(startTime)
	r.lastCallDuration.Store(int64(time.Since(*startTime)))
	if err != nil {
		return err
	}
	for index, pending := range batch {
		pending.group.enqueueEvent(func() { pending.onDone(responses[index]) })
	}
	return nil
}

// getLongestCallAge returns zero without an unfinished call.
func (r registrar[Request, Response]) getLongestCallAge() (age time.Duration) {
	for startTime := range r.callStartTimes.Range {
		age = max(age, time.Since(*startTime.(*time.Time)))
	}
	return age
}
